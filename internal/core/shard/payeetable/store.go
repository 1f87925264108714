package payeetable

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage"
)

// FileName is that of the stored copy of the Table.
const FileName = "payees"

const (
	// The Table is stored again once the file lacks 1/unstoredDivisor of it, which a restarted node fetches in a few seconds. A small
	// one must also have grown by that part of Tuning.ImageArrivals.
	unstoredDivisor = 32
	// writeStepSize is the volume that one step of background work copies and writes.
	writeStepSize = 256 << 10
	// loadStepSize is the volume that the load reads before other work of its lane may run.
	loadStepSize = 16 << 20
)

// Disk is where a node stores its Table.
type Disk struct {
	FS        storage.FS
	Scheduler storage.Scheduler
}

// store keeps a copy of the fetcher's table on disk, so that a restarted node need not fetch it again (journal/region-restart.md). The file is
// only a cache, so no error of it stops the node.
//
// Partitions are copied in steps, while the table grows. The file therefore has all entries below its cursors, and some that are fetched again.
type store struct {
	Disk
	turn      Environment
	fetcher   *fetcher
	identity  string
	isLoading bool
	// storedCount is the number of entries that the table had when it was loaded, or when the last attempt to store it began.
	storedCount int
	// write is nil unless the table is being stored.
	write *tableWrite
}

// tableWrite is the state of one attempt to store a table.
type tableWrite struct {
	table              *Table
	writer             *storage.CacheWriter
	manifest           manifest
	nextPartitionIndex int
	// buffer belongs to the lane while isScheduled.
	buffer      []byte
	isScheduled bool
}

// formatIdentity differs between any two states of a node in which a key may name different accounts. A restore reuses the keys of lost openings,
// and a split changes none.
func formatIdentity(topology *turn.Topology) string {
	restoreVersion := topology.Cluster.Regions[topology.Region].Restore.Version
	return fmt.Sprintf("%s %d %d %d %d", topology.Cluster.ID, topology.Region, topology.Cluster.GetInitialRegionCount(), topology.InitialShardCount, restoreVersion)
}

// runOnLane passes the error of work to done, instead of stopping the node.
func (s *store) runOnLane(work func() error, done func(err error)) {
	var err error
	s.Scheduler.Schedule(storage.LaneBulk, func() error {
		err = work()
		return nil
	}, func() { done(err) })
}

// startLoad reads the manifest, and schedules the rest. The reads overlap with the decoding of the shards' images.
func (s *store) startLoad() {
	var stored *manifest
	file, err := s.FS.Open(FileName)
	if errors.Is(err, os.ErrNotExist) {
		return
	} else if err == nil {
		if stored, err = readManifest(file, s.identity, s.turn.Tuning.MemorySize/memoryDivisor+s.turn.Tuning.MemorySize/marginDivisor); err != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		s.logIgnoredFile(err)
		return
	}
	s.isLoading = true
	s.continueLoad(file, 0, stored, newStoredTable(stored))
}

// continueLoad loads the partitions of stored into table, and removes them from stored. The first is at offset.
func (s *store) continueLoad(file storage.File, offset int64, stored *manifest, table *Table) {
	s.runOnLane(func() error {
		for end := offset + loadStepSize; len(stored.partitions) > 0 && offset < end; stored.partitions = stored.partitions[1:] {
			if err := table.loadPartition(file, offset, stored.partitions[0]); err != nil {
				return errors.Join(err, file.Close())
			}
			offset += int64(stored.partitions[0].bucketCount * bucketSize)
		}
		if storage.EvictPrefix(file, offset); len(stored.partitions) > 0 {
			return nil
		}
		return file.Close()
	}, func(err error) {
		switch s.isLoading = err == nil && len(stored.partitions) > 0; {
		case err != nil:
			s.logIgnoredFile(err)
		case s.isLoading:
			s.continueLoad(file, offset, stored, table)
		default:
			s.fetcher.adoptTable(table, stored)
			s.storedCount = table.CountEntries()
			s.turn.Counters["payee_table_loads"]++
			s.turn.Logger.Info("payee table loaded", "entry_count", table.CountEntries())
		}
	})
}

func (s *store) logIgnoredFile(err error) {
	s.turn.Logger.Warn("the stored payee table is ignored, and will be fetched from the other nodes", "file", FileName, "error", err)
}

// hasWriteStep reports whether runWriteStep has work. Pages that wait for their insertion come first.
func (s *store) hasWriteStep() bool {
	if s.FS == nil || len(s.fetcher.pages) > 0 {
		return false
	} else if s.write != nil {
		return !s.write.isScheduled
	}
	count := s.fetcher.table.CountEntries()
	s.storedCount = min(s.storedCount, count) // The table may have been replaced.
	return s.turn.ClusterVersion >= version.V6 && count-s.storedCount > max(count, int(s.turn.Tuning.ImageArrivals))/unstoredDivisor
}

// runWriteStep is a background.Step.
func (s *store) runWriteStep() (hasMore bool) {
	if s.write == nil {
		table := s.fetcher.table
		s.storedCount, s.write = table.CountEntries(), &tableWrite{
			table: table, writer: storage.NewCacheWriter(s.FS, FileName),
			manifest: manifest{identity: s.identity, hashKey: table.hashKey, startKeys: s.fetcher.listStartKeys(), sliceDepth: table.slice.depth},
		}
	}
	write := s.write
	isLast := write.copyPartitions()
	if isLast {
		write.manifest.classes, write.manifest.clock = slices.Clone(write.table.classes), s.fetcher.clock
		write.manifest.sliceDepth, write.manifest.narrowingLimit = max(write.manifest.sliceDepth, write.table.slice.depth), s.fetcher.narrowingLimit
		write.buffer = write.manifest.appendTo(write.buffer)
	}
	write.isScheduled = true
	s.runOnLane(func() error { return write.writeBuffer(isLast) }, func(err error) {
		if write.isScheduled = false; err != nil {
			s.write = nil
			s.turn.Logger.Warn("cannot store the payee table", "file", FileName, "error", err)
		} else if isLast {
			s.write = nil
			s.turn.Counters["payee_table_writes"]++
		}
	})
	return false
}

// copyPartitions fills w.buffer with the next partitions, and reports whether those were the last.
func (w *tableWrite) copyPartitions() (isLast bool) {
	for w.buffer = w.buffer[:0]; w.nextPartitionIndex < len(w.table.partitions) && len(w.buffer) < writeStepSize; w.nextPartitionIndex++ {
		if copied := &w.table.partitions[w.nextPartitionIndex]; copied.entryCount > 0 {
			content := getBucketBytes(copied.buckets)
			w.buffer = append(w.buffer, content...)
			w.manifest.partitions = append(w.manifest.partitions,
				storedPartition{w.nextPartitionIndex, len(copied.buckets), int(copied.growthCount), xxhash.Sum64(content)})
		}
	}
	return w.nextPartitionIndex == len(w.table.partitions)
}

func (w *tableWrite) writeBuffer(isLast bool) error {
	err := w.writer.Append(w.buffer)
	if err == nil && isLast {
		err = w.writer.Commit()
	}
	if err != nil {
		return errors.Join(err, w.writer.Abort())
	}
	return nil
}
