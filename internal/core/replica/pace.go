package replica

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/core/shard"
)

// updatePace lets the round interval follow the load, and tells the Pacer of the node's clients.
func (h *Host) updatePace() {
	load, isDue := h.load.FinishPeriod(h.Now)
	if !isDue {
		return
	}
	state := pace.NodeState{
		IsLeader:  slices.ContainsFunc(h.shards, func(hosted *shard.Replica) bool { return hosted != nil && hosted.GetLeader() != nil }),
		IsGateway: h.isGateway, SettingsDigest: uint32(h.membership.settingsDigest),
	}
	if h.options.SampleUtilization != nil {
		state.Utilization = h.options.SampleUtilization()
	}
	if h.Tuning.LoadedRoundInterval != 0 {
		if cpuLoad := h.load.ObserveUtilization(state.Utilization); h.countShardReplicas() > 1 {
			load = max(load, cpuLoad)
		}
		if h.Load = load; h.outbox.HasBusyFanOut() {
			h.Load = 1 // The envelopes of many shards cost CPU time, but add few bytes to the entries.
		}
		state.RoundInterval = h.GetRoundInterval()
	}
	if h.options.Pacer == nil {
		return
	}
	if h.groupNode.meter.IsStalling() {
		state.StallShare = h.groupNode.meter.GetRecentStallShare()
	}
	h.options.Pacer.SetNodeState(state)
}

func (h *Host) countShardReplicas() (count int) {
	for _, hosted := range h.shards {
		if hosted != nil {
			count++
		}
	}
	return count
}
