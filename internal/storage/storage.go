// Package storage holds a node's on-disk structures: the write-ahead log, append-only logs and the idempotency index.
//
// The package is deterministic: it depends on no goroutine, clock or map order. Every method is called from the node's
// event loop. Reads are synchronous and blocking writes go through a Scheduler, so the simulator runs the same code
// on an in-memory FS.
package storage

import (
	"errors"
	"fmt"
	"io"
)

// ErrCorrupt is wrapped by every error that reports damaged or missing data.
var ErrCorrupt = errors.New("corrupt data")

// Lane is a FIFO queue of blocking work.
type Lane int

const (
	// LaneWAL runs write-ahead log commits and nothing else.
	LaneWAL Lane = iota
	// LaneHistory runs all file operations of Logs.
	LaneHistory
	// LaneBulk runs index flushes and merges, WAL segment preparation, and the removal of runs and segments.
	LaneBulk
	// LaneCount is the number of lanes.
	LaneCount
)

// Scheduler runs blocking work off the event loop.
type Scheduler interface {
	// Schedule queues work and returns without running it. Work runs in FIFO order per lane, and lanes run
	// concurrently. done, which may be nil, then runs on the event loop, in FIFO order per lane. An error from work
	// stops the node: neither done nor later work of the lane runs.
	Schedule(lane Lane, work func() error, done func())
}

// FS is one flat directory. Create, Rename and Remove are durable only after SyncDirectory.
// Errors for a missing name wrap os.ErrNotExist.
type FS interface {
	// Create opens name for reading and writing, creating or truncating it.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenDirect is Open without the page cache, where the file system supports that. Offsets, lengths and buffer
	// addresses must be multiples of 4 KiB.
	OpenDirect(name string) (File, error)
	// Rename atomically replaces newName with oldName.
	Rename(oldName, newName string) error
	// Remove deletes name. Open handles stay usable.
	Remove(name string) error
	// Stat describes the file that has the name now.
	Stat(name string) (FileInfo, error)
	// List returns all file names, sorted.
	List() ([]string, error)
	// SyncDirectory makes all earlier changes of names durable.
	SyncDirectory() error
}

// FileID is comparable, and identifies an inode for as long as it is open.
type FileID any

// FileInfo is the result of FS.Stat.
type FileInfo struct {
	ID   FileID
	Size int64
}

// File is an open file. Writes and truncations are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Truncate(size int64) error
	// PunchHole frees a range, which then reads as zeros. The error may wrap errors.ErrUnsupported.
	PunchHole(offset, length int64) error
	Size() (int64, error)
	// GetID does no I/O.
	GetID() FileID
}

// prefixMapper is a File that can serve reads of its first length bytes, which must exist, from a memory mapping.
type prefixMapper interface {
	mapPrefix(length int64) error
	// gatherUnits fills buffer with the units of unitSize bytes that have the given numbers in the mapping, and reports whether it could.
	gatherUnits(buffer []byte, unitSize int, unitNumbers []uint64) bool
}

// prefixEvicter is a File that can drop its first length bytes from the page cache.
type prefixEvicter interface {
	EvictPrefix(length int64)
}

// deletionReporter is a File that knows whether it has no name left, in any directory.
type deletionReporter interface {
	isDeleted() bool
}

func isDeleted(file File) bool {
	reporter, ok := file.(deletionReporter)
	return ok && reporter.isDeleted()
}

func newCorruptError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}
