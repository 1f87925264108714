// Package payeetable copies the keys and currencies of the accounts of a region's other shards to a node, so that a transfer
// needs no message to resolve its payee. journal/payee-table.md has the measurements.
package payeetable

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"unsafe"

	"github.com/dchest/siphash"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	partitionBits = 12
	// maxEntryCount bounds the probability of a false match, which is the entry count over 2^92, by 2^-66 per lookup.
	maxEntryCount = 1 << 26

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
// It stores no IDs. An entry is identified by 92 bits of the ID's SipHash-128, whose key never leaves the node: 12 select a
// partition, and 80 are stored. A partition is an array of buckets with linear probing, and has no pointers. Partitions grow
// one at a time and at different sizes, so that an insert moves at most a 4,096th of the entries, and the table grows evenly.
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
	size           int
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

// NewTable returns an empty Table. Clients must be unable to predict random.
func NewTable(random *rand.Rand) *Table {
	return &Table{hashKey: [2]uint64{random.Uint64(), random.Uint64()}, classIndexes: map[valueClass]uint32{}}
}

// CountEntries returns the number of accounts in t.
func (t *Table) CountEntries() int { return t.entryCount }

// GetSize returns the bytes that the buckets of t occupy.
func (t *Table) GetSize() int { return t.size }

func (t *Table) hashID(accountID []byte) fingerprint {
	first, second := siphash.Hash128(t.hashKey[0], t.hashKey[1], accountID)
	return fingerprint{hash: first, tag: uint16(second), partitionIndex: uint16(second >> (64 - partitionBits))}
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
	var touched uint64
	for index := range entries {
		if p := &t.partitions[entries[index].partitionIndex]; p.entryCount > 0 {
			homeIndex := p.getHomeIndex(entries[index].hash)
			home := &p.buckets[homeIndex]
			touched |= uint64(home.slotCount|p.buckets[p.getNextIndex(homeIndex)].slotCount) | home.hashes[slotsPerBucket-1]
		}
	}
	runtime.KeepAlive(touched)
}

// insertEntries adds entries. It omits those that t has, or that exceed maxEntryCount or maxClassCount.
func (t *Table) insertEntries(entries []entry) {
	if t.partitions == nil {
		t.partitions = make([]partition, 1<<partitionBits)
	}
	t.loadBuckets(entries)
	for index := range entries {
		added := &entries[index]
		if _, _, found := t.findEntry(added.fingerprint); found || t.entryCount == maxEntryCount || !t.selectClass(valueClass{added.key >> keySuffixBits, added.currency}) {
			continue
		}
		p := &t.partitions[added.partitionIndex]
		if 100*int(p.entryCount+1) > maxLoadPercent*slotsPerBucket*len(p.buckets) {
			t.growPartition(added.partitionIndex)
		}
		p.storeSlot(added.hash, computeHashMask(added.key, added.currency), added.tag, t.lastClassIndex<<keySuffixBits|uint32(added.key)%(1<<keySuffixBits))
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
	for phase := float64(partitionIndex) / (1 << partitionBits); bucketCount <= len(previous); p.growthCount++ {
		bucketCount = int(math.Pow(growthFactor, float64(p.growthCount)+phase))
	}
	// The partition also uses the capacity that the allocator adds by rounding.
	p.buckets = slices.Grow([]bucket(nil), bucketCount)
	p.buckets = p.buckets[:cap(p.buckets)]
	t.size += (len(p.buckets) - len(previous)) * bucketSize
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
