package replica

import (
	"woodhaven.example/escrowdb/internal/core/cut"
)

// updateWallTime sets Now, runs the agreement on the time, and raises its alarms. It precedes every proposal, so that
// none uses an agreement from before a pause.
func (h *Host) updateWallTime() {
	// In this order, a pause between the two readings cannot make the wall clock seem ahead.
	wallTime := h.options.Clock.WallTime()
	if h.Now = h.options.Clock.Elapsed(); !h.WallTime.UpdateTime(h.Cluster, wallTime, h.Now) {
		return
	}
	if h.WallTime.HasAgreedTime() {
		h.Counters["clock_agreements"]++
	}
	if h.WallTime.IsNodeAhead() {
		h.Counters["clock_clamps"]++
	}
	committed := h.GetNewestTimestamp()
	h.WallTime.ObserveCommitted(committed, h.Now)
	for _, alarm := range h.WallTime.UpdateAlarms(h.Cluster, committed, h.Now) {
		h.RaiseAlarm(alarm)
	}
}

// GetNewestTimestamp returns the highest hybrid logical clock of the node's shards.
func (h *Host) GetNewestTimestamp() (committed cut.Timestamp) {
	for _, shard := range h.shards {
		if shard != nil {
			committed = max(committed, shard.GetClock())
		}
	}
	return committed
}
