package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
)

// WriteFile atomically and durably replaces name with data, a format version and a checksum. It blocks.
func WriteFile(fs FS, name string, data []byte) error {
	return writeAtomically(fs, name, addTrailer(data))
}

const temporarySuffix = ".tmp"

func writeAtomically(fs FS, name string, content []byte) error {
	temporaryName := name + temporarySuffix
	file, err := fs.Create(temporaryName)
	if err != nil {
		return err
	}
	if err := errors.Join(writeDurably(file, content, 0), file.Close()); err != nil {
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
	content, err := ReadContent(fs, name)
	if err != nil {
		return nil, err
	}
	return removeTrailer(content, "file "+name)
}

// ReadContent returns all bytes of a file, unverified.
func ReadContent(fs FS, name string) ([]byte, error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	content, err := readAll(file, name)
	return content, errors.Join(err, file.Close())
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

// readIntactBlocks is readFull, but leaves zeros for each block that the device cannot read, and returns the offsets of those.
func readIntactBlocks(file File, name string, buffer []byte, offset int64) (unreadableOffsets []int64, err error) {
	if err := readFull(file, name, buffer, offset); !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	for block := range slices.Chunk(buffer, blockSize) {
		if err := readFull(file, name, block, offset); errors.Is(err, syscall.EIO) {
			clear(block)
			unreadableOffsets = append(unreadableOffsets, offset)
		} else if err != nil {
			return nil, err
		}
		offset += blockSize
	}
	return unreadableOffsets, nil
}

// openRequired opens a file that durable state refers to, and returns its size. A missing file, or one below
// minimumSize, is corrupt.
func openRequired(fs FS, name string, minimumSize int64) (File, int64, error) {
	file, err := fs.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil, 0, &DamageError{name, 0, minimumSize, errors.New("it is missing")}
	}
	if err != nil {
		return nil, 0, err
	}
	size, err := file.Size()
	if err == nil && size < minimumSize {
		err = newTruncationError(name, size, minimumSize)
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
