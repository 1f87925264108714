package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"woodhaven.example/escrowdb/internal/storage"
)

// ErrCopyFailed is an error of UseStoppedDisk that no unreadable block causes.
var ErrCopyFailed = errors.New("cannot copy the read-only disk")

// UseStoppedDisk calls use with an existing data directory, and keeps its node from running meanwhile. If the file system is read-only, use
// gets a temporary copy in scratchDirectory, since a salvage may rebuild derived files.
func UseStoppedDisk(dataDirectory, scratchDirectory string, use func(disk storage.FS) error) (err error) {
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, os.DirEntry.IsDir)
	if len(entries) == 0 || !isReadOnly(filepath.Join(dataDirectory, entries[0].Name())) {
		return useDisk(dataDirectory, use)
	}
	if err := os.MkdirAll(scratchDirectory, 0o700); err != nil {
		return fmt.Errorf("%w %s: %w", ErrCopyFailed, dataDirectory, err)
	}
	copyDirectory, err := os.MkdirTemp(scratchDirectory, ".read-only-disk-")
	if err != nil {
		return fmt.Errorf("%w %s: %w", ErrCopyFailed, dataDirectory, err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(copyDirectory)) }()
	for _, entry := range entries {
		if err := copyReadableBlocks(filepath.Join(dataDirectory, entry.Name()), filepath.Join(copyDirectory, entry.Name())); err != nil {
			return fmt.Errorf("%w %s: %w", ErrCopyFailed, dataDirectory, err)
		}
	}
	return useDisk(copyDirectory, use)
}

func isReadOnly(path string) bool {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err == nil {
		_ = file.Close()
	}
	return errors.Is(err, syscall.EROFS)
}

// copyReadableBlocks leaves a hole for each block that is empty or unreadable. Such a block has no valid checksum.
func copyReadableBlocks(sourcePath, targetPath string) (err error) {
	source, err := os.Open(sourcePath)
	if errors.Is(err, syscall.EIO) {
		return nil // The salvage reports the missing file.
	} else if err != nil {
		return err
	}
	defer source.Close()
	size, err := source.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Truncate(size), target.Close()) }()
	var block [4096]byte
	for offset := int64(0); offset < size; offset += int64(len(block)) {
		clear(block[:])
		if _, err := source.ReadAt(block[:], offset); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EIO) {
			return err
		}
		if block == [len(block)]byte{} {
			continue
		}
		if _, err := target.WriteAt(block[:], offset); err != nil {
			return err
		}
	}
	return nil
}

// ListQuarantinedDisks returns the names of the subdirectories of dataDirectory that hold the files of an unusable disk.
func ListQuarantinedDisks(dataDirectory string) (names []string, _ error) {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), quarantinePrefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// useDisk calls use with a locked data directory, which it creates if necessary.
func useDisk(dataDirectory string, use func(disk storage.FS) error) error {
	directory, err := lockDataDirectory(dataDirectory)
	if err != nil {
		return err
	}
	defer directory.unlock()
	fs, err := storage.NewOSFS(dataDirectory)
	if err != nil {
		return err
	}
	if err := errors.Join(use(fs), fs.Close()); err != nil {
		return fmt.Errorf("%s: %w", dataDirectory, err)
	}
	return nil
}
