package replica

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/core/shard"
)

// updatePace lets the round interval follow the load, and tells the Pacer of the node's clients.
func (h *Host) updatePace() {
	if h.Tuning.LoadedRoundInterval == 0 {
		return
	}
	load, isDue := h.load.FinishPeriod(h.Now)
	if !isDue {
		return
	}
	if h.outbox.HasBusyFanOut() {
		load = 1 // The envelopes of many shards cost CPU time, but add few bytes to the entries.
	}
	if h.Load = load; h.options.Pacer != nil {
		isLeader := slices.ContainsFunc(h.shards, func(hosted *shard.Replica) bool { return hosted != nil && hosted.GetLeader() != nil })
		h.options.Pacer.SetNodeState(pace.NodeState{
			RoundInterval: h.GetRoundInterval(), IsLeader: isLeader, SpareFollowers: h.outbox.ListSpareFollowers(),
		})
	}
}
