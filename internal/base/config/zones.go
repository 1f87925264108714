package config

import (
	"iter"
	"slices"
)

// Zones lists the indexes of the nodes of each zone of a region, in order of first appearance.
//
// It defines a cyclic order that alternates the zones, whatever the order and the sizes of the zones in the configuration: position p
// is in zone p mod len(Zones). A search that follows it leaves a failed zone after one node.
type Zones [][]int

// GetZones returns the zones of the nodes that satisfy CanHostReplicas.
func (r *Region) GetZones() Zones { return r.groupNodesByZone((*Node).CanHostReplicas) }

func (r *Region) groupNodesByZone(isIncluded func(*Node) bool) (zones Zones) {
	zoneIndexes := map[string]int{}
	for index := range r.Nodes {
		node := &r.Nodes[index]
		if !isIncluded(node) {
			continue
		}
		zone, found := zoneIndexes[node.Zone]
		if !found {
			zone = len(zones)
			zoneIndexes[node.Zone] = zone
			zones = append(zones, nil)
		}
		zones[zone] = append(zones[zone], index)
	}
	return zones
}

// FindPosition returns the first position of the node with nodeIndex. For a node that z lacks it returns nodeIndex, which spreads
// such nodes over the order.
func (z Zones) FindPosition(nodeIndex int) (position int, found bool) {
	for zone, nodes := range z {
		if rank, found := slices.BinarySearch(nodes, nodeIndex); found {
			return rank*len(z) + zone, true
		}
	}
	return nodeIndex, false
}

// GetNodeIndex returns the index of the node at position, which must not be negative. z must not be empty.
func (z Zones) GetNodeIndex(position int) int {
	nodes := z[position%len(z)]
	return nodes[position/len(z)%len(nodes)]
}

// IterateNodeIndexes yields the index of each node once, in the order that starts at startPosition.
func (z Zones) IterateNodeIndexes(startPosition int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for cycle, hasMore := 0, true; hasMore; cycle++ {
			hasMore = false
			for offset := range z {
				if position := startPosition + cycle*len(z) + offset; cycle < len(z[position%len(z)]) {
					if hasMore = true; !yield(z.GetNodeIndex(position)) {
						return
					}
				}
			}
		}
	}
}
