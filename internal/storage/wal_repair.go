package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// No other node has a copy of a WAL, so it is repaired locally. While it is open, everything in it is also in memory,
// and new base records supersede damaged frames. Recovery corrects one flipped bit per block.

// frameHashKey is the key of the last record of a frame, which callers of Append must not use. The record is a hash of
// the frame. It confirms a correction: the checksum alone takes one torn block in 131,072 for a flipped bit.
const frameHashKey = 1<<32 - 16

var frameHashRecordSize = len(appendFrameHash(nil, frameHeader{}, nil))

func appendFrameHash(buffer []byte, header frameHeader, records []byte) []byte {
	var fields [24]byte
	binary.LittleEndian.PutUint64(fields[0:], header.sequence)
	binary.LittleEndian.PutUint64(fields[8:], header.firstSequence)
	binary.LittleEndian.PutUint64(fields[16:], xxhash.Sum64(records))
	return appendRecord(buffer, frameHashKey, false, binary.LittleEndian.AppendUint64(fields[:0], xxhash.Sum64(fields[:])))
}

func (f frame) hasValidHash() bool {
	payload := f.copyPayload()
	end := len(payload) - frameHashRecordSize
	return end >= 0 && bytes.Equal(payload[end:], appendFrameHash(nil, f.frameHeader, payload[:end]))
}

// findFlippedBit returns the index of the bit whose inversion makes the checksum of unit match. CRC32C has a Hamming
// distance of at least 4, so that bit is unique, and two flipped bits are never taken for one.
func findFlippedBit(unit []byte, seed uint32) (index int, found bool) {
	end := len(unit) - 4
	if end < 0 {
		return 0, false
	}
	syndrome := crc32.Update(seed, castagnoliTable, unit[:end]) ^ binary.LittleEndian.Uint32(unit[end:])
	if bits.OnesCount32(syndrome) == 1 {
		return 8*end + bits.TrailingZeros32(syndrome), true
	}
	// A bit's effect on the checksum is that of the next bit, advanced by one step of the CRC register.
	for index, effect := 8*end-1, uint32(1); index >= 0 && syndrome != 0; index-- {
		if effect = effect>>1 ^ effect&1*crc32.Castagnoli; effect == syndrome {
			return index, true
		}
	}
	return 0, false
}

func flipBit(data []byte, index int) { data[index/8] ^= 1 << (index % 8) }

// correctFrames corrects, in the content of a segment, the flipped bits that a frame's hash confirms. It returns their
// indexes.
func correctFrames(content []byte, seed uint32) (corrected []int) {
	for start := 0; start+blockSize <= len(content); start += blockSize {
		block := content[start:][:blockSize]
		if isUnwritten := binary.LittleEndian.Uint64(block[blockSize-trailerSize:]) == 0; isUnwritten {
			continue
		}
		if index, found := findFlippedBit(block, seed+uint32(start/blockSize)); found {
			flipBit(block, index)
			corrected = append(corrected, 8*start+index)
		}
	}
	if len(corrected) == 0 {
		return nil
	}
	frames, _, _ := scanFrames(content, seed) // An error yields no frames, and the caller's scan reports it.
	return slices.DeleteFunc(corrected, func(index int) bool {
		isConfirmed := slices.ContainsFunc(frames, func(f frame) bool {
			return int(f.endOffset)-len(f.blocks) <= index/8 && index/8 < int(f.endOffset) && f.hasValidHash()
		})
		if !isConfirmed {
			flipBit(content, index)
		}
		return !isConfirmed
	})
}

// storeCorrections writes the blocks of content that correctFrames has changed.
func (s *segment) storeCorrections(content []byte) error {
	for _, index := range s.correctedBits {
		block, start := allocateAligned(blockSize), index/8/blockSize*blockSize
		copy(block, content[start:])
		if err := writeDurably(s.file, block, int64(start)); err != nil {
			return err
		}
	}
	return nil
}

// readCorrectedManifest is ReadFile for the manifest, but tolerates one flipped bit. The file is small and never torn, so
// its checksum suffices. The scrub then finds and rewrites it.
func readCorrectedManifest(fs FS) ([]byte, error) {
	content, err := ReadContent(fs, walManifestName)
	if err != nil {
		return nil, err
	}
	if index, found := findFlippedBit(content, 0); found {
		flipBit(content, index)
	}
	return removeTrailer(content, "file "+walManifestName)
}

// CountCorrectedBits returns the number of flipped bits that OpenWAL has corrected in the segments.
func (w *WAL) CountCorrectedBits() int { return w.correctedBitCount }

// SupersedeFile makes recovery independent of the damaged file name, and then calls superseded. It returns false if that is no
// file of the WAL. A damaged segment gets a successor, and is removed once the caller has acted on GetStaleKeys. It is
// never recreated, since recovery would take an empty newest segment for a shorter log.
func (w *WAL) SupersedeFile(name string, superseded func()) bool {
	done := func() {
		w.damagedFileCount--
		superseded()
	}
	hasName := func(s *segment) bool { return s.getName() == name }
	switch liveIndex, spareIndex := slices.IndexFunc(w.live, hasName), slices.IndexFunc(w.spares, hasName); {
	case name == walManifestName:
		manifest := encodeManifest(w.manifest)
		w.scheduler.Schedule(LaneBulk, func() error { return WriteFile(w.fs, walManifestName, manifest) }, done)
	case liveIndex >= 0 && w.live[liveIndex].isDamaged():
		return true
	case liveIndex >= 0:
		w.live[liveIndex].onSuperseded = done
	case spareIndex >= 0:
		w.spares[spareIndex].onSuperseded = done
		w.removeSegment(w.spares[spareIndex])
		w.spares = slices.Delete(w.spares, spareIndex, spareIndex+1)
	default:
		return false
	}
	w.damagedFileCount++
	w.prepareSpare()
	return true
}

// CountDamagedFiles returns the number of files that are not superseded yet. Until then, a restart may lose the WAL.
func (w *WAL) CountDamagedFiles() int { return w.damagedFileCount }

// listDamagedKeys returns, sorted, the keys whose recovery needs a damaged segment, once an intact one can take their records.
func (w *WAL) listDamagedKeys() (keys []uint32) {
	var damagedSequence uint64
	for _, s := range w.live {
		if s.isDamaged() {
			damagedSequence = s.lastSequence
		}
	}
	if damagedSequence == 0 || w.live[len(w.live)-1].isDamaged() && len(w.spares) == 0 {
		return nil
	}
	for key, base := range w.bases {
		if base.sequence <= damagedSequence {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}
