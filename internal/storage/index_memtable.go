package storage

import (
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

func (r *orderRange) overlaps(other orderRange) bool {
	return r.hasZero && other.hasZero || max(r.minimum, other.minimum, 1) <= min(r.maximum, other.maximum)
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
	// covered is the value below which the table ends. It is set when the flush starts.
	covered uint64
	// checksum is the sum of getChecksum of the entries, as they were inserted.
	checksum uint64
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

// getHomeSlot rises with hash, so the slots are nearly sorted.
func (m *memtable) getHomeSlot(hash uint64) uint32 {
	return uint32(hash >> 32 * uint64(len(m.slots)) >> 32)
}

func (m *memtable) fillSlots() {
	var touched uint32
	for _, entry := range m.entries[m.slotCount:] {
		touched |= m.slots[m.getHomeSlot(entry.hash)]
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
	m.checksum += indexEntry{key.Hash, value}.getChecksum()
	m.orders.add(key.Order)
	if len(m.entries)-m.slotCount >= maxEntriesWithoutSlot {
		m.fillSlots()
	}
}

func (m *memtable) fillSlot(hash uint64, entryIndex int) {
	mask := uint32(len(m.slots) - 1)
	slotIndex := m.getHomeSlot(hash)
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
	for slotIndex := m.getHomeSlot(key.Hash); m.slots[slotIndex] != 0; slotIndex = (slotIndex + 1) & mask {
		if slot := m.slots[slotIndex]; slot&^mask == tag && m.entries[slot&mask-1].hash == key.Hash {
			values = append(values, m.entries[slot&mask-1].value)
		}
	}
	return values
}

// memtableReader streams a memtable whose entries all have slots. No probe sequence crosses an empty slot, so only the entries
// between two empty slots can be out of order, and those whose probes wrapped around the end.
type memtableReader struct {
	table    *memtable
	nextSlot int
	batch    []indexEntry
	wrapped  []indexEntry
}

func (r *memtableReader) readBatch() ([]indexEntry, error) {
	slots, batch := r.table.slots, r.batch[:0]
	mask, slotIndex := uint32(len(slots)-1), r.nextSlot
	for ; slotIndex < len(slots) && (len(batch) < mergeBatchSize || slots[slotIndex] != 0); slotIndex++ {
		// Whether a slot is empty is unpredictable, so this does not branch on it.
		number := slots[slotIndex] & mask
		batch = append(batch, indexEntry{value: uint64(number)})[:len(batch)+int(min(number, 1))]
	}
	for index := range batch {
		batch[index] = r.table.entries[batch[index].value-1]
	}
	if r.nextSlot == 0 {
		batch = r.removeWrapped(batch)
	}
	if r.nextSlot = slotIndex; slotIndex == len(slots) {
		batch, r.wrapped = append(batch, r.wrapped...), nil
	}
	for end := range batch {
		for index := end; index > 0 && batch[index].hash < batch[index-1].hash; index-- {
			batch[index], batch[index-1] = batch[index-1], batch[index]
		}
	}
	r.batch = batch
	return batch, nil
}

// removeWrapped moves the entries that lie before their home slots from the first batch to r.wrapped.
func (r *memtableReader) removeWrapped(batch []indexEntry) []indexEntry {
	clusterSize, kept := slices.Index(r.table.slots, 0), batch[:0]
	for slotIndex, entry := range batch[:clusterSize] {
		if int(r.table.getHomeSlot(entry.hash)) > slotIndex {
			r.wrapped = append(r.wrapped, entry)
		} else {
			kept = append(kept, entry)
		}
	}
	return append(kept, batch[clusterSize:]...)
}
