package archiving

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/turn"
)

// selectUploader returns the index in placement of a follower that leads the fewest shards. An upload takes up to a fifth of a node's event
// loop, and the node with the most shards bounds the region's rate (journal/capacity.md). The shards of one leader take such followers in turn.
func selectUploader(placement []config.NodeID, leaders []turn.Leader, leader config.NodeID, shard int) int {
	var candidates []int
	leastCount := len(leaders)
	for index, node := range placement {
		count := countLedShards(leaders, node)
		if node == leader || count > leastCount {
			continue
		}
		if count < leastCount {
			candidates, leastCount = nil, count
		}
		candidates = append(candidates, index)
	}
	return candidates[countLedShards(leaders[:shard], leader)%len(candidates)]
}

func countLedShards(leaders []turn.Leader, node config.NodeID) (count int) {
	for _, leader := range leaders {
		if leader.Term != 0 && leader.Node == node {
			count++
		}
	}
	return count
}
