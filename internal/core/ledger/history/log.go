package history

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// FilePrefix starts the name of every file of every shard.
const FilePrefix = "shard-"

// GetFileName returns the name of a file of shard.
func GetFileName(shard int, suffix string) string {
	return fmt.Sprintf("%s%d.%s", FilePrefix, shard, suffix)
}

// Log is a log whose bytes are the same on every replica of a shard. Snapshot transfer may extend the file
// past length; appending those bytes again only advances length.
type Log struct {
	File   *storage.Log
	Length uint64
	// The first DeletedLength bytes are read from segments, which knows the log by index.
	DeletedLength uint64
	segments      *SegmentTable
	index         int
}

// Read is storage.Log.Read, but may fail with an archive.Miss.
func (h *Log) Read(offset uint64, length int) ([]byte, error) {
	if offset >= h.DeletedLength || h.segments.Cache == nil {
		return h.File.Read(offset, length)
	}
	part, err := h.segments.ReadLog(h.index, offset, length)
	if err != nil || len(part) == length {
		return part, err
	}
	remainder, err := h.Read(offset+uint64(len(part)), length-len(part))
	if err != nil {
		return nil, err
	}
	return slices.Concat(part, remainder), nil
}

func (h *Log) append(data []byte) {
	if stored := h.File.GetLength() - h.Length; stored < uint64(len(data)) {
		h.File.Append(data[stored:])
	}
	h.Length += uint64(len(data))
}

// GetLogTable returns the numbering of the history logs.
func (s *Store) GetLogTable() LogTable { return s.Archive.Logs }

// CountLogs returns the number of history logs that the replica has open.
func (s *Store) CountLogs() int { return countLogs(len(s.origins)) }

// CountReplicatedLogs returns the number of those that belong to the shard's layout. The others are empty.
func (s *Store) CountReplicatedLogs() int { return countLogs(s.regionCount) }

// GetLog returns the history log with an index of the LogTable.
func (s *Store) GetLog(index int) *Log {
	switch kind, origin := s.GetLogTable().DescribeIndex(index); kind {
	case LogStream:
		return &s.origins[origin].Log
	case LogBackfill:
		return &s.origins[origin].backfill
	case LogNetChanges:
		return &s.origins[origin].netChanges.Log
	case LogArrivals:
		return &s.arrivals.Log
	case LogCatalog:
		return &s.Archive.catalog
	default:
		return &s.Archive.Subtotals.Log
	}
}

// GetStreamFileName returns the name of the file with the stream of origin, less its netted ranges.
func GetStreamFileName(shard, origin int) string { return getLogFileName(shard, LogStream, origin) }

// OpenLogs sets the file of each history log to the result of open.
func (s *Store) OpenLogs(open func(index int, name string) (*storage.Log, error)) (err error) {
	for index := 0; index < s.CountLogs() && err == nil; index++ {
		log := s.GetLog(index)
		log.segments, log.index = &s.Archive.SegmentTable, index
		log.File, err = open(index, s.GetLogTable().GetFileName(s.shard, index))
	}
	return err
}

// FindHistoryLog returns the history log in the file name, or nil.
func (s *Store) FindHistoryLog(name string) *storage.Log {
	if log := s.findLog(name); log != nil {
		return log.File
	}
	return nil
}

func (s *Store) findLog(name string) *Log {
	for index := range s.CountLogs() {
		if name == s.GetLogTable().GetFileName(s.shard, index) {
			return s.GetLog(index)
		}
	}
	return nil
}

// CopyBlocks is storage.Log.CopyBlocks for the history log in the file name. Any other name has no blocks.
func (s *Store) CopyBlocks(name string, start, end int64) ([]byte, error) {
	log := s.findLog(name)
	if log == nil {
		return nil, nil
	}
	if log.File.GetState().IsBlockDeleted(start) {
		blocks, err := log.File.CopyDeletedBlocks(start, end, log.Read)
		return blocks, archive.IgnoreMiss(err)
	}
	return log.File.CopyBlocks(start, end)
}

// CountFileReads returns the number of reads that the logs have made from their files.
func (s *Store) CountFileReads() (count int) {
	for index := range s.CountLogs() {
		count += s.GetLog(index).File.CountFileReads()
	}
	return count
}
