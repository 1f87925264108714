package client

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// tickInterval is the resolution of back-off and silence detection. Deadlines are checked on every second tick.
	tickInterval = 10 * time.Millisecond
	// routeInterval is the time between two updates of the gatewayRoute. A change to a standby needs none.
	routeInterval = 40 * time.Millisecond
	// idleTickInterval replaces tickInterval while the client awaits no answer, and only the gatewayRoute needs updates.
	idleTickInterval = 250 * time.Millisecond
)

// monitor is the client's only timer.
type monitor struct {
	ticker *time.Ticker
	isIdle atomic.Bool
}

// wake restores tickInterval. It must follow each change that makes Client.awaitsAnswer true.
func (m *monitor) wake() {
	if m.isIdle.Load() && m.isIdle.Swap(false) {
		m.ticker.Reset(tickInterval)
	}
}

// awaitsAnswer reports whether an operation, a unary call or a probe is pending.
func (c *Client) awaitsAnswer() bool {
	return c.pendingCount.Load() > 0 || slices.ContainsFunc(c.getNodes(), func(target *node) bool {
		target.mutex.Lock()
		defer target.mutex.Unlock()
		return len(target.unaryCalls) > 0 || target.isProbeActive && !target.streamStart.IsZero()
	})
}

// sleepIfIdle changes to idleTickInterval. Work that arrives meanwhile either sees isIdle, or is seen by the second check.
func (c *Client) sleepIfIdle() {
	if c.monitor.isIdle.Load() || c.awaitsAnswer() {
		return
	}
	c.monitor.ticker.Reset(idleTickInterval)
	if c.monitor.isIdle.Store(true); c.awaitsAnswer() {
		c.monitor.wake()
	}
}

// runMonitor detects silent nodes, selects gateways, enforces deadlines and starts retries.
func (c *Client) runMonitor() {
	defer c.monitor.ticker.Stop()
	var routeTime time.Time
	for tickCount := 0; ; {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.retries.nodeRecovered:
			c.route.update(time.Now())
		case <-c.monitor.ticker.C:
			if now := time.Now(); now.Sub(routeTime) >= routeInterval {
				routeTime = now
				c.route.update(now)
			}
			tickCount++
			for _, node := range c.getNodes() {
				if node.failure.Load() == node.unselected {
					continue
				}
				if node.checkSilence(); tickCount%2 == 0 {
					node.expireOperations(time.Now())
				}
			}
			c.sleepIfIdle()
		}
		now := time.Now()
		if due := c.retries.takeDue(now, c.canMoveWork() || c.findRejection() != nil); len(due) > 0 {
			c.dispatchOperations(due, now)
		}
	}
}
