package storage

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
)

// MaxPrefetchKeys is the limit on the keys of one Prefetch: the width of run.excludedKeys.
const MaxPrefetchKeys = 64

// prefetchedKeys holds the hashes of the last Prefetch, and its scratch space.
type prefetchedKeys struct {
	hashes [MaxPrefetchKeys]uint64
	count  int
	// nextIndex follows that of the hash that was found last.
	nextIndex int
	homes     [MaxPrefetchKeys]uint64
	// units has a filter line, or a block of a compact run, for each hash.
	units [MaxPrefetchKeys * runBlockSize]byte
}

// takeMask returns the bit of run.excludedKeys for hash, or 0 if the last Prefetch did not have it. Most callers find their keys in order.
func (p *prefetchedKeys) takeMask(hash uint64) uint64 {
	index := p.nextIndex
	if index >= p.count || p.hashes[index] != hash {
		if index = slices.Index(p.hashes[:p.count], hash); index < 0 {
			return 0
		}
	}
	p.nextIndex = index + 1
	return 1 << index
}

// Prefetch prepares Find and Insert for up to MaxPrefetchKeys keys, so that their cache misses overlap. It loads their memtable
// slots, and probes the mapped filters. It changes no result.
func (x *Index) Prefetch(keys []IndexKey) {
	prefetched := &x.prefetched
	prefetched.count, prefetched.nextIndex = len(keys), 0
	var orders orderRange
	for index, key := range keys {
		prefetched.hashes[index] = key.Hash
		orders.add(key.Order)
	}
	x.active.prefetchSlots(keys)
	for _, table := range x.flushing {
		table.prefetchSlots(keys)
	}
	for _, r := range x.runs {
		switch r.excludedKeys = 0; {
		case !r.orders.overlaps(orders):
		case r.isCompact:
			r.excludeCompactKeys(prefetched)
		default:
			r.excludeKeys(prefetched)
		}
	}
}

// gatherHomes sets prefetched.homes and prefetched.units from the high hashBits of the hashes, and reports whether it could.
func (r *run) gatherHomes(prefetched *prefetchedKeys, hashBits, unitSize int) bool {
	homes, homeBlockCount := prefetched.homes[:prefetched.count], r.getHomeBlockCount()
	for index := range homes {
		homes[index] = getHomeBlock(prefetched.hashes[index]>>(64-hashBits)<<(64-hashBits), homeBlockCount)
	}
	mapper, canMap := r.file.(prefixMapper)
	return canMap && mapper.gatherUnits(prefetched.units[:], unitSize, homes)
}

// excludeKeys sets r.excludedKeys. It leaves a line that is damaged, unreadable or not mapped to Find.
func (r *run) excludeKeys(prefetched *prefetchedKeys) {
	if !r.gatherHomes(prefetched, IndexHashBits, filterLineSize) {
		return
	}
	for index, home := range prefetched.homes[:prefetched.count] {
		line := prefetched.units[index*filterLineSize:][:filterLineSize]
		if !admitsHash(line, prefetched.hashes[index]) && verifyTrailer(line, r.seed+uint32(home)) == nil {
			r.excludedKeys |= 1 << index
		}
	}
}

// compactCursor is the state of the search for one prefetched hash in its home block of a compact run.
type compactCursor struct {
	// position is a bit of prefetchedKeys.units, and remainingCount the number of entries from there on.
	position, remainingCount uint32
	// distance is the hash less that of the previous entry.
	distance int64
	// keyMask is the bit of run.excludedKeys. endMask is 0 instead if the block's entries continue in the next.
	keyMask, endMask uint64
}

// excludeCompactKeys is excludeKeys for a compact run. The position of an entry depends on the previous one, so it decodes one entry of
// each block in turn, which overlaps those dependencies.
func (r *run) excludeCompactKeys(prefetched *prefetchedKeys) {
	if !r.gatherHomes(prefetched, compactHashBits, runBlockSize) {
		return
	}
	cursors := make([]compactCursor, 0, MaxPrefetchKeys)
	for index, home := range prefetched.homes[:prefetched.count] {
		block := prefetched.units[index*runBlockSize:][:runBlockSize]
		if count := uint32(binary.LittleEndian.Uint16(block[runCountOffset:])); verifyTrailer(block, r.seed+uint32(home)) == nil {
			cursors = append(cursors, compactCursor{
				position: uint32(index*runBlockSize*8 + compactHeaderBits), remainingCount: count &^ compactOverflowFlag,
				distance: int64(prefetched.hashes[index]>>(64-compactHashBits) - loadBits(block, 0)&(1<<compactHeaderBits-1)),
				keyMask:  1 << index, endMask: uint64(1-count/compactOverflowFlag) << index,
			})
		}
	}
	distanceBits, valueBits := r.getFieldWidths()
	for len(cursors) > 0 {
		cursors = r.advanceCursors(cursors, &prefetched.units, uint(distanceBits), uint(valueBits))
	}
}

// advanceCursors passes one entry with each cursor, and returns those whose search continues.
func (r *run) advanceCursors(cursors []compactCursor, units *[MaxPrefetchKeys * runBlockSize]byte, distanceBits, valueBits uint) []compactCursor {
	distanceMask := uint64(1)<<distanceBits - 1
	for index := len(cursors) - 1; index >= 0; index-- {
		cursor := &cursors[index]
		word := binary.LittleEndian.Uint64(units[min(int(cursor.position/8), len(units)-8):]) >> (cursor.position % 8)
		zeroCount := uint(bits.TrailingZeros64(word | 1<<maxBitsPerRead))
		cursor.distance -= int64(uint64(zeroCount)<<(distanceBits%64) | word>>((zeroCount+1)%64)&distanceMask)
		cursor.position += uint32(zeroCount + 1 + distanceBits + valueBits)
		switch {
		case cursor.remainingCount == 0:
			r.excludedKeys |= cursor.endMask
		case zeroCount+1+distanceBits > maxBitsPerRead: // The entry exceeds word, so Find decides.
		case cursor.distance > 0:
			cursor.remainingCount--
			continue
		case cursor.distance < 0:
			r.excludedKeys |= cursor.keyMask
		}
		*cursor, cursors = cursors[len(cursors)-1], cursors[:len(cursors)-1]
	}
	return cursors
}

func (m *memtable) prefetchSlots(keys []IndexKey) {
	if len(m.slots) == 0 {
		return
	}
	var touched uint32
	for _, key := range keys {
		touched |= m.slots[m.getHomeSlot(key.Hash)]
	}
	runtime.KeepAlive(touched)
}
