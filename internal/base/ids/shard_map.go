package ids

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// ShardMap maps the ranges of account hashes to shard numbers. Count is InitialCount times a power of 2.
//
// A split halves every range. The lower half keeps the number of its shard, and the upper half gets that number plus the previous Count.
// So shard s of any earlier count n is the ancestor of all shards whose number is s modulo n. Clients know only the ranges.
type ShardMap struct{ InitialCount, Count int }

// IsValid reports whether splits lead from InitialCount to Count.
func (m ShardMap) IsValid() bool {
	return m.InitialCount > 0 && m.Count > 0 && m.Count%m.InitialCount == 0 && bits.OnesCount(uint(m.Count/m.InitialCount)) == 1
}

// CountSplits returns the number of splits from InitialCount to Count.
func (m ShardMap) CountSplits() int { return bits.Len(uint(m.Count)) - bits.Len(uint(m.InitialCount)) }

// GetShard returns the number of an account's shard.
func (m ShardMap) GetShard(accountID string) int {
	return m.GetShardOfHash(xxhash.Sum64String(accountID))
}

// GetShardOfHash is GetShard for the xxhash of an account's ID.
func (m ShardMap) GetShardOfHash(hash uint64) int { return m.GetShardOfRange(getRange(hash, m.Count)) }

// GetShardOfRange returns the number of the shard that has the range with the given index, from 0 to Count-1.
func (m ShardMap) GetShardOfRange(index int) int {
	if m.Count == m.InitialCount {
		return index
	}
	splitCount := m.CountSplits()
	return index>>splitCount + m.InitialCount*int(bits.Reverse32(uint32(index))>>(32-splitCount))
}

// GetParent returns the shard whose split has created shard, which is at least InitialCount.
func (m ShardMap) GetParent(shard int) int {
	return shard - m.InitialCount<<(bits.Len(uint(shard/m.InitialCount))-1)
}

func getRange(hash uint64, rangeCount int) int {
	index, _ := bits.Mul64(hash, uint64(rangeCount))
	return int(index)
}
