package ledger

import (
	"fmt"
	"strings"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// FileKind tells how a damaged file of a shard is repaired.
type FileKind int

const (
	// FileHistory is a log that has the same blocks on every replica.
	FileHistory FileKind = iota
	// FileIndex is a run of the index.
	FileIndex
	// FileImage is an account image.
	FileImage
	// FileFilter is a run of the filter.
	FileFilter
	// FileArchive stands for the archive, in the damage that NewArchiveDamage returns.
	FileArchive
	// FileSums is a SumFile, which is never repaired.
	FileSums
)

// DamagedFiles selects the derived files to rebuild from the history.
type DamagedFiles struct{ Index, Image, Filter bool }

// NewArchiveDamage returns damage that needs no repair. It restarts a replica whose reader could not repeat a read after a miss.
func NewArchiveDamage(miss *archive.Miss) *storage.DamageError {
	return &storage.DamageError{Name: fmt.Sprintf("%s%d.archive", FilePrefix, miss.Shard)}
}

// ParseFileName returns the shard and the kind of a file, or false if it belongs to no shard.
func ParseFileName(name string) (shard int, kind FileKind, isShardFile bool) {
	var suffix string
	if _, err := fmt.Sscanf(name, FilePrefix+"%d.%s", &shard, &suffix); err != nil {
		return 0, 0, false
	}
	switch {
	case strings.HasPrefix(suffix, "index"):
		kind = FileIndex
	case strings.HasPrefix(suffix, "image-"):
		kind = FileImage
	case strings.HasPrefix(suffix, "filter"):
		kind = FileFilter
	case strings.HasPrefix(suffix, sumFilePrefix):
		kind = FileSums
	case suffix == "archive":
		kind = FileArchive
	}
	return shard, kind, true
}

// GetStreamFileName returns the name of the file with the stream of origin, less its netted ranges.
func GetStreamFileName(shard, origin int) string {
	return getLogFileName(shard, origin+1, origin)
}

// AppendFileRanges appends the parts of the shard's files that a checkpoint would refer to.
func (f *Files) AppendFileRanges(ranges []storage.FileRange) []storage.FileRange {
	for index := range f.history.countLogs() {
		ranges = f.history.getLog(index).file.AppendRanges(ranges)
	}
	if f.images.currentFile != nil && !f.images.isLoading {
		ranges = f.images.currentFile.AppendRanges(ranges)
	}
	return f.index.filter.index.AppendRanges(f.index.keys.AppendRanges(ranges))
}

// DiscardImage omits the current account image from later checkpoints. A new one is written after the next posting.
func (f *Files) DiscardImage() {
	if images := &f.images; images.current != nil {
		images.obsolete, images.minStart = append(images.obsolete, images.currentFile), images.current.Start+1
		images.current, images.currentFile = nil, nil
	}
}

// FindHistoryLog returns the history log in the file name, or nil.
func (s *Store) FindHistoryLog(name string) *storage.Log {
	if log := s.findLog(name); log != nil {
		return log.file
	}
	return nil
}

func (s *Store) findLog(name string) *historyLog {
	for index := range s.countLogs() {
		if name == getLogFileName(s.shard, len(s.origins), index) {
			return s.getLog(index)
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
	if log.file.GetState().IsBlockDeleted(start) {
		blocks, err := log.file.CopyDeletedBlocks(start, end, log.Read)
		return blocks, archive.IgnoreMiss(err)
	}
	return log.file.CopyBlocks(start, end)
}

// CopyClosedBlocks is Ledger.CopyBlocks for a shard that is not open. It covers the history of the checkpoint that has
// the given files.
func CopyClosedBlocks(options Options, files []byte, name string, start, end int64) ([]byte, error) {
	stored := new(wire.LedgerFiles)
	if err := stored.UnmarshalVT(files); err != nil {
		return nil, fmt.Errorf("decode files of shard %d: %w", options.Shard, err)
	}
	for index, log := range stored.Logs {
		if name == getLogFileName(options.Shard, options.RegionCount, index) && !decodeLogFile(log).IsBlockDeleted(start) {
			return storage.CopyClosedLogBlocks(options.FS, name, log.Length, start, end)
		}
	}
	return nil, nil
}
