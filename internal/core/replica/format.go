package replica

import (
	"errors"
	"os"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/core/witness"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// Checkpoint is the initial state of a group, and the description of its files. The zero value is an empty group.
type Checkpoint struct{ State, Files []byte }

// restoreTermBits is the part of a Raft term that counts the elections since the region's last restore.
const restoreTermBits = 32

// getFirstTerm returns the Raft term with which a group starts.
func getFirstTerm(restoreCount uint64) uint64 { return restoreCount<<restoreTermBits + 1 }

// GetRestoreCount returns the number of restores of its region that precede a Raft term.
func GetRestoreCount(term uint64) uint64 { return term >> restoreTermBits }

// Format prepares an empty disk as one of a new cluster, or of a region that is being added. It must not be used for a node that has lost its disk.
// It does nothing for a gateway, which stores nothing.
func Format(fs storage.FS, cluster *config.Cluster, node config.NodeID) error {
	if cluster.IsGateway(node) {
		return nil
	}
	if region, found := cluster.FindUncommittedRegion(); found && region == node.Region() {
		return formatAddedNode(fs, cluster, node)
	}
	if slices.ContainsFunc(cluster.Regions, func(region config.Region) bool {
		return len(region.Groups) > 0 || region.Lifecycle != config.Lifecycle{}
	}) {
		return errors.New("the cluster is not new, since its membership has changed: start the node on an empty data directory instead")
	}
	return FormatWithCheckpoints(fs, cluster, node, make([]Checkpoint, cluster.GetGroupTable(node.Region()).CountGroups()))
}

func formatAddedNode(fs storage.FS, cluster *config.Cluster, node config.NodeID) error {
	if region := &cluster.Regions[node.Region()]; region.Version != region.Restore.Version {
		return errors.New("the region is not new, since its membership has changed: start the node on an empty data directory instead")
	}
	var checkpoints []Checkpoint
	for shard := range cluster.ShardCount {
		checkpoints = append(checkpoints, Checkpoint{State: ledger.EncodeUnseededState(ledger.NewOptions(cluster, node.Region(), shard))})
	}
	return FormatWithCheckpoints(fs, cluster, node, append(checkpoints, Checkpoint{}))
}

// FormatWithCheckpoints prepares a disk of a new or restored region. checkpoints is indexed by group, and fs must hold
// the files of the node's groups. Incarnations and Raft terms start above all those from before the restore.
func FormatWithCheckpoints(fs storage.FS, cluster *config.Cluster, node config.NodeID, checkpoints []Checkpoint) error {
	scheduler := new(storage.InlineScheduler)
	// The node grows the log to its configured segment size.
	options := storage.WALOptions{SegmentSize: 64 << 10, CheckRecords: newFormatCheck(version.Latest)}
	if _, _, err := storage.OpenWAL(fs, scheduler, options); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(ErrAlreadyFormatted, err)
	}
	if err := storage.FormatWAL(fs, options); err != nil {
		return err
	}
	wal, _, err := storage.OpenWAL(fs, scheduler, options)
	if err != nil {
		return err
	}
	restore := cluster.Regions[node.Region()].Restore
	initial := &wire.DiskPosition{Incarnation: witness.GetFirstIncarnation(restore.Count)}
	record := newNodeRecord(cluster, node)
	record.Starts, record.ConfigurationVersion = []*wire.DiskPosition{initial}, restore.Version

	placement, groupTable := cluster.PlaceGroups(node.Region()), cluster.GetGroupTable(node.Region())
	for index, group := range cluster.GetGroups(node.Region()) {
		targets, joinVersions := placement[index][:config.ReplicaCount], listJoinVersions(group)
		if position := slices.Index(targets, node); position >= 0 {
			record.Replicas = append(record.Replicas, &wire.HostedReplica{Group: groupTable.GetGroupNumber(index), JoinVersion: joinVersions[position]})
			wal.Append(groupTable.GetGroupNumber(index), true, raftgroup.Bootstrap{
				Placement: targets, JoinVersions: joinVersions, Incarnation: initial.Incarnation, Term: getFirstTerm(restore.Count),
				State: checkpoints[index].State, Files: checkpoints[index].Files,
			}.Encode())
		}
	}

	// Only the disks that are formatted along with this one are known to be at their initial position.
	table, assignment := new(wire.WitnessTable), witness.NewAssignment(cluster, cluster.PlaceAllGroups())
	for region := range cluster.Regions {
		other := &cluster.Regions[region]
		for index := range other.Nodes {
			peer := config.NewNodeID(region, index)
			if other.Restore.Version == restore.Version && slices.Contains(assignment.ListWitnesses(peer), node) {
				position := &wire.DiskPosition{Incarnation: witness.GetFirstIncarnation(other.Restore.Count)}
				table.Records = append(table.Records, &wire.WitnessRecord{Node: uint32(peer), Position: position})
			}
		}
	}
	wal.Append(nodeRecordKey, true, wire.Marshal(record))
	wal.Append(witnessTableKey, true, wire.Marshal(table))
	wal.Flush()
	return scheduler.RunAll()
}
