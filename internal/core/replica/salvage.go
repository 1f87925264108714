package replica

import (
	"errors"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// SalvageShards calls visit with what is intact of each shard on the disk of a stopped node, and returns all that is lost
// as one error. It also applies entries that are not known to be committed, since the replicas that knew may be lost. It
// changes no history and stores no checkpoint, so the node could still start. openArchive returns a blocking cache, or nil.
// nodeName may be empty, and is needed only if the disk has lost its node record.
func SalvageShards(disk storage.FS, cluster *config.Cluster, nodeName string, openArchive func(region int) *archive.Cache,
	visit func(shard SalvagedShard) error,
) error {
	checkFormat := newFormatCheck(version.Latest)
	wal, records, loss := storage.OpenWAL(disk, new(storage.InlineScheduler), storage.WALOptions{CheckRecords: checkFormat, ExpectsFiller: hasWALFiller})
	isWALIntact := loss == nil
	if errors.Is(loss, version.ErrUnsupported) {
		return loss
	} else if !isWALIntact {
		var err error
		if records, err = storage.SalvageWAL(disk); err == nil {
			err = checkFormat(records)
		}
		if err != nil {
			return err
		}
		loss = fmt.Errorf("the newest writes of all shards may be lost: %w", loss)
	}
	record, node, err := decodeSalvagedRecord(records[nodeRecordKey], cluster)
	if err == nil && record == nil {
		node, err = resolveUnidentifiedDisk(cluster, nodeName)
	}
	if err != nil {
		return err
	}
	if isWALIntact && wal.IsTailUncertain() {
		loss = errors.New("the newest writes of all shards may be lost: the last frame of the write-ahead log is damaged")
	}
	fs := storage.SalvageFS{FS: disk, IsLog: isHistoryFile}
	// The disk may have the children of a split that cluster lacks.
	table := config.GroupTable{InitialShardCount: cluster.GetInitialShardCount(), ShardGroupCount: 2 * cluster.ShardCount}
	// A shard's own replica comes before that of an ancestor.
	isVisited := map[int]bool{}
	var aliases []SalvagedShard
	for index := range table.ShardGroupCount {
		shard, group := SalvagedShard{Region: node.Region(), Shard: index}, table.GetGroupNumber(index)
		shard.RestoreVersion, shard.HasNodeRecord = record.GetRestoreVersion(), record != nil
		var err error
		if slices.ContainsFunc(record.GetReplicas(), func(hosted *wire.HostedReplica) bool { return hosted.Group == group }) {
			options := ledger.NewOptions(cluster, node.Region(), index)
			options.FS, options.Archive = fs, openArchive(node.Region())
			err = shard.applyRecords(options, records[group])
		}
		shard.Term = max(shard.Term, 1) // Term 0, which an empty replica has too, would rank as a backup.
		if shard.IsComplete = isWALIntact && err == nil; !shard.IsComplete {
			err = errors.Join(err, shard.openStreamFiles(fs, len(cluster.Regions)))
		}
		if shard.replayed != nil || len(shard.streamFiles) > 0 {
			targets, targetErr := shard.listTargets(cluster)
			err = errors.Join(err, targetErr)
			for _, target := range targets {
				if shard.Shard = target; target == index {
					isVisited[target], err = true, errors.Join(err, visit(shard))
				} else {
					aliases = append(aliases, shard)
				}
			}
		}
		if err != nil {
			loss = errors.Join(loss, fmt.Errorf("shard %d: %w", index, err))
		}
	}
	for _, shard := range aliases {
		if !isVisited[shard.Shard] {
			if err := visit(shard); err != nil {
				loss = errors.Join(loss, fmt.Errorf("shard %d: %w", shard.Shard, err))
			}
			isVisited[shard.Shard] = true
		}
	}
	return loss
}

// decodeSalvagedRecord returns the node record in records and its node, or nil if there is none.
func decodeSalvagedRecord(records [][]byte, cluster *config.Cluster) (*wire.NodeRecord, config.NodeID, error) {
	if len(records) == 0 {
		return nil, 0, nil
	}
	record := new(wire.NodeRecord)
	if err := record.UnmarshalVT(records[0]); err != nil {
		return nil, 0, fmt.Errorf("decode the node record: %w", err)
	}
	node, found := cluster.FindNode(record.NodeName)
	if !found {
		return nil, 0, fmt.Errorf("%w: it belongs to node %s, which is not in the configuration", ErrWrongDisk, record.NodeName)
	}
	if downVersion := cluster.Regions[node.Region()].Restore.DownVersion; record.RestoreVersion < downVersion {
		return nil, 0, newFencedDiskError(downVersion)
	}
	return record, node, compareNodeRecords(record, newNodeRecord(cluster, node))
}

// ErrNodeUnknown means that a disk has lost its node record, and that its salvage depends on its region.
var ErrNodeUnknown = errors.New("the disk has no write-ahead log, which names its node")

// resolveUnidentifiedDisk returns the node of a disk without a node record. Without nodeName, it returns any node if the result of the
// salvage is the same for all.
func resolveUnidentifiedDisk(cluster *config.Cluster, nodeName string) (config.NodeID, error) {
	node, found := cluster.FindNode(nodeName)
	isFenced := func(region config.Region) bool {
		return region.Restore.DownVersion > 0 && region.Restore.DownVersion == region.Restore.Version
	}
	switch {
	case nodeName != "" && !found:
		return 0, fmt.Errorf("the node's name is %q, expected one of the configuration", nodeName)
	case !found && len(cluster.Regions) > 1 && (cluster.Archive != nil || slices.ContainsFunc(cluster.Regions, isFenced)):
		return 0, ErrNodeUnknown
	case isFenced(cluster.Regions[node.Region()]):
		return 0, newFencedDiskError(cluster.Regions[node.Region()].Restore.DownVersion)
	}
	return node, nil
}

// ErrFencedDisk means that a disk belongs to a region that was fenced while it was down.
var ErrFencedDisk = errors.New("its last records may depend on lost ones")

func newFencedDiskError(downVersion uint64) error {
	return fmt.Errorf("%w: configuration version %d fenced its region, so %w", ErrWrongDisk, downVersion, ErrFencedDisk)
}

// checkRestore returns an error if the node's region has been restored since its disk was created, or if the configuration
// lacks the restore that created it, and so would not close the region.
func (h *Host) checkRestore() error {
	restore := h.Cluster.Regions[h.Region].Restore
	if restore.Version < h.disk.record.RestoreVersion {
		return fmt.Errorf("%w: configuration version %d restored it, and the configuration lacks that restore; install the restored cluster.json",
			ErrWrongDisk, h.disk.record.RestoreVersion)
	}
	if restore.Version > h.disk.record.RestoreVersion {
		return fmt.Errorf("%w: it is fenced, since configuration version %d restored the region; install the restored data directory",
			ErrWrongDisk, restore.Version)
	}
	return nil
}
