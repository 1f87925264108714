package config

import (
	"math"
	"slices"
	"time"
)

// StartHistory modifies a result of NewSuccessor, before it records a restore that no region survives. It returns the LostPeriod.HistoryID.
//
// The configuration of such a restore may be older than restores that it discards, so the next Version and Restore.Count may have been
// used. The version therefore jumps to restoreTime in Unix milliseconds, which fences the disks and nodes of every earlier history.
func (c *Cluster) StartHistory(restoreTime time.Time) uint64 {
	c.Version = max(c.Version, uint64(max(0, restoreTime.UnixMilli())))
	return c.Version
}

// GetHistoryID returns that of the last restore of all regions, or 0. Consistency tokens, page tokens and cursors carry it.
func (c *Cluster) GetHistoryID() (historyID uint64) {
	for region := range c.Regions { // One that is retired or added later lacks the restore.
		for _, period := range slices.Backward(c.Regions[region].Restore.LostPeriods) {
			if period.HistoryID != 0 {
				historyID = max(historyID, period.HistoryID)
				break
			}
		}
	}
	return historyID
}

// getSharedTimestamp returns the timestamp up to which the present history has the writes of the one with historyID.
func (r *Restore) getSharedTimestamp(historyID uint64) uint64 {
	timestamp := uint64(math.MaxUint64)
	for _, period := range slices.Backward(r.LostPeriods) {
		if historyID != 0 && period.HistoryID == historyID {
			break
		}
		if period.HistoryID != 0 {
			timestamp = min(timestamp, period.After)
		}
	}
	return timestamp
}
