package replica

import (
	"cmp"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/lateness"
	"woodhaven.example/escrowdb/internal/core/recreation"
	"woodhaven.example/escrowdb/internal/wire"
)

// Resources is a measurement of a node's machine, in bytes.
type Resources struct {
	// AvailableMemory and AvailableDisk are what further replicas may use.
	AvailableMemory, AvailableDisk uint64
	// ShardDiskSizes is the disk space of each shard's files.
	ShardDiskSizes map[int]uint64
}

// recreationState is zero unless this node leads the coordinator.
type recreationState struct {
	monitor      *recreation.Monitor
	missingCount int
}

// tickRecreation polls the region's nodes, and proposes the re-creation of the replicas of dead or slow ones.
func (h *Host) tickRecreation() {
	state := &h.membership.recreation
	if h.Err != nil || !h.isCoordinatorLeader() || h.options.RecreationDelay <= 0 || h.Cluster.HasChildGroups(h.Region) {
		*state = recreationState{}
		return
	}
	if state.monitor == nil {
		state.monitor = recreation.NewMonitor(h.Region, h.options.RecreationDelay, h.Now)
	}
	plan := state.monitor.Tick(h.Now, h.Cluster, func(node config.NodeID) { h.outbox.GetEnvelope(node, false).RequestsNodeReport = true })
	if plan == nil {
		return
	}
	state.missingCount = plan.MissingCount
	for _, unmetCondition := range plan.UnmetConditions {
		h.RaiseAlarm(unmetCondition)
	}
	if plan.Next != nil {
		h.Logger.Warn("re-creating replicas", "changes", plan.Changes)
		h.Counters["recreation_proposals"]++
		h.Counters["slow_replica_moves"] += uint64(plan.SlowMoveCount)
		h.ProposeMembership(plan.Next)
	}
}

// exchangeNodeReports takes an envelope from this region.
func (h *Host) exchangeNodeReports(from config.NodeID, envelope *wire.Envelope) {
	if envelope.RequestsNodeReport {
		h.outbox.GetEnvelope(from, false).NodeReport = h.buildNodeReport()
	}
	if monitor := h.membership.recreation.monitor; monitor != nil && envelope.NodeReport != nil {
		monitor.ReceiveReport(from, envelope.NodeReport)
	}
}

func (h *Host) buildNodeReport() *wire.NodeReport {
	if !h.startup.running {
		return nil
	}
	var resources Resources
	if h.options.GetResources != nil {
		resources = h.options.GetResources()
	}
	report := &wire.NodeReport{
		MembershipVersion: h.getMembershipVersion(), AvailableMemory: resources.AvailableMemory, AvailableDisk: resources.AvailableDisk,
	}
	if meter := h.groupNode.meter; h.ClusterVersion >= version.V6 {
		report.Lateness, report.NeedsReplacement = h.groupNode.own, lateness.IsHarmful(h.groupNode.own) && meter.IsStalling() && !meter.IsBusy()
	}
	for _, replica := range h.replicas {
		group, status := cmp.Or(replica.GetGroup().RecordKey, replica.GetGroup().Group), replica.GetGroup().GetStatus()
		reported := &wire.ReplicaReport{
			Group: group, IsLeader: status.Role == "leader", IsVoter: status.Role == "leader" || status.Role == "follower", IsPlaced: status.IsPlaced,
		}
		if shard := h.GetGroupIndex(group); h.IsShardGroup(shard) {
			reported.MemorySize, reported.DiskSize = h.shards[shard].EstimateMemorySize(), resources.ShardDiskSizes[shard]
		}
		report.Replicas = append(report.Replicas, reported)
	}
	return report
}
