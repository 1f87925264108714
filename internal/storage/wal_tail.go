package storage

import (
	"bytes"
	"errors"
	"slices"
)

// A frame overwrites only filler, and a power loss leaves each sector either old or new. So a torn frame, which was never acknowledged,
// has a sector of filler in its first incomplete block. Without one, the frame may have been durable and then damaged, and the tail of the
// log is uncertain.

const (
	sectorSize = 512
	// uncertainTailName is an empty file that outlasts the erasure of such a frame.
	uncertainTailName = walPrefix + "uncertain-tail"
)

// fillerSector has zeros in the positions of a block's header and trailer, so every release reads a block of filler as unwritten.
var fillerSector = slices.Concat(
	make([]byte, frameHeaderSize), bytes.Repeat([]byte{0xF7}, sectorSize-frameHeaderSize-trailerSize), make([]byte, trailerSize))

func countFillerSectors(content []byte) (count int) {
	for sector := range slices.Chunk(content, sectorSize) {
		if bytes.Equal(sector, fillerSector) {
			count++
		}
	}
	return count
}

func isFiller(content []byte) bool { return countFillerSectors(content)*sectorSize == len(content) }

// writeFiller durably overwrites the blocks of file from offset start to offset end.
func writeFiller(file File, start, end int64) error {
	filler := allocateAligned(int(min(end-start, preparationWriteSize)))
	for sector := range slices.Chunk(filler, sectorSize) {
		copy(sector, fillerSector)
	}
	for ; start < end; start += preparationWriteSize {
		if _, err := file.WriteAt(filler[:min(end-start, preparationWriteSize)], start); err != nil {
			return err
		}
	}
	return file.Sync()
}

// mayHoldDurableFrame reports whether the blocks from s.writeOffset on may be a completely written frame of the given sequence.
func (s *segment) mayHoldDurableFrame(content []byte, sequence uint64) bool {
	for offset := s.writeOffset; offset+blockSize <= int64(len(content)); offset += blockSize {
		block := content[offset:][:blockSize]
		if verifyTrailer(block, s.seed+uint32(offset/blockSize)) != nil {
			return countFillerSectors(block) == 0
		}
		if header, _ := decodeFrameHeader(block); header.sequence != sequence {
			return false
		}
	}
	return true // The file is truncated, since a block of filler follows every frame.
}

// recordUncertainTail sets w.isTailUncertain, and makes that durable before recovery erases the evidence.
func (w *WAL) recordUncertainTail(contents [][]byte, expectsFiller bool) error {
	names, err := w.fs.List()
	if err != nil {
		return err
	}
	w.isTailUncertain = slices.Contains(names, uncertainTailName)
	// The log of an earlier release has no filler, and its unwritten blocks look damaged.
	if expectsFiller || slices.ContainsFunc(contents, func(content []byte) bool { return bytes.Contains(content, fillerSector) }) {
		for index, s := range w.live {
			// The next frame follows the last one, or begins an erased segment.
			if s.lastSequence == w.sequence || s.lastSequence == 0 {
				w.isTailUncertain = w.isTailUncertain || s.mayHoldDurableFrame(contents[index], w.sequence+1)
			}
		}
	}
	return w.storeUncertainTail()
}

func (w *WAL) storeUncertainTail() error {
	if !w.isTailUncertain {
		return nil
	}
	file, err := openOrCreate(w.fs, uncertainTailName)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), w.fs.SyncDirectory())
}

// IsTailUncertain reports whether a recovery since the last ClearUncertainTail has dropped records that may have been acknowledged.
func (w *WAL) IsTailUncertain() bool { return w.isTailUncertain }

// ClearUncertainTail ends IsTailUncertain. A later recovery agrees only if the records appended so far are durable.
func (w *WAL) ClearUncertainTail() {
	w.isTailUncertain = false
	w.AfterSync(func() {
		w.scheduler.Schedule(LaneWAL, func() error { return errors.Join(removeIfPresent(w.fs, uncertainTailName), w.fs.SyncDirectory()) }, nil)
	})
}
