package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/replica"
)

// quarantinePrefix starts the name of each subdirectory with the files of an unusable disk.
const quarantinePrefix = "quarantine-"

// incompleteQuarantineName is the subdirectory that files are moved into. It gets its final name once it holds all
// of them, so a crash in between cannot leave a subset of the files looking like a whole disk.
const incompleteQuarantineName = quarantinePrefix + "incomplete"

// dataDirectory is a node's data directory, locked against other processes.
type dataDirectory struct {
	path   string
	handle *os.File
}

// lockDataDirectory creates the directory if necessary. The lock lasts until unlock or the end of the process.
func lockDataDirectory(path string) (*dataDirectory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	// The parent may be unreadable, in which case this process did not create the directory.
	if err := config.SyncDirectory(filepath.Join(path, "..")); err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("sync the parent of the data directory: %w", err)
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open the data directory: %w", err)
	}
	err = syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("it is in use by another process")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock the data directory %s: %w", path, err), handle.Close())
	}
	return &dataDirectory{path: path, handle: handle}, nil
}

// renewLock creates and locks the directory again if it has been deleted or replaced.
func (d *dataDirectory) renewLock() error {
	locked, err := d.handle.Stat()
	if err != nil {
		return err
	}
	if current, err := os.Stat(d.path); err == nil && os.SameFile(locked, current) {
		return nil
	}
	renewed, err := lockDataDirectory(d.path)
	if err == nil {
		d.unlock()
		d.handle = renewed.handle
	}
	return err
}

func (d *dataDirectory) unlock() { _ = d.handle.Close() }

// quarantineFiles moves every file but the record of an exposure into a new subdirectory and returns its path. It deletes nothing.
func (d *dataDirectory) quarantineFiles() (string, error) {
	incompletePath := filepath.Join(d.path, incompleteQuarantineName)
	if err := os.MkdirAll(incompletePath, 0o700); err != nil {
		return "", err
	}
	if err := d.handle.Sync(); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return "", err
	}
	for _, entry := range entries {
		if !entry.IsDir() && !replica.IsExposureFile(entry.Name()) {
			if err := os.Rename(filepath.Join(d.path, entry.Name()), filepath.Join(incompletePath, entry.Name())); err != nil {
				return "", err
			}
		}
	}
	if err := errors.Join(config.SyncDirectory(incompletePath), d.handle.Sync()); err != nil {
		return "", err
	}
	finalPath := filepath.Join(d.path, quarantinePrefix+time.Now().UTC().Format("20060102T150405.000000Z"))
	if err := os.Rename(incompletePath, finalPath); err != nil {
		return "", err
	}
	return finalPath, d.handle.Sync()
}

// resumeQuarantine completes an interrupted quarantine, if there is one.
func (d *dataDirectory) resumeQuarantine() error {
	_, err := os.Stat(filepath.Join(d.path, incompleteQuarantineName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		_, err = d.quarantineFiles()
	}
	return err
}

func (d *dataDirectory) hasQuarantine() bool {
	entries, _ := os.ReadDir(d.path) // An unreadable directory has none to move.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return entry.IsDir() && strings.HasPrefix(entry.Name(), quarantinePrefix)
	})
}
