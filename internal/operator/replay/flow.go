package replay

import (
	"maps"
	"math"
	"slices"
)

// unlimitedCapacity is the capacity of an edge that any amount may use.
const unlimitedCapacity = math.MaxInt64

// flowNetwork moves the positive excesses of its nodes to the negative ones, by Dinic's algorithm.
type flowNetwork struct {
	excesses []int64
	// edges has the reverse of each at the index that differs in bit 0. edgeIndexes has those that leave each node.
	edges       []flowEdge
	edgeIndexes [][]int
	// coveredSinks are the nodes with a deficit that flow has reached.
	coveredSinks []int
}

type flowEdge struct {
	target   int
	residual int64
	rank     edgeRank
}

func (n *flowNetwork) addNode() (node int) {
	n.excesses, n.edgeIndexes = append(n.excesses, 0), append(n.edgeIndexes, nil)
	return len(n.excesses) - 1
}

func (n *flowNetwork) addEdge(source, target int, capacity int64, rank edgeRank) (index int) {
	index = len(n.edges)
	n.edges = append(n.edges, flowEdge{target: target, residual: capacity, rank: rank}, flowEdge{target: source, rank: rank})
	n.edgeIndexes[source], n.edgeIndexes[target] = append(n.edgeIndexes[source], index), append(n.edgeIndexes[target], index+1)
	return index
}

func (n *flowNetwork) getFlow(index int) int64 { return n.edges[index^1].residual }

// coverDeficits computes a maximum flow. It uses the edges of a rank only for what those of the lower ranks cannot carry, and never
// uncovers a deficit that an earlier call has covered.
func (n *flowNetwork) coverDeficits() {
	for maxRank := range edgeRankCount {
		for {
			search := n.searchFromSources(maxRank)
			if len(search.sinks) == 0 {
				break
			}
			for _, sink := range search.sinks {
				if amount := search.pullFlow(sink, -n.excesses[sink]); amount > 0 {
					n.excesses[sink], n.coveredSinks = n.excesses[sink]+amount, append(n.coveredSinks, sink)
				}
			}
		}
	}
}

// findNearestSinks returns, for each node that flow passes, the nearest of coveredSinks that it leads to.
func (n *flowNetwork) findNearestSinks() map[int]int {
	sinks := map[int]int{}
	for _, sink := range n.coveredSinks {
		sinks[sink] = sink
	}
	for pending := slices.Sorted(maps.Keys(sinks)); len(pending) > 0; pending = pending[1:] {
		for _, index := range n.edgeIndexes[pending[0]] {
			reverse := n.edges[index]
			if _, isFound := sinks[reverse.target]; index&1 == 1 && reverse.residual > 0 && !isFound {
				sinks[reverse.target], pending = sinks[pending[0]], append(pending, reverse.target)
			}
		}
	}
	return sinks
}

// flowSearch is one phase of coverDeficits.
type flowSearch struct {
	*flowNetwork
	maxRank edgeRank
	// levels has, by node, 1 plus its distance from a positive excess, or 0. cursors has its first edge that may still carry flow.
	levels, cursors []int
	// sinks are the reachable nodes with a deficit, nearest first.
	sinks []int
}

func (n *flowNetwork) searchFromSources(maxRank edgeRank) *flowSearch {
	search := &flowSearch{flowNetwork: n, maxRank: maxRank, levels: make([]int, len(n.excesses)), cursors: make([]int, len(n.excesses))}
	var pending []int
	for node, excess := range n.excesses {
		if excess > 0 {
			search.levels[node], pending = 1, append(pending, node)
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		node := pending[0]
		if n.excesses[node] < 0 {
			search.sinks = append(search.sinks, node)
		}
		for _, index := range n.edgeIndexes[node] {
			if edge := &n.edges[index]; edge.residual > 0 && edge.rank <= maxRank && search.levels[edge.target] == 0 {
				search.levels[edge.target], pending = search.levels[node]+1, append(pending, edge.target)
			}
		}
	}
	return search
}

// pullFlow brings up to limit to node along shortest paths, and returns that amount.
func (s *flowSearch) pullFlow(node int, limit int64) (amount int64) {
	if s.levels[node] == 1 {
		amount = min(limit, s.excesses[node])
		s.excesses[node] -= amount
		return amount
	}
	for ; s.cursors[node] < len(s.edgeIndexes[node]); s.cursors[node]++ {
		index := s.edgeIndexes[node][s.cursors[node]]
		reverse, incoming := &s.edges[index], &s.edges[index^1]
		if incoming.residual == 0 || incoming.rank > s.maxRank || s.levels[reverse.target] != s.levels[node]-1 {
			continue
		}
		pulled := s.pullFlow(reverse.target, min(limit-amount, incoming.residual))
		incoming.residual, reverse.residual, amount = incoming.residual-pulled, reverse.residual+pulled, amount+pulled
		if amount == limit {
			break
		}
	}
	return amount
}
