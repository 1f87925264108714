package config

import (
	"slices"

	"woodhaven.example/escrowdb/internal/base/version"
)

// placeInitialGroups returns the replicas of every Raft group of a region in a new cluster: the shards at indexes
// 0 to ShardCount-1, and the coordinator at index ShardCount. A group has ReplicaCount replicas in different zones,
// and element 0 is its preferred leader. Replicas and leaders are spread as evenly as the zone sizes permit.
//
// The result depends only on the configuration. Stored data relies on the members of each group, so their choice must not change.
func (c *Cluster) placeInitialGroups(region int) [][]NodeID {
	zones := c.Regions[region].groupByZone()
	replicaCounts := make([]int, len(c.Regions[region].Nodes))
	// Shards carry the load, so they are balanced by themselves before the coordinator is added.
	groups := placeReplicas(region, zones, replicaCounts, c.GetInitialShardCount())
	groups = append(groups, placeReplicas(region, zones, replicaCounts, 1)...)
	chooseLeaders(groups, len(replicaCounts))
	if last := len(groups) - 1; c.ClusterVersion >= version.V6 {
		c.Regions[region].spreadLeadersOverZones(groups[:last], groups[last][0])
	}
	return groups
}

// groupByZone returns the indexes of the nodes of each zone that accept replicas, in order of first appearance.
func (r *Region) groupByZone() [][]int { return r.groupNodesByZone((*Node).acceptsReplicas) }

// placeReplicas places groupCount groups and adds them to replicaCounts. It assigns each replica slot to the least
// loaded node, with at most groupCount slots per zone. Slots are then listed zone by zone and slot i joins group
// i mod groupCount, so no group gets two slots of one zone.
func placeReplicas(region int, zones [][]int, replicaCounts []int, groupCount int) [][]NodeID {
	slots := make([][]int, len(zones))
	for range ReplicaCount * groupCount {
		bestZone, bestNode, bestTieCount := -1, 0, 0
		for zone, nodes := range zones {
			if len(slots[zone]) == groupCount {
				continue
			}
			// Among equally loaded nodes, prefer the zone that has the most of them.
			node, tieCount := findLeastLoaded(nodes, replicaCounts)
			if bestZone < 0 || replicaCounts[node] < replicaCounts[bestNode] ||
				replicaCounts[node] == replicaCounts[bestNode] && tieCount > bestTieCount {
				bestZone, bestNode, bestTieCount = zone, node, tieCount
			}
		}
		slots[bestZone] = append(slots[bestZone], bestNode)
		replicaCounts[bestNode]++
	}
	groups := make([][]NodeID, groupCount)
	for slot, node := range slices.Concat(slots...) {
		groups[slot%groupCount] = append(groups[slot%groupCount], NewNodeID(region, node))
	}
	return groups
}

func findLeastLoaded(nodes, loads []int) (best, tieCount int) {
	best = nodes[0]
	for _, node := range nodes {
		if loads[node] < loads[best] {
			best, tieCount = node, 0
		}
		if loads[node] == loads[best] {
			tieCount++
		}
	}
	return best, tieCount
}

// chooseLeaders moves each group's preferred leader to element 0. It computes an optimal semi-matching: each group
// searches breadth-first for the node with the fewest leaders that a chain of leader moves can reach.
func chooseLeaders(groups [][]NodeID, nodeCount int) {
	ledGroups := make([][]int, nodeCount)
	reachedBy := make([]int, nodeCount) // the group through which the search reached each node, or -1
	var queue []int
	visitReplicas := func(group int) {
		for _, replica := range groups[group] {
			if node := replica.Index(); reachedBy[node] < 0 {
				reachedBy[node] = group
				queue = append(queue, node)
			}
		}
	}
	for newGroup := range groups {
		for node := range reachedBy {
			reachedBy[node] = -1
		}
		queue = queue[:0]
		visitReplicas(newGroup)
		target := queue[0]
		for head := 0; head < len(queue); head++ {
			if len(ledGroups[queue[head]]) < len(ledGroups[target]) {
				target = queue[head]
			}
			for _, group := range ledGroups[queue[head]] {
				visitReplicas(group)
			}
		}
		for {
			group := reachedBy[target]
			replicas, previous := groups[group], groups[group][0].Index()
			index := slices.IndexFunc(replicas, func(id NodeID) bool { return id.Index() == target })
			replicas[0], replicas[index] = replicas[index], replicas[0]
			ledGroups[target] = append(ledGroups[target], group)
			if group == newGroup {
				break
			}
			ledGroups[previous] = slices.DeleteFunc(ledGroups[previous], func(led int) bool { return led == group })
			target = previous
		}
	}
}
