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
		h.Load, h.Saturation = load, h.load.GetSaturation(state.Utilization)
		state.RoundInterval = min(h.GetRoundInterval(), h.Tuning.LoadedRoundInterval)
	}
	if h.expireWeights(); h.options.Pacer == nil {
		return
	}
	h.options.Pacer.SetNodeState(state)
	h.options.Pacer.Routes.SetWeights(h.Cluster.Regions[h.Region].Nodes, h.withdrawal.weights, h.ShardCount)
}

func (h *Host) countShardReplicas() (count int) {
	for _, hosted := range h.shards {
		if hosted != nil {
			count++
		}
	}
	return count
}
