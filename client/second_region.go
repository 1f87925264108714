package client

import (
	"sync"
	"sync/atomic"
)

// secondRegionCheck delays the request for a local outcome that follows a timeout or a cancellation until a status has shown a second region.
// A cluster of one region rejects a two_regions write as invalid, so that request must not execute it. The region count never falls.
type secondRegionCheck struct {
	hasSecondRegion atomic.Bool
	requested       signal

	mutex   sync.Mutex
	waiting []*operation
}

// recordLocalOutcomeIfValid is recordLocalOutcome for a write that has not received not_replicated.
func (c *Client) recordLocalOutcomeIfValid(pending *operation) {
	check := &c.secondRegionCheck
	if pending.record == nil || check.hasSecondRegion.Load() {
		c.recordLocalOutcome(pending)
		return
	}
	check.mutex.Lock()
	check.waiting = append(check.waiting, pending)
	check.mutex.Unlock()
	check.requested.notify()
}

// runSecondRegionChecks requests one status for all waiting writes at a time. It returns at Close.
func (c *Client) runSecondRegionChecks() {
	check := &c.secondRegionCheck
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-check.requested:
		}
		check.mutex.Lock()
		waiting := check.waiting
		check.waiting = nil
		check.mutex.Unlock()
		if status, err := c.fetchBriefStatus(); err == nil && len(status.GetRegions()) > 1 {
			check.hasSecondRegion.Store(true)
		}
		if check.hasSecondRegion.Load() {
			for _, pending := range waiting {
				c.recordLocalOutcome(pending)
			}
		}
	}
}
