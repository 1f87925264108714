package replica

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/raftgroup"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// SalvagedShard is a replica on the disk of a stopped node, with its whole Raft log applied.
type SalvagedShard struct {
	*ledger.Ledger
	Shard int
	// Term and Index are those of the last entry. Of a group's replicas, the one with the highest pair has every
	// committed entry that any of them has.
	Term, Index uint64
}

// SalvageShards calls visit with each shard on the disk of a stopped node. It also applies entries that are not known
// to be committed, since the replicas that knew may be lost. It stores no checkpoint, so the node could still start.
func SalvageShards(fs storage.FS, cluster *config.Cluster, visit func(shard SalvagedShard) error) error {
	scheduler := new(storage.InlineScheduler)
	_, records, err := storage.OpenWAL(fs, scheduler, storage.WALOptions{CheckRecords: newFormatCheck(version.Latest)})
	if err != nil {
		return fmt.Errorf("open the write-ahead log: %w", err)
	}
	record := new(wire.NodeRecord)
	if len(records[nodeRecordKey]) == 0 {
		return nil
	}
	if err := record.UnmarshalVT(records[nodeRecordKey][0]); err != nil {
		return fmt.Errorf("decode the node record: %w", err)
	}
	node, found := cluster.FindNode(record.NodeName)
	if !found {
		return fmt.Errorf("%w: it belongs to node %s, which is not in the configuration", ErrWrongDisk, record.NodeName)
	}
	if err := compareNodeRecords(record, newNodeRecord(cluster, node)); err != nil {
		return err
	}
	for _, hosted := range record.Replicas {
		if int(hosted.Group) == cluster.ShardCount {
			continue
		}
		shard, err := salvageShard(ledger.Options{
			Region: node.Region(), RegionCount: len(cluster.Regions), Shard: int(hosted.Group), ShardCount: cluster.ShardCount,
			FS: fs, Scheduler: scheduler,
		}, records[hosted.Group], scheduler)
		if err == nil {
			err = visit(shard)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", hosted.Group, err)
		}
	}
	return nil
}

func salvageShard(options ledger.Options, records [][]byte, scheduler *storage.InlineScheduler) (SalvagedShard, error) {
	shard := SalvagedShard{Shard: options.Shard}
	stored, err := raftgroup.DecodeRecords(records)
	if err != nil {
		return shard, err
	}
	state, files := stored.GetCheckpoint()
	if shard.Ledger, err = ledger.Open(options, state, files); err != nil {
		return shard, err
	}
	shard.Term, shard.Index, err = stored.VisitEntries(func(entry []byte) error {
		for !shard.IsCurrent() {
			if err := shard.RunBackgroundWork(); err != nil {
				return err
			}
		}
		if err := shard.Apply(entry); err != nil {
			return err
		}
		return scheduler.RunAll()
	})
	return shard, err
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
