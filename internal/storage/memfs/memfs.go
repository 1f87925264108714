// Package memfs is an in-memory storage.FS with crash and error injection, for the simulator and for tests. Nothing in
// it is safe for concurrent use.
package memfs

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"

	"woodhaven.example/escrowdb/internal/storage"
)

// ErrInjected is the error of the operations that FailAfter selects.
var ErrInjected = errors.New("injected I/O error")

// FS is an in-memory storage.FS.
type FS struct {
	// DropsUnsyncedWrites makes an injected error of a sync drop the file's unsynced writes. Later syncs succeed without them, and reads
	// return them until the next Crash.
	DropsUnsyncedWrites bool

	entries        map[string]*inode
	durableEntries map[string]*inode
	unsynced       []directoryChange
	crashCount     int // handles from before the last crash are invalid
	isFull         bool
	remainingCount int // modifying operations until injected errors start; negative for never
}

// directoryChange atomically removes oldName, unless empty, and binds newName, unless empty, to node.
type directoryChange struct {
	oldName, newName string
	node             *inode
}

func (c directoryChange) applyTo(entries map[string]*inode) {
	delete(entries, c.oldName)
	if c.newName != "" {
		entries[c.newName] = c.node
	}
}

// New returns an empty FS.
func New() *FS {
	return &FS{entries: map[string]*inode{}, durableEntries: map[string]*inode{}, remainingCount: -1}
}

// Create implements storage.FS.
func (fs *FS) Create(name string) (storage.File, error) {
	node, exists := fs.entries[name]
	if err := fs.checkModification(!exists); err != nil {
		return nil, &os.PathError{Op: "create", Path: name, Err: err}
	}
	if exists {
		node.truncate(0)
	} else {
		fs.changeDirectory(directoryChange{newName: name, node: &inode{}})
	}
	return fs.Open(name)
}

// Open implements storage.FS.
func (fs *FS) Open(name string) (storage.File, error) {
	node, exists := fs.entries[name]
	if !exists {
		return nil, &os.PathError{Op: "open", Path: name, Err: os.ErrNotExist}
	}
	return &file{fs: fs, node: node, crashCount: fs.crashCount}, nil
}

// OpenDirect implements storage.FS.
func (fs *FS) OpenDirect(name string) (storage.File, error) {
	return fs.Open(name)
}

// Stat implements storage.FS.
func (fs *FS) Stat(name string) (storage.FileInfo, error) {
	node, exists := fs.entries[name]
	if !exists {
		return storage.FileInfo{}, &os.PathError{Op: "stat", Path: name, Err: os.ErrNotExist}
	}
	return storage.FileInfo{ID: node, Size: int64(len(node.data))}, nil
}

// Rename implements storage.FS.
func (fs *FS) Rename(oldName, newName string) error {
	return fs.unlinkName("rename", oldName, newName)
}

// Remove implements storage.FS.
func (fs *FS) Remove(name string) error {
	return fs.unlinkName("remove", name, "")
}

func (fs *FS) unlinkName(operation, oldName, newName string) error {
	node, exists := fs.entries[oldName]
	if !exists {
		return &os.PathError{Op: operation, Path: oldName, Err: os.ErrNotExist}
	}
	if err := fs.checkModification(false); err != nil {
		return &os.PathError{Op: operation, Path: oldName, Err: err}
	}
	fs.changeDirectory(directoryChange{oldName, newName, node})
	return nil
}

func (fs *FS) changeDirectory(change directoryChange) {
	change.applyTo(fs.entries)
	fs.unsynced = append(fs.unsynced, change)
}

// List implements storage.FS.
func (fs *FS) List() ([]string, error) {
	return fs.getNames(), nil
}

func (fs *FS) getNames() []string {
	return slices.Sorted(maps.Keys(fs.entries))
}

// SyncDirectory implements storage.FS.
func (fs *FS) SyncDirectory() error {
	if err := fs.checkModification(false); err != nil {
		return err
	}
	for _, change := range fs.unsynced {
		change.applyTo(fs.durableEntries)
	}
	fs.unsynced = nil
	return nil
}

// Crash simulates a power loss. Each unsynced create, rename, remove and truncation is kept or dropped, and each
// unsynced write is kept, dropped or torn at sector boundaries. Open handles become invalid, and FailAfter is reset.
func (fs *FS) Crash(random *rand.Rand) {
	for _, change := range fs.unsynced {
		if random.IntN(2) == 0 {
			change.applyTo(fs.durableEntries)
		}
	}
	fs.entries, fs.unsynced = maps.Clone(fs.durableEntries), nil
	for _, name := range fs.getNames() {
		fs.entries[name].crash(random)
	}
	fs.crashCount++
	fs.remainingCount = -1
}

// Clone returns an independent FS in which the current content of fs is durable.
func (fs *FS) Clone() *FS {
	clone := New()
	for name, node := range fs.entries {
		clone.entries[name] = &inode{data: slices.Clone(node.data)}
	}
	clone.durableEntries = maps.Clone(clone.entries)
	return clone
}

// CorruptByte changes a random byte of a random nonempty file, if there is one.
func (fs *FS) CorruptByte(random *rand.Rand) {
	names := slices.DeleteFunc(fs.getNames(), func(name string) bool { return len(fs.entries[name].data) == 0 })
	if len(names) > 0 {
		data := fs.entries[names[random.IntN(len(names))]].data
		data[random.IntN(len(data))] ^= byte(1 + random.IntN(255))
	}
}

// SetFull sets whether creating or growing a file fails with ENOSPC.
func (fs *FS) SetFull(isFull bool) {
	fs.isFull = isFull
}

// FailAfter lets operationCount more modifying operations (syncs included) succeed, and fails all later ones with
// ErrInjected. A negative count ends the failures. Followed by Crash, it cuts the power inside a piece of scheduled
// work, such as between a write and its sync.
func (fs *FS) FailAfter(operationCount int) {
	fs.remainingCount = operationCount
}

func (fs *FS) checkModification(needsSpace bool) error {
	if fs.remainingCount == 0 {
		return ErrInjected
	}
	if fs.remainingCount > 0 {
		fs.remainingCount--
	}
	if needsSpace && fs.isFull {
		return syscall.ENOSPC
	}
	return nil
}
