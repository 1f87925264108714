package devcluster

import "slices"

// minPinnedCPUCount leaves a CPU for a node's disk and network threads beside its event loop.
const minPinnedCPUCount = 2

// divideCPUs returns nodeCount equal, disjoint subsets of cpus, or nil if they would be too small. The remainder is the
// first CPUs, which usually take the most interrupts.
//
// Unpinned, the threads of different nodes preempt each other's event loops even while other CPUs are idle
// (journal/single-machine-performance.md).
func divideCPUs(cpus []int, nodeCount int) [][]int {
	if len(cpus) < minPinnedCPUCount*nodeCount {
		return nil
	}
	return slices.Collect(slices.Chunk(cpus[len(cpus)%nodeCount:], len(cpus)/nodeCount))
}
