package replica

import (
	"cmp"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/core/shard"
	"woodhaven.example/escrowdb/internal/wire"
)

// splitState is a node's volatile part in a split.
//
// Shard numbers have a meaning only with a shard count, so each envelope within a region states its sender's. A node adopts a higher one
// at once, since only the coordinator's decision can have raised it, and ignores what refers to a lower one.
type splitState struct {
	// unsyncedChildren has the shards whose replica has left the parent's group in a frame that is not durable yet. It takes no message,
	// since that frame, if damaged, would hide that the replica has voted.
	unsyncedChildren []int
	finishTimer      timing.Timer
}

// resizeGroups applies the groups of h.Cluster to everything that is indexed by group, and returns their placement.
func (h *Host) resizeGroups() []config.Group {
	previous, groups := h.GroupTable, h.Cluster.GetGroups(h.Region)
	h.MinShardGroupCount = 0
	if !h.isGateway {
		h.MinShardGroupCount = h.ShardCount
	}
	for _, hosted := range h.disk.record.Replicas {
		h.MinShardGroupCount = max(h.MinShardGroupCount, int(hosted.Group)) // A child's number is its shard plus 1.
	}
	h.AdoptCluster(h.Cluster)
	if count := h.ShardGroupCount - len(h.shards); count > 0 {
		h.shards = append(h.shards, make([]*shard.Replica, count)...)
		h.repairer.shards, h.repairer.suspended = h.shards, append(h.repairer.suspended, make([]*suspendedReplica, count)...)
		h.directory.SetReplicas(h.shards)
	}
	if from, to := previous.GetCoordinatorGroup(), h.GetCoordinatorGroup(); from != to {
		moveKey(h.startup.stored, from, to)
		moveKey(h.startup.uncertainGroups, from, to)
		clear(h.verifier.confirmedGroups)
	}
	padding := slices.Repeat([]config.Group{{Replicas: make([]config.Replica, config.ReplicaCount)}}, h.CountGroups()-len(groups))
	return slices.Concat(groups[:len(groups)-1], padding, groups[len(groups)-1:])
}

func moveKey[Value any](values map[int]Value, from, to int) {
	value, found := values[from]
	if delete(values, from); found {
		values[to] = value
	} else {
		delete(values, to)
	}
}

// getRaftGroup returns the index of the Raft group in which this node's replica of group takes part.
func (h *Host) getRaftGroup(group int) int {
	if h.findHosted(group).GetIsAttached() {
		return h.GetShardMap().GetParent(group)
	}
	return group
}

// findReceivingGroup returns this node's running replica that takes the messages of the Raft group with number, or nil.
func (h *Host) findReceivingGroup(number uint32) *raftgroup.Group {
	index := h.GetGroupIndex(number)
	if group := h.findGroup(index); group != nil && group.Group == number && !slices.Contains(h.split.unsyncedChildren, index) {
		return group
	}
	for _, replica := range h.replicas {
		if group := replica.GetGroup(); group != nil && group.RecordKey != 0 && group.Group == number {
			return group
		}
	}
	return nil
}

func (h *Host) decodeShardCount(encoded uint32) int { return cmp.Or(int(encoded), h.InitialShardCount) }

// exchangeShardCount returns the part of envelope that is valid at this node's shard count.
func (h *Host) exchangeShardCount(from config.NodeID, envelope *wire.Envelope) *wire.Envelope {
	count := h.decodeShardCount(envelope.ShardCount)
	if from.Region() != h.Region || count == h.ShardCount {
		return envelope
	}
	if h.adoptShardCount(count); count == h.ShardCount {
		return envelope
	} else if count < h.ShardCount {
		h.outbox.GetEnvelope(from, false)
	}
	return &wire.Envelope{
		RaftMessages: envelope.RaftMessages, LogRequests: envelope.LogRequests, LogChunks: envelope.LogChunks, Fingerprints: envelope.Fingerprints,
		BlockRequests: envelope.BlockRequests, BlockReplies: envelope.BlockReplies, SegmentUploads: envelope.SegmentUploads,
		RegionMessages: envelope.RegionMessages, RequestsNodeReport: envelope.RequestsNodeReport, NodeReport: envelope.NodeReport,
	}
}

// adoptShardCount raises the node's shard count, unless its configuration lacks the groups. No replica may be running.
func (h *Host) adoptShardCount(count int) {
	if count <= h.ShardCount || count > h.Cluster.GetGroupTable(h.Region).ShardGroupCount {
		return
	}
	h.Logger.Info("adopted a shard count", "shard_count", count)
	h.ShardCount, h.Tuning = count, h.options.Tuning.ApplyDefaults(count)
	h.outbox.DiscardAll()
	h.pulses = h.newPulses()
	clear(h.Leaders[:count])
	h.LeaderVersion++
	h.directory.AddShards()
	for _, hosted := range h.shards {
		if hosted != nil {
			hosted.ObserveShardCount()
		}
	}
	if h.coordinator != nil {
		h.coordinator.ObserveShardCount()
	}
	h.router.ObserveShardCount()
	if h.startup.running {
		h.verifier.requestLeaderNotices()
	}
}

// continueSplit adopts the highest shard count in the node's state, and moves attached replicas to the groups of their own shards.
func (h *Host) continueSplit() {
	if h.ShardGroupCount == h.InitialShardCount {
		return
	}
	h.adoptShardCount(h.Cluster.CountRegionShards(h.Region))
	if h.coordinator != nil {
		h.adoptShardCount(h.coordinator.GetShardCount())
	}
	for index := 0; index < len(h.replicas) && h.Err == nil; index++ {
		if hosted, isShard := h.replicas[index].(*shard.Replica); isShard {
			if h.adoptShardCount(hosted.GetRegionShardCount()); hosted.IsAttached() && h.startup.running {
				h.RecordFailure(h.detachChild(hosted))
			}
		}
	}
}

// detachChild makes an attached replica one of its own shard's group, once the parent's has no more entries for it.
func (h *Host) detachChild(hosted *shard.Replica) error {
	child, group := hosted.GetShard(), hosted.GetGroup()
	if hosted.GetRegionShardCount() <= child {
		// The parent continues only after the child's election, which this replica has missed.
		if child < h.Cluster.CountRegionShards(h.Region) ||
			child < h.ShardCount && max(h.Leaders[child].Term, h.Leaders[h.GetShardMap().GetParent(child)].Term) != 0 {
			logs := h.repairer.listHistoryLogs(child)
			stored := h.stopReplica(child).NewChildStored(nil, 0)
			h.storeChild(child, stored)
			h.repairer.closeSuspended(child, &suspendedReplica{stored: stored}, logs)
			h.Counters["lagging_children"]++
		}
		return nil
	}
	if group.IsCheckpointing() {
		return nil
	}
	stored, err := group.GetStored()
	encoded, _ := stored.GetCheckpoint()
	state := new(wire.LedgerState)
	if err := cmp.Or(err, state.UnmarshalVT(encoded)); err != nil {
		return err
	}
	if !state.PendingSplit.GetIsDetached() || int(state.Layout.GetShardCount()) != hosted.CountShards() {
		group.StartCheckpoint()
		return nil
	}
	group.Stop()
	h.replicas = slices.DeleteFunc(h.replicas, func(replica groupReplica) bool { return replica == hosted })
	h.startup.stored[child] = stored.NewChildStored(state.PendingSplit.ChildVoters, getFirstTerm(h.Cluster.Regions[h.Region].Restore.Count))
	h.storeChild(child, h.startup.stored[child])
	h.addShardReplica(child, hosted.Ledger)
	return h.shards[child].Start(h.startGroup)
}

// storeChild appends, in one frame, the first record of a child's replica in its own group, and the node record that says so.
func (h *Host) storeChild(child int, stored *raftgroup.Stored) {
	hosted := h.findHosted(child)
	hosted.IsAttached, h.split.unsyncedChildren = false, append(h.split.unsyncedChildren, child)
	h.disk.append(hosted.Group, true, stored.Encode())
	h.disk.storeNodeRecord()
	h.disk.wal.AfterSync(func() { h.split.unsyncedChildren = h.split.unsyncedChildren[1:] })
}

// tickSplit hastens the first elections of the children, and commits the end of a split if this node leads the coordinator.
func (h *Host) tickSplit() {
	for child := h.Cluster.CountRegionShards(h.Region); child < h.ShardCount; child++ {
		if group := h.findGroup(child); group != nil && h.Leaders[child].Term == 0 {
			group.HastenFirstElection()
		}
	}
	if h.isCoordinatorLeader() && h.coordinator.HasFinishedSplit() && h.Cluster.HasChildGroups(h.Region) &&
		h.split.finishTimer.TryFire(h.Now, timing.LocalResendInterval) {
		next := h.Cluster.NewRegionSuccessor(h.Region)
		next.FinishSplit(h.Region)
		h.ProposeMembership(next)
	}
}
