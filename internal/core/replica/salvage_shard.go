package replica

import (
	"errors"
	"fmt"
	"math"
	"os"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/storage"
)

// SalvagedShard is a replica on the disk of a stopped node.
type SalvagedShard struct {
	Region, Shard int
	// Term and Index are those of the last entry. Of a group's replicas, the one with the highest pair has every
	// committed entry that any of them has.
	Term, Index uint64
	// SplitStep precedes them in that comparison, since a child starts with new terms. It rises with each detach and each split.
	SplitStep int
	// IsComplete means that the whole Raft log is applied. Otherwise a stream continues with the blocks in its file, which
	// may end inside a record or skip a net change.
	IsComplete bool
	// Committed is nil unless entries are applied that a later leader may have overwritten. It describes the region's stream before them.
	Committed *history.StreamSummary
	// RestoreVersion is that of the node record, if HasNodeRecord is set.
	RestoreVersion uint64
	HasNodeRecord  bool

	// replayed is nil if no checkpoint can be opened.
	replayed *ledger.Ledger
	// streamFiles is indexed by origin.
	streamFiles map[int]*storage.Log
}

// listTargets returns the shards of cluster whose streams start with those of the replica. Before a split, that includes both halves.
func (s *SalvagedShard) listTargets(cluster *config.Cluster) (shards []int, _ error) {
	count := cluster.ShardCount
	if s.replayed != nil {
		if s.SplitStep = 2 * s.replayed.GetShardMap().CountSplits(); s.replayed.GetPendingSplit().GetIsDetached() {
			s.SplitStep++
		}
		// The files of an incomplete replica may continue after a split.
		if s.IsComplete || s.replayed.CountShards() > count {
			count = s.replayed.CountShards()
		}
	}
	if count > cluster.ShardCount {
		return nil, fmt.Errorf("it is one of %d shards, and the configuration has %d; use the configuration from after the split", count, cluster.ShardCount)
	}
	for shard := s.Shard % count; shard < cluster.ShardCount && (s.IsComplete || s.Shard < count); shard += count {
		shards = append(shards, shard)
	}
	return shards, nil
}

// MayLackHistory reports whether the replica has deleted history, or has lost the checkpoint that would tell.
func (s SalvagedShard) MayLackHistory() bool {
	return s.replayed == nil || s.replayed.History.GetArchiveProgress().DeletedCount > 0
}

// GetLocalStart is history.Store.GetLocalStart. It returns false without a checkpoint.
func (s SalvagedShard) GetLocalStart(origin int) (offset uint64, isKnown bool) {
	if s.replayed == nil {
		return 0, false
	}
	return s.replayed.History.GetLocalStart(origin), true
}

// ReadStream is history.Store.ReadStream.
func (s SalvagedShard) ReadStream(origin int, offset uint64, sizeLimit int) ([]byte, error) {
	if s.replayed != nil {
		if data, err := s.replayed.History.ReadStream(origin, offset, sizeLimit); len(data) > 0 || err != nil {
			return data, err
		}
	}
	if file := s.streamFiles[origin]; file != nil && offset < file.GetLength() {
		return file.Read(offset, int(min(uint64(sizeLimit), file.GetLength()-offset)))
	}
	return nil, nil
}

// applyRecords opens the checkpoint in records, and applies the entries up to the first that needs damaged history. It
// rebuilds a damaged index or image.
func (s *SalvagedShard) applyRecords(options ledger.Options, records [][]byte) error {
	stored, err := raftgroup.DecodeRecords(records)
	if err != nil {
		return err
	}
	s.Term, s.Index, _ = stored.VisitEntries(func([]byte) error { return nil })
	var damaged checkpoint.DamagedFiles
	var loss error
	// A failure may leave half of an entry applied, so each attempt starts at the checkpoint.
	for entryLimit := math.MaxInt; ; {
		replayed, appliedCount, err := s.replayEntries(options, stored, damaged, entryLimit)
		kind := checkpoint.FileHistory
		if damage := storage.FindDamage(err); damage != nil {
			_, kind, _ = checkpoint.ParseFileName(damage.Name)
		}
		switch {
		case err == nil:
			s.replayed = replayed
			return loss
		case kind == checkpoint.FileIndex && !damaged.Index:
			damaged.Index = true
		case kind == checkpoint.FileImage && !damaged.Image:
			damaged.Image = true
		case kind == checkpoint.FileFilter && !damaged.Filter:
			damaged.Filter = true
		case appliedCount < entryLimit:
			entryLimit, loss = appliedCount, fmt.Errorf("its newest writes are lost: %w", err)
		default:
			s.Committed = nil
			return fmt.Errorf("its checkpoint and its newest writes are lost: %w", err)
		}
	}
}

// replayEntries applies at most entryLimit entries to the checkpoint, and returns how many succeeded.
func (s *SalvagedShard) replayEntries(options ledger.Options, stored *raftgroup.Stored, damaged checkpoint.DamagedFiles, entryLimit int,
) (*ledger.Ledger, int, error) {
	scheduler, appliedCount, committedCount := new(storage.InlineScheduler), 0, stored.CountCommittedEntries()
	options.Scheduler, s.Committed = scheduler, nil
	state, files := stored.GetCheckpoint()
	replayed, err := ledger.OpenWithoutReplay(options, state, files, damaged)
	if err == nil {
		err = replayed.Files.FinishImageLoad()
	}
	if err != nil {
		return nil, 0, err
	}
	_, _, err = stored.VisitEntries(func(entry []byte) error {
		if appliedCount == entryLimit {
			return nil
		}
		if store := &replayed.History; appliedCount == committedCount {
			marker := store.GetMarker(s.Region)
			s.Committed = &history.StreamSummary{
				End: store.GetStreamEnd(s.Region), Latest: store.GetLatest(s.Region), Marker: cut.Cut{Number: marker.Number, Vector: marker.Vector},
			}
		}
		for !replayed.Files.IsCurrent() {
			if err := errors.Join(replayed.Files.RunBackgroundWork(), scheduler.RunAll()); err != nil {
				return err
			}
		}
		err := errors.Join(replayed.Apply(entry), scheduler.RunAll())
		if err == nil {
			appliedCount++
		}
		return err
	})
	return replayed, appliedCount, err
}

func (s *SalvagedShard) openStreamFiles(fs storage.SalvageFS, regionCount int) (err error) {
	s.streamFiles = map[int]*storage.Log{}
	for origin := range regionCount {
		if file, openErr := fs.OpenStoredBlocks(history.GetStreamFileName(s.Shard, origin)); openErr == nil {
			s.streamFiles[origin] = file
		} else if !errors.Is(openErr, os.ErrNotExist) {
			err = errors.Join(err, openErr)
		}
	}
	// A node writes only committed records to its files.
	if file := s.streamFiles[s.Region]; s.Committed != nil && file != nil && file.GetLength() >= s.replayed.History.GetStreamEnd(s.Region).Offset {
		s.Committed = nil
	}
	return err
}

func isHistoryFile(name string) bool {
	_, kind, isShardFile := checkpoint.ParseFileName(name)
	return isShardFile && kind == checkpoint.FileHistory
}
