package storage

import (
	"errors"
	"os"
)

// The functions here delete the start of a Log. Its file becomes sparse, so every block keeps its position and checksum.

// GetStart returns the offset of the first block that is not deleted.
func (l *Log) GetStart() uint64 { return l.start }

// GetFileStart returns the file offset of that block.
func (l *Log) GetFileStart() int64 { return getLogFileSize(l.start) }

// getDurableFileStart returns the file offset of the first block that a reopening may read. It precedes GetFileStart until ReleasePrefix.
func (l *Log) getDurableFileStart() int64 { return max(l.prefix.initialSize, l.prefix.freeableSize) }

// IsBlockDeleted reports whether the block at a file offset precedes the log's start.
func (s LogState) IsBlockDeleted(fileOffset int64) bool { return fileOffset < getLogFileSize(s.Start) }

// DeletePrefix omits the whole blocks before offset, which is at most the log's length, from later states.
func (l *Log) DeletePrefix(offset uint64) { l.start = max(l.start, offset-offset%logBlockPayloadSize) }

// prefixState tracks the disk space of the deleted blocks. That of the file's bytes from freedSize to freeableSize is still allocated.
type prefixState struct {
	freedSize, freeableSize int64
	// initialSize is that of the prefix at the opening. It is a hole, unless a restart has interrupted the steps.
	initialSize int64
	isScheduled bool
}

// ReleasePrefix lets StartFreeStep free the disk space before start, which must be that of a durable state.
func (l *Log) ReleasePrefix(start uint64) {
	l.prefix.freeableSize = max(l.prefix.freeableSize, getLogFileSize(start))
}

// HasFreeStep reports whether StartFreeStep may be called.
func (l *Log) HasFreeStep() bool {
	return l.prefix.freedSize < l.prefix.freeableSize && !l.prefix.isScheduled && !l.isClosed
}

// StartFreeStep frees about removalStepSize more bytes. It does nothing on a file system without sparse files.
func (l *Log) StartFreeStep() {
	size := min(l.prefix.freeableSize, max(l.prefix.freedSize, l.prefix.initialSize)+removalStepSize)
	l.prefix.freedSize, l.prefix.isScheduled = size, true
	l.scheduler.Schedule(LaneHistory, func() error { return ignoreUnsupported(l.laneFile.PunchHole(0, size)) }, func() { l.prefix.isScheduled = false })
}

// OpenSuffix returns an empty log in the file of l that begins at start, the GetStart of another replica. Both logs stay usable,
// since they write the same bytes where they overlap.
func (l *Log) OpenSuffix(start uint64) *Log {
	suffix := newLog(l.fs, l.scheduler, l.name, start, start)
	l.scheduler.Schedule(LaneHistory, func() (err error) {
		suffix.file, err = openOrCreate(suffix.fs, suffix.name)
		suffix.laneFile = suffix.file
		suffix.hasFile.Store(err == nil)
		return err
	}, nil)
	return suffix
}

func openOrCreate(fs FS, name string) (File, error) {
	file, err := fs.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return fs.Create(name)
	}
	return file, err
}

// limitDamage excludes the first deletedSize bytes of the file from the DamageError in err, if there is one.
func limitDamage(err error, deletedSize int64) error {
	if damage := FindDamage(err); damage != nil {
		damage.Start = max(damage.Start, deletedSize)
	}
	return err
}
