package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
)

const (
	logBlockPayloadSize = blockSize - trailerSize
	// maxChunkSize is the size of a background write and of the largest read-ahead.
	maxChunkSize = 64 * logBlockPayloadSize
	// recentLogBytes is how much of a log's end stays in memory after it has been written. It covers the postings that
	// wait for a cut on a saturated shard.
	recentLogBytes = 1536 << 10
)

// LogState identifies a durable prefix of a Log. The caller stores it in its checkpoint.
type LogState struct {
	// Start is the offset of the first block that is not deleted.
	Start uint64
	// Length is the log's length in bytes.
	Length uint64
	// Tail is the content of the partial last block, which is not in the file.
	Tail []byte
}

// Log is an append-only byte log in one file of checksummed blocks.
//
// Only full blocks are written, so a crash cannot damage a block that an earlier LogState covers. In memory, the end of
// the log is a list of chunks that each start at a block boundary. Chunks are never modified below their length and
// never reused, so readers and the background writer share them without copies or locks.
type Log struct {
	fs        FS
	scheduler Scheduler
	name      string
	seed      uint32
	file      File   // set by LaneHistory for a new log; the event loop uses it only after a write has finished or hasFile is set
	laneFile  File   // the file of LaneHistory, which RestoreFile replaces earlier than file
	blocks    []byte // encoding buffer, owned by LaneHistory
	laneSize  int64  // the least size of laneFile unless another program has truncated it, owned by LaneHistory
	fileCopy  fileCopy
	hasFile   atomic.Bool
	// truncations holds the results of writeBlocks until TakeTruncations.
	truncations []*DamageError

	active extent   // the chunk that Append fills
	sealed []extent // full chunks before active, oldest first
	cache  readCache
	// fileReadCount is the number of reads that missed the cache.
	fileReadCount int

	start             uint64 // see LogState.Start
	scheduledLength   uint64 // bytes handed to the scheduler
	writtenLength     uint64 // bytes in the file
	syncedLength      uint64 // bytes that a scheduled sync covers
	prefix            prefixState
	isDirectorySynced bool
	isClosed          bool
	isRestoring       bool
}

// extent is a range of the log's content.
type extent struct {
	start uint64
	data  []byte
}

func (e *extent) getEnd() uint64 {
	return e.start + uint64(len(e.data))
}

func (e *extent) contains(start, end uint64) bool {
	return e.start <= start && end <= e.getEnd()
}

// getRange limits the result's capacity, so that appending to it cannot modify the extent.
func (e *extent) getRange(start, end uint64) []byte {
	return e.data[start-e.start : end-e.start : end-e.start]
}

// OpenLog opens the log in file name at state, and discards what lies past state. A zero state creates an empty log,
// after the scheduled work of any closed or removed log of that name. A missing or shorter file is ErrCorrupt.
func OpenLog(fs FS, s Scheduler, name string, state LogState) (*Log, error) {
	tailLength := state.Length % logBlockPayloadSize
	if uint64(len(state.Tail)) != tailLength || state.Length>>62 != 0 || state.Start > state.Length {
		return nil, newCorruptError("state of log %s has length %d and a tail of %d bytes", name, state.Length, len(state.Tail))
	}
	fileLength := state.Length - tailLength
	l := newLog(fs, s, name, state.Start, fileLength)
	if state.Length == 0 || (state.Start > 0 && state.Start == fileLength) {
		s.Schedule(LaneHistory, func() (err error) {
			l.file, err = fs.Create(name)
			l.laneFile = l.file
			l.hasFile.Store(err == nil)
			return err
		}, nil)
		l.Append(state.Tail)
		return l, nil
	}
	expectedSize := int64(fileLength / logBlockPayloadSize * blockSize)
	file, size, err := openRequired(fs, name, expectedSize)
	if err != nil {
		return nil, limitDamage(err, getLogFileSize(state.Start))
	}
	if size > expectedSize {
		if err := file.Truncate(expectedSize); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	l.file, l.laneFile, l.laneSize, l.isDirectorySynced = file, file, expectedSize, true
	l.hasFile.Store(true)
	l.Append(state.Tail)
	return l, nil
}

func newLog(fs FS, s Scheduler, name string, start, fileLength uint64) *Log {
	return &Log{
		fs: fs, scheduler: s, name: name, seed: getNameSeed(name), start: start, active: extent{start: fileLength},
		scheduledLength: fileLength, writtenLength: fileLength, syncedLength: fileLength, prefix: prefixState{initialSize: getLogFileSize(start)},
	}
}

// Append copies data to the end of the log.
func (l *Log) Append(data []byte) {
	for len(data) > cap(l.active.data)-len(l.active.data) {
		count := cap(l.active.data) - len(l.active.data)
		l.active.data = append(l.active.data, data[:count]...)
		data = data[count:]
		l.growActiveChunk()
	}
	l.active.data = append(l.active.data, data...)
}

// TryExtend appends size bytes, which the caller must fill before its next call. It returns nil, and appends nothing, if they
// would not be contiguous in memory.
func (l *Log) TryExtend(size int) []byte {
	start := len(l.active.data)
	if size > cap(l.active.data)-start {
		return nil
	}
	l.active.data = l.active.data[:start+size]
	return l.active.data[start:]
}

// growActiveChunk makes room in a full active chunk: it doubles a small chunk, and seals one of the largest size.
func (l *Log) growActiveChunk() {
	if size := len(l.active.data); size < maxChunkSize {
		l.active.data = append(make([]byte, 0, min(max(2*size, logBlockPayloadSize/8), maxChunkSize)), l.active.data...)
		return
	}
	l.writeFullBlocks()
	l.sealed = append(l.sealed, l.active)
	l.active = extent{l.active.getEnd(), make([]byte, 0, maxChunkSize)}
}

// writeFullBlocks schedules the write of the active chunk's full blocks that are not scheduled yet.
func (l *Log) writeFullBlocks() {
	start, end := l.scheduledLength, l.getFullBlocksLength()
	if start == end {
		return
	}
	l.scheduledLength = end
	data := l.active.getRange(start, end)
	var truncation *DamageError
	l.scheduler.Schedule(LaneHistory, func() (err error) {
		if truncation, err = l.findTruncation(); err != nil {
			return err
		}
		return l.writeBlocks(start/logBlockPayloadSize, data)
	}, func() {
		if l.writtenLength = end; truncation != nil {
			l.truncations = append(l.truncations, truncation)
		}
		for len(l.sealed) > 0 && l.sealed[0].getEnd() <= end && l.sealed[0].getEnd()+recentLogBytes <= l.GetLength() {
			l.sealed[0] = extent{}
			l.sealed = l.sealed[1:]
		}
	})
}

func (l *Log) writeBlocks(firstBlock uint64, data []byte) error {
	size := len(data) / logBlockPayloadSize * blockSize
	l.blocks = slices.Grow(l.blocks[:0], size)[:size]
	for index := range size / blockSize {
		block := l.blocks[index*blockSize:][:blockSize]
		copy(block[:logBlockPayloadSize], data[index*logBlockPayloadSize:])
		putTrailer(block, l.seed+uint32(firstBlock)+uint32(index))
	}
	_, err := l.laneFile.WriteAt(l.blocks, int64(firstBlock)*blockSize)
	l.laneSize = int64(firstBlock)*blockSize + int64(size)
	return err
}

// GetLength returns the number of bytes appended, written or not.
func (l *Log) GetLength() uint64 {
	return l.active.getEnd()
}

// CountUnwrittenBytes returns the number of bytes that wait for the disk, for backpressure. It excludes the chunk that is
// still being filled, so it reaches 0 without further calls.
func (l *Log) CountUnwrittenBytes() int {
	return int(l.scheduledLength - l.writtenLength)
}

// GetName returns the name of the log's file.
func (l *Log) GetName() string { return l.name }

// GetState returns the current state, which is durable once any later Sync has finished.
func (l *Log) GetState() LogState {
	return LogState{Start: l.start, Length: l.GetLength(), Tail: l.active.getRange(l.getFullBlocksLength(), l.GetLength())}
}

// NeedsSync reports whether Sync would cause I/O.
func (l *Log) NeedsSync() bool {
	return l.syncedLength < l.getFullBlocksLength() || !l.isDirectorySynced
}

func (l *Log) getFullBlocksLength() uint64 { return l.GetLength() - l.GetLength()%logBlockPayloadSize }

// Sync calls done with the log's state as of this call, once that state and the directory entry are durable. done
// never runs before Sync returns. If no block was filled since the last call, there is no I/O.
func (l *Log) Sync(done func(LogState)) {
	l.writeFullBlocks()
	state := l.GetState()
	needsFileSync, needsDirectorySync := l.syncedLength < l.scheduledLength, !l.isDirectorySynced
	l.syncedLength, l.isDirectorySynced = l.scheduledLength, true
	l.scheduler.Schedule(LaneHistory, func() error {
		if needsFileSync {
			if err := l.laneFile.Sync(); err != nil {
				return err
			}
		}
		if needsDirectorySync {
			return l.fs.SyncDirectory()
		}
		return nil
	}, func() { done(state) })
}

// Close closes the file after the scheduled work. It does not sync. Only Close and Remove may be called afterwards.
func (l *Log) Close() {
	if !l.isClosed {
		l.isClosed = true
		l.scheduler.Schedule(LaneHistory, func() error { return errors.Join(l.laneFile.Close(), l.fileCopy.close()) }, nil)
	}
}

// Remove closes the log and deletes its file after the scheduled work.
func (l *Log) Remove() {
	l.Close()
	l.scheduler.Schedule(LaneHistory, func() error { return removeIfPresent(l.fs, l.name) }, nil)
}

// Read returns length bytes from offset. The result must not be modified, and stays valid.
func (l *Log) Read(offset uint64, length int) ([]byte, error) {
	if length < 0 || offset > l.GetLength() || uint64(length) > l.GetLength()-offset {
		return nil, fmt.Errorf("read of %d bytes at offset %d is outside log %s of %d bytes", length, offset, l.name, l.GetLength())
	}
	end := offset + uint64(length)
	if offset >= l.active.start {
		return l.active.getRange(offset, end), nil
	}
	part, err := l.readPart(offset, end)
	if err != nil || len(part) == length {
		return part, err
	}
	result := append(make([]byte, 0, length), part...)
	for len(result) < length {
		if part, err = l.readPart(offset+uint64(len(result)), end); err != nil {
			return nil, err
		}
		result = append(result, part...)
	}
	return result, nil
}

// readPart returns the longest prefix of the range that is contiguous in memory, reading the file if necessary.
func (l *Log) readPart(start, end uint64) ([]byte, error) {
	memoryStart := l.active.start - uint64(len(l.sealed))*maxChunkSize
	switch {
	case start >= l.active.start:
		return l.active.getRange(start, end), nil
	case start >= memoryStart:
		chunk := &l.sealed[(start-memoryStart)/maxChunkSize]
		return chunk.getRange(start, min(end, chunk.getEnd())), nil
	default:
		return l.readFromFile(start, min(end, memoryStart))
	}
}
