package borrow

import "woodhaven.example/escrowdb/internal/core/ledger/postings"

const filterBits = 13

// accountMap is a map behind a counting filter. Every posting of every region is looked up, and almost none is found,
// which then costs one bit in 1 KiB instead of the cache misses of the map. The zero value is empty.
type accountMap[T any] struct {
	// items may be read directly.
	items map[postings.AccountKey]*T
	// isOccupied has a bit for each hash whose element of counts is positive.
	isOccupied [1 << filterBits / 64]uint64
	counts     [1 << filterBits]uint32
}

func hashKey(key postings.AccountKey) uint32 { return uint32(key) * 0x9E3779B1 >> (32 - filterBits) }

// getItem returns nil if key has none.
func (m *accountMap[T]) getItem(key postings.AccountKey) *T {
	if hash := hashKey(key); m.isOccupied[hash/64]>>(hash%64)&1 == 0 {
		return nil
	}
	return m.items[key]
}

// addItem requires that key has no item.
func (m *accountMap[T]) addItem(key postings.AccountKey, item *T) {
	if m.items == nil {
		m.items = map[postings.AccountKey]*T{}
	}
	hash := hashKey(key)
	m.items[key] = item
	m.counts[hash]++
	m.isOccupied[hash/64] |= 1 << (hash % 64)
}

// deleteItem requires that key has an item.
func (m *accountMap[T]) deleteItem(key postings.AccountKey) {
	hash := hashKey(key)
	delete(m.items, key)
	if m.counts[hash]--; m.counts[hash] == 0 {
		m.isOccupied[hash/64] &^= 1 << (hash % 64)
	}
}
