// Package payeetable resolves the payees of a region's other shards to their keys and currencies. A node copies as many as its memory
// allows, so that a transfer needs no message. If that is only a slice of them, a leader asks one of its followers for the rest.
// journal/payee-table.md and journal/payee-slices.md have the measurements.
package payeetable

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/dchest/siphash"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/prefetch"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	partitionBits = 12
	// A segment has 2^keyedPartitionBits consecutive partitions.
	keyedPartitionBits = partitionBits - segmentBits

	slotsPerBucket = 9
	bucketSize     = int(unsafe.Sizeof(bucket{}))
	// A partition grows by growthFactor when it is maxLoadPercent full.
	maxLoadPercent = 92
	growthFactor   = 1.2

	// A slot's value has the low keySuffixBits of the account's key, and above them the index of its valueClass.
	keySuffixBits = 22
	maxClassCount = 1 << (32 - keySuffixBits)
)

// Table maps account IDs to keys and currencies. It may lack any account.
//
// It stores no IDs. An entry is identified by its segment and 87 bits of the ID's SipHash-128, whose key never leaves the node: 7 select a
// partition of the segment, and 80 are stored. So a false match has a probability of 2^-63 per lookup at 2^24 accounts per segment, which are
// 537 million in all. A partition is an array of buckets with linear probing, and has no pointers. Partitions grow one at a time and at
// different sizes, so that an insert moves at most a 128th of a segment, and the table grows evenly.
//
// The partitions outside the table's slice are a cache of the accounts that the node has looked up. They stop growing at cacheBucketCount,
// and then replace an arbitrary entry.
//
// The stored hash is XORed with the entry's key and currency. So an entry that memory has damaged is not found, instead of naming
// another payee, which all replicas would credit.
type Table struct {
	hashKey [2]uint64
	// partitions is nil while the table is empty.
	partitions   []partition
	classes      []valueClass
	classIndexes map[valueClass]uint32
	// lastClassIndex is the class of the last insert, which the next one nearly always shares.
	lastClassIndex uint32
	entryCount     int
	slice          hashSlice
	// sliceSize is the part of size that the partitions of slice occupy.
	size, sliceSize  int
	cacheBucketCount int
}

type partition struct {
	buckets                 []bucket
	entryCount, growthCount int32
}

// bucket is two cache lines. Its first slotCount slots are used.
type bucket struct {
	slotCount uint16
	tags      [slotsPerBucket]uint16
	values    [slotsPerBucket]uint32
	hashes    [slotsPerBucket]uint64
}

// valueClass is the part of an entry that many accounts share.
type valueClass struct {
	keyPrefix postings.AccountKey
	currency  money.Currency
}

// fingerprint identifies an account ID.
type fingerprint struct {
	hash                uint64
	tag, partitionIndex uint16
}

// entry is an account that is about to be inserted.
type entry struct {
	fingerprint
	key      postings.AccountKey
	currency money.Currency
}

// NewTable returns an empty Table whose slice has all accounts. Clients must be unable to predict random.
func NewTable(random *rand.Rand) *Table {
	return &Table{hashKey: [2]uint64{random.Uint64(), random.Uint64()}, classIndexes: map[valueClass]uint32{}}
}

// CountEntries returns the number of accounts in t.
func (t *Table) CountEntries() int { return t.entryCount }

// GetSize returns the bytes that the buckets of t occupy.
func (t *Table) GetSize() int { return t.size }

func (t *Table) hashID(accountID []byte) fingerprint {
	segment := getSegment(xxhash.Sum64(accountID))
	first, second := siphash.Hash128(t.hashKey[0], t.hashKey[1], accountID)
	return fingerprint{hash: first, tag: uint16(second), partitionIndex: uint16(segment<<keyedPartitionBits) | uint16(second>>(64-keyedPartitionBits))}
}

// hashString is hashID without a copy of accountID, which the hash only reads.
func (t *Table) hashString(accountID string) fingerprint {
	return t.hashID(unsafe.Slice(unsafe.StringData(accountID), len(accountID)))
}

func (p *partition) getHomeIndex(hash uint64) int {
	index, _ := bits.Mul64(hash, uint64(len(p.buckets)))
	return int(index)
}

func (p *partition) getNextIndex(index int) int {
	if index+1 == len(p.buckets) {
		return 0
	}
	return index + 1
}

// FindAccount returns the key and currency of an account, if t has it.
func (t *Table) FindAccount(accountID string) (key postings.AccountKey, currency money.Currency, found bool) {
	if t.entryCount == 0 {
		return 0, 0, false
	}
	return t.findEntry(t.hashString(accountID))
}

func (t *Table) findEntry(target fingerprint) (key postings.AccountKey, currency money.Currency, found bool) {
	p := &t.partitions[target.partitionIndex]
	if p.entryCount == 0 {
		return 0, 0, false
	}
	for index := p.getHomeIndex(target.hash); ; index = p.getNextIndex(index) {
		b := &p.buckets[index]
		for slot, tag := range b.tags[:b.slotCount] {
			if tag != target.tag {
				continue
			}
			if key, currency, isValid := t.decodeValue(b.values[slot]); isValid && b.hashes[slot]^computeHashMask(key, currency) == target.hash {
				return key, currency, true
			}
		}
		if b.slotCount < slotsPerBucket {
			return 0, 0, false
		}
	}
}

// decodeValue returns the key and currency of a slot's value, or false if that names no class.
func (t *Table) decodeValue(value uint32) (key postings.AccountKey, currency money.Currency, isValid bool) {
	if int(value>>keySuffixBits) >= len(t.classes) {
		return 0, 0, false
	}
	class := t.classes[value>>keySuffixBits]
	return class.keyPrefix<<keySuffixBits | postings.AccountKey(value%(1<<keySuffixBits)), class.currency, true
}

func computeHashMask(key postings.AccountKey, currency money.Currency) uint64 {
	return uint64(currency)<<32 | uint64(key)
}

// PrefetchAccounts loads the buckets of the first accounts.PrefetchBatchSize of accountIDs, so that their cache misses overlap.
func (t *Table) PrefetchAccounts(accountIDs []string) {
	if t.entryCount == 0 {
		return
	}
	var buffer [accounts.PrefetchBatchSize]entry
	entries := buffer[:min(len(accountIDs), len(buffer))]
	for index := range entries {
		entries[index].fingerprint = t.hashString(accountIDs[index])
	}
	t.loadBuckets(entries)
}

// loadBuckets reads the home bucket of each entry, and the start of the next one.
func (t *Table) loadBuckets(entries []entry) {
	var loads prefetch.Batch
	for index := range entries {
		if p := &t.partitions[entries[index].partitionIndex]; p.entryCount > 0 {
			homeIndex := p.getHomeIndex(entries[index].hash)
			prefetch.AddValue(&loads, &p.buckets[homeIndex].slotCount)
			prefetch.AddValue(&loads, &p.buckets[homeIndex].hashes[slotsPerBucket-1])
			prefetch.AddValue(&loads, &p.buckets[p.getNextIndex(homeIndex)].slotCount)
		}
	}
	loads.LoadValues()
}

// insertEntries adds entries. It omits those that t has, or that exceed maxClassCount.
func (t *Table) insertEntries(entries []entry) {
	if t.partitions == nil {
		t.partitions = make([]partition, 1<<partitionBits)
	}
	t.loadBuckets(entries)
	for index := range entries {
		added := &entries[index]
		if _, _, found := t.findEntry(added.fingerprint); found || !t.selectClass(valueClass{added.key >> keySuffixBits, added.currency}) {
			continue
		}
		p, mask := &t.partitions[added.partitionIndex], computeHashMask(added.key, added.currency)
		value := t.lastClassIndex<<keySuffixBits | uint32(added.key)%(1<<keySuffixBits)
		switch {
		case 100*int(p.entryCount+1) <= maxLoadPercent*slotsPerBucket*len(p.buckets):
		case t.isInSlice(added.partitionIndex) || len(p.buckets) < max(1, t.cacheBucketCount):
			t.growPartition(added.partitionIndex)
		default:
			p.replaceSlot(added.hash, mask, added.tag, value)
			continue
		}
		p.storeSlot(added.hash, mask, added.tag, value)
		p.entryCount++
		t.entryCount++
	}
}

// selectClass sets lastClassIndex to the index of class. It returns false if class is new and no index is free.
func (t *Table) selectClass(class valueClass) bool {
	if len(t.classes) > 0 && t.classes[t.lastClassIndex] == class {
		return true
	}
	index, found := t.classIndexes[class]
	if !found {
		if len(t.classes) == maxClassCount {
			return false
		}
		index = uint32(len(t.classes))
		t.classes, t.classIndexes[class] = append(t.classes, class), index
	}
	t.lastClassIndex = index
	return true
}

func (t *Table) growPartition(partitionIndex uint16) {
	p := &t.partitions[partitionIndex]
	previous, bucketCount := p.buckets, 0
	// The bits are reversed so that the consecutive partitions of any slice have all phases.
	for phase := float64(bits.Reverse16(partitionIndex)) / (1 << 16); bucketCount <= len(previous); p.growthCount++ {
		bucketCount = int(math.Pow(growthFactor, float64(p.growthCount)+phase))
	}
	// The partition also uses the capacity that the allocator adds by rounding.
	p.buckets = slices.Grow([]bucket(nil), bucketCount)
	p.buckets = p.buckets[:cap(p.buckets)]
	t.addSize(partitionIndex, (len(p.buckets)-len(previous))*bucketSize)
	for index := range previous {
		b := &previous[index]
		for slot, maskedHash := range b.hashes[:b.slotCount] {
			key, currency, _ := t.decodeValue(b.values[slot])
			mask := computeHashMask(key, currency)
			p.storeSlot(maskedHash^mask, mask, b.tags[slot], b.values[slot])
		}
	}
}

func (p *partition) storeSlot(hash, mask uint64, tag uint16, value uint32) {
	index := p.getHomeIndex(hash)
	for p.buckets[index].slotCount == slotsPerBucket {
		index = p.getNextIndex(index)
	}
	b := &p.buckets[index]
	b.hashes[b.slotCount], b.tags[b.slotCount], b.values[b.slotCount] = hash^mask, tag, value
	b.slotCount++
}

// replaceSlot overwrites an entry in the home bucket of hash, unless that is empty. No slot count changes, so every probe sequence stays intact.
func (p *partition) replaceSlot(hash, mask uint64, tag uint16, value uint32) {
	if b := &p.buckets[p.getHomeIndex(hash)]; b.slotCount > 0 {
		slot := tag % b.slotCount
		b.hashes[slot], b.tags[slot], b.values[slot] = hash^mask, tag, value
	}
}

func (t *Table) isInSlice(partitionIndex uint16) bool {
	return t.slice.hasSegment(int(partitionIndex >> keyedPartitionBits))
}

func (t *Table) addSize(partitionIndex uint16, size int) {
	if t.size += size; t.isInSlice(partitionIndex) {
		t.sliceSize += size
	}
}

// setSlice frees the partitions that leave the slice, and any other outside it that is larger than the cache can make one.
func (t *Table) setSlice(slice hashSlice) {
	previous := t.slice
	t.slice, t.entryCount, t.size, t.sliceSize = slice, 0, 0, 0
	for index := range t.partitions {
		p := &t.partitions[index]
		if !t.isInSlice(uint16(index)) && (previous.hasSegment(index>>keyedPartitionBits) || len(p.buckets) > 2*max(1, t.cacheBucketCount)) {
			*p = partition{}
		}
		t.entryCount += int(p.entryCount)
		t.addSize(uint16(index), len(p.buckets)*bucketSize)
	}
}
