package storage

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// Recovery reads an unreadable block as zeros, so it fails only if it needs that block, or if the block could hold a newer frame.

// readAroundErrors returns the whole blocks of the segment's size bytes. It bypasses the page cache, in which one error fails its neighbors too.
func (s *segment) readAroundErrors(fs FS, size int) ([]byte, error) {
	file, err := fs.OpenDirect(s.getName())
	if err != nil {
		return nil, err
	}
	content := allocateAligned(size - size%blockSize)
	s.unreadableOffsets, err = readIntactBlocks(file, s.getName(), content, 0)
	return content, errors.Join(err, file.Close())
}

// checkUnreadableBlocks returns ErrCorrupt if the frame after the last complete one may have been durable, and so acknowledged.
// A readable block without its sequence rules that out.
func (w *WAL) checkUnreadableBlocks(contents [][]byte, firstSequence uint64) error {
	for index, s := range w.live {
		offset, found := s.findNextFrameOffset(w.sequence, firstSequence)
		for ; found && offset+blockSize <= int64(len(contents[index])); offset += blockSize {
			if slices.Contains(s.unreadableOffsets, offset) {
				return newCorruptError("file %s is unreadable at offset %d, where frame %d may be", s.getName(), offset, w.sequence+1)
			}
			if header, _ := decodeFrameHeader(contents[index][offset:]); header.sequence != w.sequence+1 {
				break
			}
		}
	}
	return nil
}

// confirmUnreadable returns nil if the blocks at offsets of the file name stay unreadable although the device completes a write. Otherwise
// the whole device may have failed for a while, and the error does not wrap ErrCorrupt, which would discard an intact disk.
func confirmUnreadable(fs FS, name string, offsets []int64) error {
	if len(offsets) == 0 {
		return nil
	}
	if err := probeDevice(fs); err != nil {
		return err
	}
	file, err := fs.OpenDirect(name)
	if err != nil {
		return err
	}
	block := allocateAligned(blockSize)
	isReadable := slices.ContainsFunc(offsets, func(offset int64) bool {
		_, err := file.ReadAt(block, offset)
		return !errors.Is(err, syscall.EIO)
	})
	if err := file.Close(); err != nil || !isReadable {
		return err
	}
	return fmt.Errorf("file %s was unreadable for a while: %w", name, syscall.EIO)
}

// probeDevice returns nil if the device completes a write.
func probeDevice(fs FS) error {
	const probeName = "probe"
	return errors.Join(WriteFile(fs, probeName, nil), removeIfPresent(fs, probeName))
}
