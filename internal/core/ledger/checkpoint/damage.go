package checkpoint

import (
	"fmt"
	"strings"

	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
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
	// FileFilter is a run of the filter or of the rebuilt filter.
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
	return &storage.DamageError{Name: fmt.Sprintf("%s%d.archive", history.FilePrefix, miss.Shard)}
}

// VerifyHolds checks a part of the schedule of holds in memory. It reports damage as that of the image, which may have been written from it.
func (f *Files) VerifyHolds() error {
	if f.holds.OpenHolds.VerifyNextHolds() {
		return nil
	}
	return storage.NewMemoryDamage(f.getImageName(f.images.current.GetStart()), "the schedule of holds")
}

// ParseFileName returns the shard and the kind of a file, or false if it belongs to no shard.
func ParseFileName(name string) (shard int, kind FileKind, isShardFile bool) {
	var suffix string
	if _, err := fmt.Sscanf(name, history.FilePrefix+"%d.%s", &shard, &suffix); err != nil {
		return 0, 0, false
	}
	switch {
	case strings.HasPrefix(suffix, "index"):
		kind = FileIndex
	case strings.HasPrefix(suffix, "image-"):
		kind = FileImage
	case strings.HasPrefix(suffix, "filter"):
		kind = FileFilter
	case strings.HasPrefix(suffix, netchange.SumFilePrefix):
		kind = FileSums
	case suffix == "archive":
		kind = FileArchive
	}
	return shard, kind, true
}

// AppendFileRanges appends the parts of the shard's files that a checkpoint would refer to.
func (f *Files) AppendFileRanges(ranges []storage.FileRange) []storage.FileRange {
	for index := range f.history.CountLogs() {
		ranges = f.history.GetLog(index).File.AppendRanges(ranges)
	}
	if f.images.currentFile != nil && !f.images.isLoading {
		ranges = f.images.currentFile.AppendRanges(ranges)
	}
	return f.index.RebuiltFilter.Index.AppendRanges(f.index.Filter.Index.AppendRanges(f.index.Keys.AppendRanges(ranges)))
}

// DiscardImage omits the current account image from later checkpoints. A new one is written after the next posting.
func (f *Files) DiscardImage() {
	if images := &f.images; images.current != nil {
		images.obsolete, images.minStart = append(images.obsolete, images.currentFile), images.current.Start+1
		images.current, images.currentFile = nil, nil
	}
}
