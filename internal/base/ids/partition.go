package ids

import (
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"
)

// MaxPartitionCount is the limit on Partition.Count.
const MaxPartitionCount = 1024

// Partition is range Index of Count equal ranges of account hashes. It is independent of the shards, whose ranges are divided in the same
// way. The zero value has all accounts.
type Partition struct{ Index, Count int }

// ParsePartition parses "I/N". The empty text gives the zero value.
func ParsePartition(text string) (Partition, error) {
	if text == "" {
		return Partition{}, nil
	}
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 16)
	count, countErr := strconv.ParseUint(countText, 10, 16)
	if indexErr != nil || countErr != nil || index >= count || count > MaxPartitionCount {
		return Partition{}, fmt.Errorf("expected I/N, such as 0/8, with N from 1 to %d and I from 0 to N-1", MaxPartitionCount)
	}
	return Partition{int(index), int(count)}, nil
}

// String is the inverse of ParsePartition.
func (p Partition) String() string {
	if p.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", p.Index, p.Count)
}

// HashRange includes First and Last.
type HashRange struct{ First, Last uint64 }

// Contains reports whether the xxhash of an account's ID is in r.
func (r HashRange) Contains(hash uint64) bool { return r.First <= hash && hash <= r.Last }

// GetHashes returns the hashes of the partition's accounts.
func (p Partition) GetHashes() HashRange {
	if p.Count == 0 {
		return HashRange{0, math.MaxUint64}
	}
	return HashRange{getFirstHash(p.Index, p.Count), getFirstHash(p.Index+1, p.Count) - 1}
}

// getFirstHash returns the least hash whose getRange is index, modulo 2^64.
func getFirstHash(index, rangeCount int) uint64 {
	quotient, _ := bits.Div64(uint64(index%rangeCount), uint64(rangeCount-1), uint64(rangeCount))
	return quotient
}

// FindPartition returns the one of count partitions that has hash.
func FindPartition(hash uint64, count int) Partition { return Partition{getRange(hash, count), count} }

// GetRanges returns the first and the last of count equal ranges of hashes, such as those of the shards, that have accounts of p.
func (p Partition) GetRanges(count int) (first, last int) {
	hashes := p.GetHashes()
	return getRange(hashes.First, count), getRange(hashes.Last, count)
}
