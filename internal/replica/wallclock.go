package replica

import (
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/walltime"
)

// updateWallTime runs the agreement on the time, and raises its alarms.
func (h *Host) updateWallTime() {
	// In this order, a pause between the two readings cannot make the wall clock seem ahead.
	wallTime := h.Clock.WallTime()
	if h.now = h.Clock.Elapsed(); !h.wallTime.UpdateTime(h.Cluster, wallTime, h.now) {
		return
	}
	if h.wallTime.HasAgreedTime() {
		h.counters["clock_agreements"]++
	}
	if h.wallTime.IsNodeAhead() {
		h.counters["clock_clamps"]++
	}
	var committed cut.Timestamp
	for _, shard := range h.shards {
		if shard != nil {
			committed = max(committed, shard.GetClock())
		}
	}
	for _, alarm := range h.wallTime.UpdateAlarms(h.Cluster, committed, h.now) {
		h.raiseAlarm(alarm)
	}
}

// readClock returns the time for the leader's next entry.
func (s *shardReplica) readClock(hasWrites bool) walltime.Reading {
	return s.clock.GetReading(s.host.wallTime, s.GetClock(), hasWrites, s.host.now)
}
