package replica

import (
	"errors"
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/wire"
)

// RestoreDeletedFiles rewrites a damaged write-ahead log from memory, and copies each open history log that has been deleted or replaced to its
// name. A driver calls it after the scheduler has stopped, and before it discards h and the open files, which may be the last copies. It blocks,
// and may be repeated after an error.
func (h *Host) RestoreDeletedFiles() error {
	if h.isGateway {
		return nil
	}
	err := h.disk.wal.RewriteIfDamaged(h.encodeBaseRecord) // It comes first, since no peer has a copy.
	for shard := range h.shards {
		for _, log := range h.repairer.listHistoryLogs(shard) {
			err = errors.Join(err, log.MoveDeletedFile())
		}
	}
	return err
}

// encodeBaseRecord returns the record that supersedes all records of key in the write-ahead log.
func (h *Host) encodeBaseRecord(key uint32) (_ []byte, err error) {
	index := h.GetGroupIndex(key)
	stored := h.startup.stored[index]
	switch group := h.findGroup(index); {
	case key == nodeRecordKey:
		return wire.Marshal(h.disk.record), nil
	case key == witnessTableKey:
		return h.disk.witnessTable.Encode(), nil
	case h.findHosted(index) == nil:
		return nil, nil // The tombstone of a deleted replica.
	case group != nil:
		stored, err = group.GetStored()
	case h.repairer.isSuspended(index):
		stored = h.repairer.suspended[index].stored
	}
	return stored.Encode(), err
}

func (h *Host) getLedgerOptions(shard int) ledger.Options {
	options := ledger.NewOptions(h.Cluster, h.Region, shard)
	options.RegionCount = h.RegionCount
	options.FS, options.Archive, options.IsPaced = h.options.FS, h.archive, true
	options.ImageArrivals, options.Index.MemtableEntries = h.Tuning.ImageArrivals, h.Tuning.MemtableEntries
	return options
}

func (h *Host) resumeReplica(shard int, stored *raftgroup.Stored) error {
	h.startup.stored[shard] = stored
	if err := h.openStateMachine(shard); err != nil || h.shards[shard] == nil {
		return err
	}
	h.Logger.Info("resumed a replica after damage", "group", h.GetGroupName(shard))
	return h.shards[shard].Start(h.startGroup)
}

func (h *Host) stopReplica(shard int) *raftgroup.Stored {
	running, stored := h.shards[shard], h.startup.stored[shard] // A merge of the index can fail before the replica starts.
	if running.GetGroup() != nil {
		var err error
		stored, err = running.GetGroup().Suspend()
		h.RecordFailure(err)
	}
	h.closeShard(shard)
	h.replicas = slices.DeleteFunc(h.replicas, func(replica groupReplica) bool { return replica == running })
	return stored
}
