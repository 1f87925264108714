package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// A frame overwrites only filler and the tagged sectors of older frames, and a power loss leaves each sector either old or new. So a torn
// frame, which was never acknowledged, has such a sector in its first incomplete block. Without one, the frame may have been durable and
// then damaged, and the tail of the log is uncertain.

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

// hasOlderSector reports whether the block with the checksum seed has an intact tagged sector of a frame before sequence.
func hasOlderSector(block []byte, seed uint32, sequence uint64) bool {
	for sector, part := range taggedLayout.ranges {
		// The checksum of a sector of zeros matches for one seed.
		tag := binary.LittleEndian.Uint64(block[part.end:])
		if tag != 0 && uint32(tag>>32) == computeSectorChecksum(block, sector, seed) && int32(uint32(tag)-uint32(sequence)) < 0 {
			return true
		}
	}
	return false
}

// findNextFrameOffset returns where the frame after the frame lastSequence would be in s. It follows that one, or begins a segment that
// has no frame from firstSequence on.
func (s *segment) findNextFrameOffset(lastSequence, firstSequence uint64) (offset int64, found bool) {
	if s.lastSequence == lastSequence {
		return s.writeOffset, true
	}
	return 0, s.lastSequence < firstSequence
}

// mayHoldDurableFrame reports whether the blocks from offset on may be a completely written frame of the given sequence.
func (s *segment) mayHoldDurableFrame(content []byte, offset int64, sequence uint64) bool {
	for ; offset+blockSize <= int64(len(content)); offset += blockSize {
		block, seed := content[offset:][:blockSize], s.seed+uint32(offset/blockSize)
		if verifyTrailer(block, seed) != nil {
			return countFillerSectors(block) == 0 && !hasOlderSector(block, seed, sequence)
		}
		if header, _ := decodeFrameHeader(block); header.sequence != sequence {
			return false
		}
	}
	return true // The file is truncated, since a block of filler follows every frame.
}

// recordUncertainTail sets w.isTailUncertain, and makes that durable before recovery erases the evidence.
func (w *WAL) recordUncertainTail(contents [][]byte, firstSequence uint64, expectsFiller bool) error {
	names, err := w.fs.List()
	if err != nil {
		return err
	}
	w.isTailUncertain = slices.Contains(names, uncertainTailName)
	// The log of an earlier release has no filler, and its unwritten blocks look damaged.
	if expectsFiller || slices.ContainsFunc(contents, func(content []byte) bool { return bytes.Contains(content, fillerSector) }) {
		for index, s := range w.live {
			if offset, found := s.findNextFrameOffset(w.sequence, firstSequence); found {
				w.isTailUncertain = w.isTailUncertain || s.mayHoldDurableFrame(contents[index], offset, w.sequence+1)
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
