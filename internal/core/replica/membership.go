package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/core/witness"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// membership is the state with which a node follows its region's membership.
//
// The node record lists the replicas on the disk, and the membership version that last changed them. Only a
// configuration of at least that version adds or deletes replicas, so an outdated file can neither delete a replica nor
// recreate a deleted one under its old Raft ID.
type membership struct {
	configurationExchange
	// groups is the placement of this region.
	groups []config.Group
	// newestVersion is the highest membership version that the disk or a node of this region has shown.
	newestVersion uint64
	sendTimes     map[config.NodeID]time.Duration
	isReconciled  bool
	// deletionCount is the number of deletions in progress, during which no replica is created.
	deletionCount int
	recreation    recreationState
}

// adoptCluster derives the placement and the witnesses from h.Cluster.
func (h *Host) adoptCluster() error {
	cluster := h.Cluster
	h.membership.setCluster(cluster)
	h.membership.groups, h.membership.isReconciled = h.resizeGroups(), false
	h.groupNode.setNodeCount(len(cluster.Regions[h.Region].Nodes))
	if h.isGateway {
		h.followRestore(cluster.Regions[h.Region].Restore.Version)
	} else {
		h.assignWitnesses()
	}
	if cluster.GetNode(h.Node).State == config.NodeRemoved {
		return ErrRemoved
	}
	return cmp.Or(h.checkRestore(), h.followAddition())
}

func (h *Host) assignWitnesses() {
	cluster := h.Cluster
	assignment := witness.NewAssignment(cluster, h.Placement)
	h.verifier.setAssignment(assignment)
	for node := range cluster.IterateNodes() {
		if slices.Contains(assignment.ListWitnesses(node), h.Node) {
			h.disk.witnessTable.Register(node)
		}
	}
}

func (h *Host) getMembershipVersion() uint64 { return h.Cluster.Regions[h.Region].Version }

// getTargetPlacement returns that of the Raft group in which this node's replica of group takes part.
func (h *Host) getTargetPlacement(group int) (nodes []config.NodeID, joinVersions []uint64) {
	group = h.getRaftGroup(group)
	return h.Placement[h.Region][group][:config.ReplicaCount], listJoinVersions(h.membership.groups[group])
}

func listJoinVersions(group config.Group) (joinVersions []uint64) {
	for _, replica := range group.Replicas {
		joinVersions = append(joinVersions, replica.JoinVersion)
	}
	return joinVersions
}

// findHosted returns the node record's entry for a group, or nil.
func (h *Host) findHosted(group int) *wire.HostedReplica {
	replicas, number := h.disk.record.Replicas, h.GetGroupNumber(group)
	if index := slices.IndexFunc(replicas, func(hosted *wire.HostedReplica) bool { return hosted.Group == number }); index >= 0 {
		return replicas[index]
	}
	return nil
}

// listHostedPlacements returns the nodes of each group that the disk or the configuration puts on this node.
func (h *Host) listHostedPlacements() (placements [][]config.NodeID) {
	for group, nodes := range h.Placement[h.Region] {
		if slices.Contains(nodes, h.Node) {
			placements = append(placements, nodes)
		} else if h.findHosted(group) != nil {
			placements = append(placements, append(slices.Clone(nodes), h.Node))
		}
	}
	return placements
}

// reconcileReplicas deletes and creates replicas until the node hosts those of the configuration.
func (h *Host) reconcileReplicas() {
	h.rebuildOutvotedReplicas()
	state, record := &h.membership, h.disk.record
	if state.isReconciled || state.deletionCount > 0 {
		return
	}
	if h.getMembershipVersion() < record.ConfigurationVersion {
		h.RaiseAlarm(fmt.Sprintf("the configuration has version %d, but this node has run version %d", h.getMembershipVersion(),
			record.ConfigurationVersion))
		return
	}
	record.ConfigurationVersion, state.isReconciled = h.getMembershipVersion(), true
	var created []*wire.HostedReplica
	for group := range state.groups {
		member, isMember := state.groups[group].FindMember(record.NodeName)
		switch hosted := h.findHosted(group); {
		case hosted != nil && (!isMember || hosted.JoinVersion != member.JoinVersion):
			h.deleteReplica(hosted)
		case hosted == nil && isMember:
			created = append(created, &wire.HostedReplica{
				Group: h.GetGroupNumber(group), JoinVersion: member.JoinVersion, RebuildCount: record.RebuildCount,
				IsAttached: h.IsShardGroup(group) && group >= h.Cluster.CountRegionShards(h.Region),
			})
		}
	}
	record.Replicas, record.Quarantines = append(record.Replicas, created...), nil
	h.disk.storeNodeRecord()
	for _, hosted := range created {
		h.RecordFailure(h.createReplica(h.GetGroupIndex(hosted.Group)))
	}
	if h.GroupTable != h.Cluster.GetGroupTable(h.Region) {
		h.applyCluster() // It has deleted the last replica of an aborted split.
	}
}

func (h *Host) createReplica(group int) error {
	h.startup.stored[group] = new(raftgroup.Stored)
	if err := h.openStateMachine(group); err != nil {
		return err
	}
	h.Counters["replicas_created"]++
	return h.replicas[len(h.replicas)-1].Start(h.startGroup)
}

// deleteReplica stops a replica, and removes its files once the node record without it is durable.
func (h *Host) deleteReplica(hosted *wire.HostedReplica) {
	state, record, group := &h.membership, h.disk.record, h.GetGroupIndex(hosted.Group)
	if running := h.findGroupByNumber(hosted.Group); running != nil { // It may be suspended.
		running.Stop()
		h.replicas = slices.DeleteFunc(h.replicas, func(replica groupReplica) bool { return replica.GetGroup() == running })
	}
	record.Replicas = slices.DeleteFunc(record.Replicas, func(other *wire.HostedReplica) bool { return other == hosted })
	h.disk.append(hosted.Group, true, nil)
	h.Counters["replicas_deleted"]++
	h.Logger.Info("deleting a replica", "group", h.GetGroupName(group))
	state.isReconciled = false
	if group == h.GetCoordinatorGroup() {
		h.coordinator = nil
		return
	}
	h.closeShard(group)
	state.deletionCount++
	h.repairer.closeDeletedShard(group, func() {
		h.disk.wal.AfterSync(func() {
			h.removeShardFiles(func(shard int) bool { return shard == group })
			state.deletionCount--
		})
	})
}

// closeShard forgets the replica of a shard, which may be suspended.
func (h *Host) closeShard(index int) {
	if h.shards[index] != nil {
		h.shards[index].EndTerm()
		h.shards[index] = nil
	}
}

// removeShardFiles removes the files of the shards that isDeleted selects, in the background.
func (h *Host) removeShardFiles(isDeleted func(shard int) bool) {
	names, err := h.options.FS.List()
	h.RecordFailure(err)
	for _, name := range names {
		var shard int
		number, isShardFile := strings.CutPrefix(name, history.FilePrefix)
		if _, err := fmt.Sscanf(number, "%d.", &shard); isShardFile && err == nil && isDeleted(shard) {
			h.membership.deletionCount++
			discardFile := newDiscardTask(h.options.FS, h.disk.record, shard, name, names)
			h.options.Scheduler.Schedule(storage.LaneBulk, discardFile, func() { h.membership.deletionCount-- })
		}
	}
}

func (h *Host) listServingNodes() (nodes []*pb.NodeAddress) {
	for _, node := range h.Cluster.Regions[h.Region].Nodes {
		if node.IsServing() {
			nodes = append(nodes, &pb.NodeAddress{Name: node.Name, GrpcAddress: node.GRPCAddress, Gateway: node.Gateway})
		}
	}
	return nodes
}
