package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// No other node has a copy of a WAL, so it is repaired locally. While it is open, everything in it is also in memory,
// and new base records supersede damaged frames. Recovery corrects up to two flipped bits per block.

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

// hasValidHash takes the checksum seed of the frame's segment.
func (f frame) hasValidHash(seed uint32) bool {
	payload := f.copyPayload()
	end := len(payload) - frameHashRecordSize
	if end < 0 || !bytes.Equal(payload[end:], appendFrameHash(nil, f.frameHeader, payload[:end])) {
		return false
	}
	// The hash omits the tags, and the zeros that fill the last block.
	expected := make([]byte, len(f.blocks))
	f.getLayout().encodeFrame(expected, f.frameHeader, payload, seed+uint32((int(f.endOffset)-len(f.blocks))/blockSize))
	return bytes.Equal(f.blocks, expected)
}

// findFlippedBit returns the index of the bit whose inversion makes the checksum of unit match. CRC32C has a Hamming
// distance of at least 4, so that bit is unique, and two flipped bits are never taken for one.
func findFlippedBit(unit []byte, seed uint32) (index int, found bool) {
	end := len(unit) - 4
	if end < 0 {
		return 0, false
	}
	syndrome := computeSyndrome(unit, seed)
	if bits.OnesCount32(syndrome) == 1 {
		return 8*end + bits.TrailingZeros32(syndrome), true
	}
	for index, effect := 8*end-1, uint32(1); index >= 0 && syndrome != 0; index-- {
		if effect = advanceEffect(effect); effect == syndrome {
			return index, true
		}
	}
	return 0, false
}

func computeSyndrome(unit []byte, seed uint32) uint32 {
	end := len(unit) - 4
	return crc32.Update(seed, castagnoliTable, unit[:end]) ^ binary.LittleEndian.Uint32(unit[end:])
}

// advanceEffect returns a bit's effect on the checksum from that of the next bit, by one step of the CRC register.
func advanceEffect(effect uint32) uint32 { return effect>>1 ^ effect&1*crc32.Castagnoli }

func flipBit(data []byte, index int) { data[index/8] ^= 1 << (index % 8) }

// getBitEffects returns the effect of each bit of a block on its syndrome, and the bit's index for each effect.
var getBitEffects = sync.OnceValues(func() (effects []uint32, indexes map[uint32]int) {
	const checksumStart = 8 * (blockSize - 4)
	effects, indexes = make([]uint32, 8*blockSize), map[uint32]int{}
	for index, effect := checksumStart-1, uint32(1); index >= 0; index-- {
		effect = advanceEffect(effect)
		effects[index] = effect
	}
	for index := range effects {
		if index >= checksumStart {
			effects[index] = 1 << (index - checksumStart)
		}
		indexes[effects[index]] = index
	}
	return effects, indexes
})

// listCorrections returns each set of one or two bits whose inversion makes the checksum of block match. Several pairs may.
func listCorrections(block []byte, seed uint32) (corrections [][]int) {
	syndrome := computeSyndrome(block, seed)
	if syndrome == 0 {
		return nil
	}
	effects, indexes := getBitEffects()
	if index, found := indexes[syndrome]; found {
		return [][]int{{index}}
	}
	for first, effect := range effects {
		if second, found := indexes[syndrome^effect]; found && first < second {
			candidate := slices.Clone(block)
			flipBit(candidate, first)
			if flipBit(candidate, second); verifyTrailer(candidate, seed) == nil { // The format version rules some out.
				corrections = append(corrections, []int{first, second})
			}
		}
	}
	return corrections
}

// correctFrames corrects, in the content of a segment, the flipped bits that a frame's hash confirms. It returns their
// indexes. Each attempt tries the next candidate of every block that is still damaged.
func correctFrames(content []byte, seed uint32) (corrected []int) {
	var candidates [][]int
	for start := 0; start+blockSize <= len(content); start += blockSize {
		block := content[start:][:blockSize]
		if isUnwritten := binary.LittleEndian.Uint64(block[blockSize-trailerSize:]) == 0; isUnwritten {
			continue
		}
		for attempt, correction := range listCorrections(block, seed+uint32(start/blockSize)) {
			if attempt == len(candidates) {
				candidates = append(candidates, nil)
			}
			for _, index := range correction {
				candidates[attempt] = append(candidates[attempt], 8*start+index)
			}
		}
	}
	for _, indexes := range candidates {
		indexes = slices.DeleteFunc(indexes, func(index int) bool {
			return slices.ContainsFunc(corrected, func(other int) bool { return other/8/blockSize == index/8/blockSize })
		})
		corrected = append(corrected, flipConfirmedBits(content, seed, indexes)...)
	}
	return corrected
}

// flipConfirmedBits inverts those bits of content at indexes that a frame's hash confirms, and returns their indexes.
func flipConfirmedBits(content []byte, seed uint32, indexes []int) []int {
	for _, index := range indexes {
		flipBit(content, index)
	}
	frames, _, _ := scanFrames(content, seed) // An error yields no frames, and the caller's scan reports it.
	var rejected []int
	indexes = slices.DeleteFunc(indexes, func(index int) bool {
		isConfirmed := slices.ContainsFunc(frames, func(f frame) bool {
			return int(f.endOffset)-len(f.blocks) <= index/8 && index/8 < int(f.endOffset) && f.hasValidHash(seed)
		})
		if !isConfirmed {
			rejected = append(rejected, index)
		}
		return !isConfirmed
	})
	for _, index := range rejected {
		flipBit(content, index)
	}
	return indexes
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
	if damagedSequence == 0 || w.live[len(w.live)-1].isDamaged() && w.findReadySpare() < 0 {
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
