package storage

import (
	"runtime"
	"slices"
)

// MaxPrefetchKeys is the limit on the keys of one Prefetch: the width of run.excludedKeys.
const MaxPrefetchKeys = 32

// prefetchedKeys holds the hashes of the last Prefetch, and its scratch space.
type prefetchedKeys struct {
	hashes [MaxPrefetchKeys]uint64
	count  int
	// nextIndex follows that of the hash that was found last.
	nextIndex int
	homes     [MaxPrefetchKeys]uint64
	lines     [MaxPrefetchKeys][filterLineSize]byte
}

// takeMask returns the bit of run.excludedKeys for hash, or 0 if the last Prefetch did not have it. Most callers find their keys in order.
func (p *prefetchedKeys) takeMask(hash uint64) uint32 {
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
		if r.excludedKeys = 0; r.orders.overlaps(orders) {
			r.excludeKeys(prefetched)
		}
	}
}

// excludeKeys sets r.excludedKeys. It leaves a line that is damaged, unreadable or not mapped to Find. A compact run has no
// filter, so it only loads the first line of each home block.
func (r *run) excludeKeys(prefetched *prefetchedKeys) {
	homes, homeBlockCount := prefetched.homes[:prefetched.count], r.getHomeBlockCount()
	for index := range homes {
		if homes[index] = getHomeBlock(prefetched.hashes[index]&storedHashMask, homeBlockCount); r.isCompact {
			homes[index] = min(homes[index], r.blockCount-1) * (runBlockSize / filterLineSize)
		}
	}
	if mapper, canMap := r.file.(prefixMapper); !canMap || !mapper.gatherLines(prefetched.lines[:], homes) || r.isCompact {
		return
	}
	for index, home := range homes {
		line := prefetched.lines[index][:]
		if !admitsHash(line, prefetched.hashes[index]) && verifyTrailer(line, r.seed+uint32(home)) == nil {
			r.excludedKeys |= 1 << index
		}
	}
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
