package storage

import (
	"cmp"
	"math/bits"
	"runtime"
	"slices"
)

type indexEntry struct {
	hash, value uint64
}

// orderRange summarizes the IndexKey.Order values of a memtable or a run.
type orderRange struct {
	minimum, maximum uint64 // of the nonzero values; both 0 if there is none
	hasZero          bool
}

func (r *orderRange) add(order uint64) {
	switch {
	case order == 0:
		r.hasZero = true
	case r.minimum == 0:
		r.minimum, r.maximum = order, order
	default:
		r.minimum, r.maximum = min(r.minimum, order), max(r.maximum, order)
	}
}

func (r *orderRange) merge(other orderRange) {
	r.hasZero = r.hasZero || other.hasZero
	if other.minimum != 0 {
		r.add(other.minimum)
		r.add(other.maximum)
	}
}

func (r *orderRange) contains(order uint64) bool {
	if order == 0 {
		return r.hasZero
	}
	return r.minimum <= order && order <= r.maximum
}

// memtable is a list of entries with a linear-probing hash table over it. A slot holds the entry's index plus one in
// its low bits and hash bits above them, so the table is small enough for the CPU cache and the lookup of an absent
// key rarely touches the entries.
type memtable struct {
	entries []indexEntry
	slots   []uint32 // a power of two, at most half full; 0 is empty
	orders  orderRange
	// slotCount is the number of entries that have a slot. The rest get theirs together, so their cache misses overlap.
	slotCount int
}

// maxEntriesWithoutSlot bounds the work that inserts leave to a lookup.
const maxEntriesWithoutSlot = 256

// reserveEntries makes room for entryCount entries.
func (m *memtable) reserveEntries(entryCount int) {
	m.slots = make([]uint32, 2<<bits.Len(uint(entryCount-1)))
	clear(m.slots) // A new page that is read before it is written faults twice.
	m.entries = slices.Grow(m.entries, len(m.slots)/2-len(m.entries))
	m.slotCount = 0
}

func (m *memtable) fillSlots() {
	mask, touched := uint32(len(m.slots)-1), uint32(0)
	for _, entry := range m.entries[m.slotCount:] {
		touched |= m.slots[uint32(entry.hash>>32)&mask]
	}
	runtime.KeepAlive(touched) // The loads above are independent, so they act as a prefetch.
	for ; m.slotCount < len(m.entries); m.slotCount++ {
		m.fillSlot(m.entries[m.slotCount].hash, m.slotCount)
	}
}

func (m *memtable) insert(key IndexKey, value uint64) {
	if 2*len(m.entries) >= len(m.slots) {
		m.reserveEntries(max(2*len(m.entries), 16))
	}
	m.entries = append(m.entries, indexEntry{key.Hash, value})
	m.orders.add(key.Order)
	if len(m.entries)-m.slotCount >= maxEntriesWithoutSlot {
		m.fillSlots()
	}
}

func (m *memtable) fillSlot(hash uint64, entryIndex int) {
	mask := uint32(len(m.slots) - 1)
	slotIndex := uint32(hash>>32) & mask
	for m.slots[slotIndex] != 0 {
		slotIndex = (slotIndex + 1) & mask
	}
	m.slots[slotIndex] = uint32(hash)&^mask | uint32(entryIndex+1)
}

func (m *memtable) findValues(key IndexKey, values []uint64) []uint64 {
	if !m.orders.contains(key.Order) {
		return values
	}
	m.fillSlots()
	mask := uint32(len(m.slots) - 1)
	tag := uint32(key.Hash) &^ mask
	for slotIndex := uint32(key.Hash>>32) & mask; m.slots[slotIndex] != 0; slotIndex = (slotIndex + 1) & mask {
		if slot := m.slots[slotIndex]; slot&^mask == tag && m.entries[slot&mask-1].hash == key.Hash {
			values = append(values, m.entries[slot&mask-1].value)
		}
	}
	return values
}

// getSortedEntries returns a copy of the entries, sorted by hash. Hashes are uniform, so a counting sort by their high
// bits leaves buckets of about one entry.
func (m *memtable) getSortedEntries() []indexEntry {
	shift := 64 - bits.Len(uint(len(m.entries)))
	offsets := make([]uint32, 1<<(64-shift))
	for _, entry := range m.entries {
		offsets[entry.hash>>shift]++
	}
	var total uint32
	for bucket, count := range offsets {
		offsets[bucket] = total
		total += count
	}
	sorted := make([]indexEntry, len(m.entries))
	for _, entry := range m.entries {
		sorted[offsets[entry.hash>>shift]] = entry
		offsets[entry.hash>>shift]++
	}
	var start uint32
	for _, end := range offsets {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], func(a, b indexEntry) int { return cmp.Compare(a.hash, b.hash) })
		}
		start = end
	}
	return sorted
}
