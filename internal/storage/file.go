package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// WriteFile atomically and durably replaces name with data, a format version and a checksum. It blocks.
func WriteFile(fs FS, name string, data []byte) error {
	temporaryName := name + ".tmp"
	file, err := fs.Create(temporaryName)
	if err != nil {
		return err
	}
	if err := errors.Join(writeDurably(file, addTrailer(data), 0), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryName, name); err != nil {
		return err
	}
	return fs.SyncDirectory()
}

// ReadFile returns the data that WriteFile stored. The error wraps os.ErrNotExist if name is missing, and ErrCorrupt if
// verification fails.
func ReadFile(fs FS, name string) ([]byte, error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	content, err := readAll(file, name)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return removeTrailer(content, "file "+name)
}

func writeDurably(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

func readAll(file File, name string) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	return content, readFull(file, name, content, 0)
}

// readFull fills buffer from offset. A file that ends earlier is corrupt.
func readFull(file File, name string, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return newCorruptError("file %s ends before offset %d", name, offset+int64(len(buffer)))
	default:
		return fmt.Errorf("read %s at offset %d: %w", name, offset, err)
	}
}

// readBlocks fills buffer with consecutive blocks of size bytes each, starting at firstBlock, and verifies them.
func readBlocks(file File, name string, seed uint32, buffer []byte, firstBlock uint64, size int) error {
	if err := readFull(file, name, buffer, int64(firstBlock)*int64(size)); err != nil {
		return err
	}
	for block := firstBlock; len(buffer) > 0; block, buffer = block+1, buffer[size:] {
		if err := verifyTrailer(buffer[:size], seed+uint32(block)); err != nil {
			return fmt.Errorf("block %d of %s: %w", block, name, err)
		}
	}
	return nil
}

// openRequired opens a file that durable state refers to, and returns its size. A missing file, or one below
// minimumSize, is corrupt.
func openRequired(fs FS, name string, minimumSize int64) (File, int64, error) {
	file, err := fs.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil, 0, newCorruptError("file %s is missing", name)
	}
	if err != nil {
		return nil, 0, err
	}
	size, err := file.Size()
	if err == nil && size < minimumSize {
		err = newCorruptError("file %s has %d bytes, expected at least %d", name, size, minimumSize)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, size, nil
}

func removeIfPresent(fs FS, name string) error {
	if err := fs.Remove(name); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// removeUnlisted removes the files whose names start with prefix and are not in listed.
func removeUnlisted(fs FS, prefix string, listed map[string]bool) error {
	names, err := fs.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && !listed[name] {
			if err := removeIfPresent(fs, name); err != nil {
				return err
			}
		}
	}
	return nil
}
