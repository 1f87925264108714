package payeetable

import (
	"iter"
	"math/bits"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// An account's segment is the first segmentBits bits of the hash that also selects its shard.
const (
	segmentBits  = 5
	segmentCount = 1 << segmentBits
)

func getSegment(hash uint64) int { return int(hash >> (64 - segmentBits)) }

// hashSlice is the range of segments that share their first depth bits with home. With depth 0 it has every account.
type hashSlice struct{ home, depth int }

// newNodeSlice returns the slice that node copies at depth. Any 2^depth consecutive nodes together have every account, and a deeper slice
// is a part of the previous one.
func newNodeSlice(node config.NodeID, depth int) hashSlice {
	return hashSlice{home: int(bits.Reverse8(uint8(node.Index())) >> (8 - segmentBits)), depth: depth}
}

func (s hashSlice) hasSegment(segment int) bool { return (segment^s.home)>>(segmentBits-s.depth) == 0 }

// iterateShards yields the shards whose hashes overlap s.
func (s hashSlice) iterateShards(shards ids.ShardMap) iter.Seq[int] {
	return func(yield func(int) bool) {
		position := s.home >> (segmentBits - s.depth)
		for index := position * shards.Count >> s.depth; index<<s.depth < (position+1)*shards.Count; index++ {
			if !yield(shards.GetShardOfRange(index)) {
				return
			}
		}
	}
}
