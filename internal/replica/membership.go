package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/raftgroup"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
	"woodhaven.example/escrowdb/internal/witness"
)

// configurationSendInterval is the least time between two messages to a peer that runs another configuration.
const configurationSendInterval = 500 * time.Millisecond

// membership is the state with which a node follows the configuration.
//
// Every envelope carries the sender's configuration version, and the newer side of an exchange sends its
// configuration, so a change that one node accepts reaches all. The node record lists the replicas on the disk, and
// the version that last changed them. Only a configuration of at least that version adds or deletes replicas, so an
// outdated file can neither delete a replica nor recreate a deleted one under its old Raft ID.
type membership struct {
	// groups is the placement of this region.
	groups []config.Group
	// newestVersion is the highest version that the disk or a peer has shown.
	newestVersion uint64
	sendTimes     map[config.NodeID]time.Duration
	// scopes holds the storage of each open shard.
	scopes       map[int]*storage.Scope
	isReconciled bool
	// deletionCount is the number of deletions in progress, during which no replica is created.
	deletionCount int
}

// SetCluster switches to a newer configuration. It ignores any other, and raises an alarm for an invalid successor.
func (h *Host) SetCluster(cluster *config.Cluster) {
	if cluster.Version <= h.Cluster.Version || h.err != nil {
		return
	}
	if err := h.Cluster.CheckSuccessor(cluster); err != nil {
		h.raiseAlarm(fmt.Sprintf("configuration version %d is rejected: %v", cluster.Version, err))
		return
	}
	if h.Cluster = cluster; h.OnCluster != nil {
		h.OnCluster(cluster)
	}
	h.recordFailure(h.adoptCluster())
	h.startup.check.SetWitnesses(h.startup.witnesses, h.listHostedPlacements())
	for group := range h.membership.groups {
		if running := h.findGroup(uint32(group)); running != nil {
			running.Placement, running.JoinVersions = h.getTargetPlacement(group)
		}
	}
}

// adoptCluster derives the placement and the witnesses from h.Cluster.
func (h *Host) adoptCluster() error {
	cluster := h.Cluster
	h.placement = placeAllGroups(cluster)
	h.membership.groups, h.membership.isReconciled = cluster.GetGroups(h.region), false
	h.fitUntil = append(h.fitUntil, make([]time.Duration, len(cluster.Regions[h.region].Nodes)-len(h.fitUntil))...)
	assignment := witness.NewAssignment(cluster, h.placement)
	h.startup.witnesses, h.startup.sendTime = assignment.ListWitnesses(h.Node), 0
	for node := range cluster.IterateNodes() {
		if slices.Contains(assignment.ListWitnesses(node), h.Node) {
			h.disk.witnessTable.Register(node)
		}
	}
	if cluster.GetNode(h.Node).State == config.NodeRemoved {
		return ErrRemoved
	}
	return h.checkRestore()
}

func placeAllGroups(cluster *config.Cluster) (placements [][][]config.NodeID) {
	for region := range cluster.Regions {
		placements = append(placements, cluster.PlaceGroups(region))
	}
	return placements
}

// stampVersions marks an outgoing envelope, and the region messages in it that this node does not merely relay.
func (h *Host) stampVersions(envelope *wire.Envelope) {
	envelope.ConfigurationVersion = h.Cluster.Version
	for _, message := range envelope.RegionMessages {
		if int(message.FromRegion) == h.region {
			message.RestoreVersion = h.disk.record.RestoreVersion
		}
	}
}

// exchangeConfiguration reports whether the rest of the envelope may be processed.
func (h *Host) exchangeConfiguration(from config.NodeID, envelope *wire.Envelope) bool {
	if envelope.ConfigurationVersion > h.Cluster.Version && len(envelope.Configuration) > 0 {
		if cluster, err := config.Parse(envelope.Configuration); err != nil {
			h.raiseAlarm(fmt.Sprintf("the configuration from node %s is rejected: %v", h.Cluster.GetNode(from).Name, err))
		} else {
			h.SetCluster(cluster)
		}
	}
	if h.err != nil || h.Cluster.GetNode(from).State == config.NodeRemoved {
		return false
	}
	if state := &h.membership; envelope.ConfigurationVersion != h.Cluster.Version && h.now >= state.sendTimes[from] {
		state.newestVersion = max(state.newestVersion, envelope.ConfigurationVersion)
		state.sendTimes[from] = h.now + configurationSendInterval
		// An empty envelope makes a newer peer send its configuration.
		if reply := h.getEnvelope(from, false); envelope.ConfigurationVersion < h.Cluster.Version {
			reply.Configuration = h.Cluster.Encode()
		}
	}
	return envelope.ConfigurationVersion >= h.Cluster.Regions[from.Region()].Restore.Version
}

func (n groupNode) IsPlacementCurrent() bool { return n.Cluster.Version >= n.membership.newestVersion }

func (h *Host) getTargetPlacement(group int) (nodes []config.NodeID, joinVersions []uint64) {
	return h.placement[h.region][group][:config.ReplicaCount], listJoinVersions(h.membership.groups[group])
}

func listJoinVersions(group config.Group) (joinVersions []uint64) {
	for _, replica := range group.Replicas {
		joinVersions = append(joinVersions, replica.JoinVersion)
	}
	return joinVersions
}

// findHosted returns the node record's entry for a group, or nil.
func (h *Host) findHosted(group int) *wire.HostedReplica {
	replicas := h.disk.record.Replicas
	if index := slices.IndexFunc(replicas, func(hosted *wire.HostedReplica) bool { return int(hosted.Group) == group }); index >= 0 {
		return replicas[index]
	}
	return nil
}

// listHostedPlacements returns the nodes of each group that the disk or the configuration puts on this node.
func (h *Host) listHostedPlacements() (placements [][]config.NodeID) {
	for group, nodes := range h.placement[h.region] {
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
	state, record := &h.membership, h.disk.record
	if state.isReconciled || state.deletionCount > 0 {
		return
	}
	if h.Cluster.Version < record.ConfigurationVersion {
		h.raiseAlarm(fmt.Sprintf("the configuration has version %d, but this node has run version %d", h.Cluster.Version,
			record.ConfigurationVersion))
		return
	}
	record.ConfigurationVersion, state.isReconciled = h.Cluster.Version, true
	var created []*wire.HostedReplica
	for group := range state.groups {
		member, isMember := state.groups[group].FindMember(record.NodeName)
		switch hosted := h.findHosted(group); {
		case hosted != nil && (!isMember || hosted.JoinVersion != member.JoinVersion):
			h.deleteReplica(hosted)
		case hosted == nil && isMember:
			created = append(created, &wire.HostedReplica{Group: uint32(group), JoinVersion: member.JoinVersion})
		}
	}
	record.Replicas = append(record.Replicas, created...)
	h.disk.storeNodeRecord()
	for _, hosted := range created {
		h.recordFailure(h.createReplica(int(hosted.Group)))
	}
}

func (h *Host) createReplica(group int) error {
	h.startup.stored[group] = new(raftgroup.Stored)
	defer delete(h.startup.stored, group)
	if err := h.openStateMachine(group); err != nil {
		return err
	}
	h.counters["replicas_created"]++
	return h.replicas[len(h.replicas)-1].start()
}

// deleteReplica stops a replica, and removes its files once the node record without it is durable.
func (h *Host) deleteReplica(hosted *wire.HostedReplica) {
	state, record, group := &h.membership, h.disk.record, int(hosted.Group)
	running := h.findGroup(hosted.Group)
	running.Stop()
	h.replicas = slices.DeleteFunc(h.replicas, func(replica groupReplica) bool { return replica.getGroup() == running })
	record.Replicas = slices.DeleteFunc(record.Replicas, func(other *wire.HostedReplica) bool { return other == hosted })
	h.disk.append(hosted.Group, true, nil)
	h.counters["replicas_deleted"]++
	h.Logger.Info("deleting a replica", "group", h.Cluster.GetGroupName(group))
	state.isReconciled = false
	if group == h.getCoordinatorGroup() {
		h.coordinator = nil
		return
	}
	h.shards[group] = nil
	state.deletionCount++
	state.scopes[group].Stop(func() {
		h.disk.wal.AfterSync(func() {
			h.removeShardFiles(func(shard int) bool { return shard == group })
			state.deletionCount--
		})
	})
	delete(state.scopes, group)
}

// removeShardFiles removes the files of the shards that isDeleted selects, in the background.
func (h *Host) removeShardFiles(isDeleted func(shard int) bool) {
	names, err := h.FS.List()
	h.recordFailure(err)
	for _, name := range names {
		var shard int
		number, isShardFile := strings.CutPrefix(name, ledger.FilePrefix)
		if _, err := fmt.Sscanf(number, "%d.", &shard); isShardFile && err == nil && isDeleted(shard) {
			h.membership.deletionCount++
			h.Scheduler.Schedule(storage.LaneBulk, func() error { return h.FS.Remove(name) }, func() { h.membership.deletionCount-- })
		}
	}
}

func (h *Host) listServingNodes() (nodes []*pb.NodeAddress) {
	for _, node := range h.Cluster.Regions[h.region].Nodes {
		if node.IsServing() {
			nodes = append(nodes, &pb.NodeAddress{Name: node.Name, GrpcAddress: node.GRPCAddress})
		}
	}
	return nodes
}
