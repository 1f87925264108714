package config

// spreadLeadersOverZones changes preferred leaders of shards, which are the elements 0 of placement, until no change can even out
// the zones without making the nodes less even. The loss of a zone then interrupts only its part of the shards (journal/planned-outages.md).
func (r *Region) spreadLeadersOverZones(placement [][]NodeID, coordinatorLeader NodeID) (isChanged bool) {
	nodeCounts, zoneCounts := make([]int, len(r.Nodes)), map[string]int{}
	getZone := func(node NodeID) string { return r.Nodes[node.Index()].Zone }
	countLeader := func(node NodeID, change int) {
		nodeCounts[node.Index()] += change
		zoneCounts[getZone(node)] += change
	}
	leadsFewer := func(first, second NodeID) bool {
		if first == coordinatorLeader {
			return nodeCounts[first.Index()]+1 < nodeCounts[second.Index()]
		}
		return nodeCounts[first.Index()] < nodeCounts[second.Index()]
	}
	for _, nodes := range placement {
		countLeader(nodes[0], 1)
	}
	for hasSwapped := true; hasSwapped; isChanged = isChanged || hasSwapped {
		hasSwapped = false
		// The first shards keep their leaders longest.
		for shard := len(placement) - 1; shard >= 0; shard-- {
			nodes := placement[shard]
			for index, follower := range nodes {
				if leader := nodes[0]; leadsFewer(follower, leader) && zoneCounts[getZone(follower)]+1 < zoneCounts[getZone(leader)] {
					countLeader(leader, -1)
					countLeader(follower, 1)
					nodes[0], nodes[index], hasSwapped = follower, leader, true
				}
			}
		}
	}
	return isChanged
}
