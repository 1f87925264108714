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

// CountLogs returns the number of history logs.
func (s *Store) CountLogs() int { return countLogs(len(s.origins)) }

func countLogs(regionCount int) int { return 3*regionCount + 3 }

// GetLog returns a history log. The order is one stream log per origin, the arrival log, a backfill log and a net change log
// per origin, the catalog and the subtotals.
func (s *Store) GetLog(index int) *Log {
	switch extra := index - len(s.origins) - 1; {
	case index < len(s.origins):
		return &s.origins[index].Log
	case extra < 0:
		return &s.arrivals
	case index == s.CountLogs()-2:
		return &s.Archive.catalog
	case index == s.CountLogs()-1:
		return &s.Archive.Subtotals
	case extra%2 == 0:
		return &s.origins[extra/2].backfill
	default:
		return &s.origins[extra/2].netChanges.Log
	}
}

// GetLogFileName returns the name of the file of a history log; see GetLog.
func GetLogFileName(shard, regionCount, index int) string {
	return GetFileName(shard, getLogName(regionCount, index))
}

func getLogName(regionCount, index int) string {
	switch extra := index - regionCount - 1; {
	case index < regionCount:
		return fmt.Sprintf("stream-%d", index)
	case extra < 0:
		return "arrivals"
	case index == countLogs(regionCount)-2:
		return "catalog"
	case index == countLogs(regionCount)-1:
		return "subtotals"
	default:
		return fmt.Sprintf("%s-%d", [...]string{"backfill", "nets"}[extra%2], extra/2)
	}
}

// GetStreamFileName returns the name of the file with the stream of origin, less its netted ranges.
func GetStreamFileName(shard, origin int) string {
	return GetLogFileName(shard, origin+1, origin)
}

// OpenLogs sets the file of each history log to the result of open.
func (s *Store) OpenLogs(open func(index int, name string) (*storage.Log, error)) (err error) {
	for index := 0; index < s.CountLogs() && err == nil; index++ {
		log := s.GetLog(index)
		log.segments, log.index = &s.Archive.SegmentTable, index
		log.File, err = open(index, GetLogFileName(s.shard, len(s.origins), index))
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
		if name == GetLogFileName(s.shard, len(s.origins), index) {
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
