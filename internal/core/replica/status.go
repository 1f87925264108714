package replica

import (
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/lateness"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/recreation"
)

// GetCounters returns a copy of the event counts since the Host was created.
func (h *Host) GetCounters() map[string]uint64 { return maps.Clone(h.Counters) }

func (h *Host) isOperational() bool {
	return h.startup.running && h.startup.isLoaded && h.Err == nil && !h.disk.stalled && !h.groupNode.isStopping && !h.verifier.isDiskSuspect() &&
		!h.isDraining() && !h.Lifecycles.IsRetired(h.Region)
}

// CanServe reports whether the node is operational, and knows the leader of at least one group.
func (h *Host) CanServe() bool {
	for group := range h.Placement[h.Region] {
		if h.HasLeader(group) {
			return h.isOperational()
		}
	}
	return false
}

func (h *Host) getStatus() *pb.NodeStatus {
	isOperational := h.isOperational()
	status := &pb.NodeStatus{
		Name: h.Cluster.GetNode(h.Node).Name, Region: h.Cluster.Regions[h.Region].Name,
		Ready:    isOperational,
		Counters: h.GetCounters(), ShardCount: uint32(h.ShardCount), Closed: h.Cluster.IsClosed(h.Region),
		ConfigurationVersion: h.Cluster.Version, MembershipVersion: h.getMembershipVersion(), Nodes: h.listServingNodes(),
		RevokedCertificates: h.Cluster.RevokedCertificates, RegionStates: map[string]string{}, RegionCapacity: uint32(h.RegionCount),
	}
	status.Slow, status.LateShare = lateness.IsHarmful(h.groupNode.own), float64(h.groupNode.own.GetLateShare())
	status.Version = &pb.NodeVersion{
		Release: version.GetRelease(), MinVersion: h.supportedVersions.Min, MaxVersion: h.supportedVersions.Max,
		ClusterVersion: h.ClusterVersion,
	}
	status.Counters["replica_mismatches"] = h.countMismatches()
	status.Counters["silent_peers"] = uint64(h.countSilentPeers())
	status.Counters["warming_replicas"] = h.countWarmingReplicas()
	status.Counters["dead_replicas"] = uint64(h.membership.recreation.missingCount)
	status.Counters["recreating_groups"] = uint64(recreation.CountRecreatingGroups(h.membership.groups))
	status.Counters["configuration_digest"] = h.membership.digest >> 32 // A metric is a float64.
	if status.Gateway = h.isGateway; h.isGateway {
		status.Counters["gateway_requests"], status.WithdrawalCause = h.requestCount, h.describeWithdrawal()
	} else {
		status.Counters["pending_repairs"] = uint64(h.repairer.countPendingRepairs())
		status.Counters["syncs"] = h.disk.wal.GetSequence() - h.startup.firstSequence
	}
	for group, placement := range h.Placement[h.Region] {
		status.Ready = status.Ready && (h.HasLeader(group) || h.IsPendingChild(group))
		status.Serving = status.Serving || isOperational && h.HasLeader(group) && !h.isWithdrawn()
		if group < h.ShardCount {
			status.ShardLeaders = append(status.ShardLeaders, h.getLeaderName(h.GetShardMap().GetShardOfRange(group)))
		}
		if slices.Contains(placement, h.Node) {
			status.Replicas = append(status.Replicas, h.getReplicaStatus(group))
		}
	}
	status.Serving = status.Serving && !h.Lifecycles[h.Region].State.IsBeforeOpening() && !h.Lifecycles[h.Region].State.IsStopped()
	for index, region := range h.Cluster.Regions {
		state := region.Lifecycle.State
		if state.IsCommitted() {
			status.Regions = append(status.Regions, region.Name)
		}
		if !state.IsOpen() {
			status.RegionStates[region.Name] = state.String()
		}
		if peer := h.getPeerStatus(index); peer != nil {
			status.Peers = append(status.Peers, peer)
		}
	}
	status.Alarms, status.SplitState = h.ListAlarms(), string(h.Cluster.GetSplitState(h.Region))
	return status
}

// getLeaderName returns "" if no leader of the group is known.
func (h *Host) getLeaderName(group int) string {
	if !h.HasLeader(group) {
		return ""
	}
	return h.Cluster.GetNode(h.Leaders[group].Node).Name
}

func (h *Host) getReplicaStatus(group int) *pb.ReplicaStatus {
	status := &pb.ReplicaStatus{Group: h.GetGroupName(group), Role: "recovering", Leader: h.getLeaderName(group)}
	running := h.findGroup(group)
	if running == nil {
		return status
	}
	raftStatus := running.GetStatus()
	status.Role, status.Term, status.AppliedIndex = raftStatus.Role, raftStatus.Term, raftStatus.AppliedIndex
	status.VoterCount, status.Placed = uint32(raftStatus.VoterCount), raftStatus.IsPlaced
	if group == h.GetCoordinatorGroup() {
		status.CutNumber = h.coordinator.GetLatest().Number
		if final := h.coordinator.GetFinalCut(); final != nil {
			lifecycle := h.Lifecycles[h.Region]
			status.Retirement = &pb.RetirementStatus{LifecycleVersion: lifecycle.Version, LifecycleState: lifecycle.State.String(), FinalCut: slices.Clone(final)}
		}
	} else {
		status.CutNumber, status.AccountCount = h.shards[group].History.GetCut().Number, uint64(h.shards[group].Accounts.CountAccounts())
		status.CurrentChildReplicaCount = uint32(running.CountCurrentChildren())
		status.LacksHistory = h.shards[group].History.MayLackHistory()
		status.UnreplayedPaymentCount = h.shards[group].Restores.CountUnreplayedPayments()
		status.HasUnreplayedWrites = h.shards[group].Restores.HasUnreplayedWrites()
		status.Retirement = h.shards[group].GetRetirementStatus()
		status.UnpaidAdvanceCount = uint64(h.shards[group].Restores.CountDebtors())
		if leader := h.findShardLeader(uint32(group)); leader != nil {
			status.IsCollectingAdvances, status.AdditionWaitCause = leader.IsCollectingDebts(), leader.FindAdditionWaitCause()
		} else {
			status.IsCollectingAdvances = status.UnpaidAdvanceCount > 0
		}
		if h.shards[group].Restores.HasUncountedSummary() {
			status.UnreplayedPaymentCount = 1 // The summary may stand for any number.
		}
	}
	return status
}

// getPeerStatus returns the worst view of another region among the shards that this node leads, or nil.
func (h *Host) getPeerStatus(region int) *pb.PeerRegionStatus {
	var status *pb.PeerRegionStatus
	worst := link.Direct
	for shard := range h.shards {
		leader := h.findShardLeader(uint32(shard))
		if leader == nil || region == h.Region || !h.Lifecycles.IsMember(region) {
			continue
		}
		if status == nil {
			status = &pb.PeerRegionStatus{Region: h.Cluster.Regions[region].Name}
		}
		worst = max(worst, leader.AddPeerStatus(region, h.options.Clock.WallTime(), status))
		status.Link = worst.String()
	}
	return status
}

func (h *Host) countMismatches() (count uint64) {
	for _, shard := range h.shards {
		if shard != nil {
			count += uint64(shard.CountMismatches())
		}
	}
	return count
}

func (h *Host) countWarmingReplicas() (count uint64) {
	for _, replica := range h.replicas {
		if group := replica.GetGroup(); group != nil && group.IsWarmingUp() {
			count++
		}
	}
	return count
}

// countSilentPeers returns the number of nodes that share a group with this one, but could form no majority with it, or only through a relay. Peers witness each
// other, so two followers also exchange a message in every LocalResendInterval.
func (h *Host) countSilentPeers() int {
	silentPeers := map[config.NodeID]bool{}
	for _, placement := range h.Placement[h.Region] {
		targets := placement[:config.ReplicaCount]
		for _, peer := range targets {
			isSilent := h.verifier.check.IsAwaitingAnswer(peer) || h.Now-h.groupNode.lastReceiveTimes[peer.Index()] > timing.ReplyTimeout
			if isSilent && peer != h.Node && slices.Contains(targets, h.Node) {
				silentPeers[peer] = true
			}
		}
	}
	return len(silentPeers)
}
