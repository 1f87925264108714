package accounts

import (
	"math/rand/v2"
	"slices"

	"woodhaven.example/escrowdb/internal/base/prefetch"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	keyPartitionBits = 8
	keyPositionBits  = 32 - keyPartitionBits
	minKeySlotCount  = 8
)

// keyHashMultiplier keeps a client from choosing IDs that form one long probe sequence. It changes only the layout of
// a keyIndex, which no result depends on.
var keyHashMultiplier = rand.Uint32() | 1

// keyIndex maps the hashes of account IDs to keys. It is a linear-probing table whose slots hold a tag, which is
// derived from the hash and never 0, above a key. A lookup reads one cache line at an address that can be prefetched,
// where a Go map reads three. The partitions grow separately, so no insert moves more than a 256th of the slots.
type keyIndex struct {
	partitions [1 << keyPartitionBits]keyPartition
	count      int
}

// keyPartition is 53% to 80% full once it has grown.
type keyPartition struct {
	slots []uint64
	count int
}

func getKeyTag(hash uint32) uint32 { return hash*keyHashMultiplier | 1 }

func (x *keyIndex) getPartition(tag uint32) *keyPartition { return &x.partitions[tag>>keyPositionBits] }

func (p *keyPartition) getHomeIndex(tag uint32) int {
	return int(uint64(tag%(1<<keyPositionBits)) * uint64(len(p.slots)) >> keyPositionBits)
}

func (p *keyPartition) getNextIndex(index int) int {
	if index++; index == len(p.slots) {
		return 0
	}
	return index
}

// find returns the first key that was inserted under hash and satisfies matches, which may also see other keys.
func (x *keyIndex) find(hash uint32, matches func(key postings.AccountKey) bool) (postings.AccountKey, bool) {
	tag := getKeyTag(hash)
	partition := x.getPartition(tag)
	if partition.count == 0 {
		return 0, false
	}
	for index := partition.getHomeIndex(tag); partition.slots[index] != 0; index = partition.getNextIndex(index) {
		if slot := partition.slots[index]; uint32(slot>>32) == tag && matches(postings.AccountKey(slot)) {
			return postings.AccountKey(slot), true
		}
	}
	return 0, false
}

// loadHomeSlots loads the slots at which find starts for hashes.
func (x *keyIndex) loadHomeSlots(hashes []uint32) {
	var loads prefetch.Batch
	for _, hash := range hashes {
		x.addHomeSlot(&loads, hash)
	}
	loads.LoadValues()
}

func (x *keyIndex) addHomeSlot(loads *prefetch.Batch, hash uint32) {
	tag := getKeyTag(hash)
	if partition := x.getPartition(tag); partition.count > 0 {
		prefetch.AddValue(loads, &partition.slots[partition.getHomeIndex(tag)])
	}
}

// reserveSlots sizes the unallocated partitions so that x is two thirds full with keyCount keys. It stops after the slots of about
// limit keys, and reports whether all partitions are allocated.
func (x *keyIndex) reserveSlots(keyCount, limit int) (isComplete bool) {
	partitionKeyCount := keyCount / len(x.partitions)
	for index := range x.partitions {
		if partition := &x.partitions[index]; partition.slots == nil {
			if limit <= 0 {
				return false
			}
			partition.slots, limit = makeKeySlots(partitionKeyCount*3/2), limit-partitionKeyCount
		}
	}
	return true
}

func makeKeySlots(count int) []uint64 {
	slots := make([]uint64, max(minKeySlotCount, count))
	clear(slots) // A new page that is read before it is written faults twice.
	return slots
}

func (x *keyIndex) insert(hash uint32, key postings.AccountKey) {
	tag := getKeyTag(hash)
	partition := x.getPartition(tag)
	if previous := partition.slots; 5*(partition.count+1) > 4*len(previous) {
		partition.slots = makeKeySlots(len(previous) * 3 / 2)
		for _, slot := range previous {
			if slot != 0 {
				partition.storeSlot(slot)
			}
		}
	}
	partition.storeSlot(uint64(tag)<<32 | uint64(key))
	partition.count++
	x.count++
}

// removeKeys removes the keys of one partition that satisfy isRemoved, and leaves it two thirds full.
func (x *keyIndex) removeKeys(partitionIndex int, isRemoved func(key postings.AccountKey) bool) {
	partition := &x.partitions[partitionIndex]
	kept := slices.DeleteFunc(slices.Clone(partition.slots), func(slot uint64) bool { return slot == 0 || isRemoved(postings.AccountKey(slot)) })
	if len(kept) == partition.count {
		return
	}
	x.count -= partition.count - len(kept)
	*partition = keyPartition{slots: makeKeySlots(len(kept) * 3 / 2), count: len(kept)}
	for _, slot := range kept {
		partition.storeSlot(slot)
	}
}

func (p *keyPartition) storeSlot(slot uint64) {
	index := p.getHomeIndex(uint32(slot >> 32))
	for p.slots[index] != 0 {
		index = p.getNextIndex(index)
	}
	p.slots[index] = slot
}
