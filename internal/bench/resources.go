package bench

import (
	"cmp"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	heapGauge     = "heap_bytes"
	residentGauge = "resident_bytes"
)

// isGauge tells a size, such as heap_bytes, from a total, such as wan_bytes_sent.
func isGauge(counterName string) bool { return strings.HasSuffix(counterName, "_bytes") }

// NodeUsage describes one node from its last sample before the load to its last sample during the load.
type NodeUsage struct {
	Name string `json:"name"`
	// CPUShare is 1 for one busy core.
	CPUShare           float64 `json:"cpu_share"`
	FirstHeapBytes     uint64  `json:"first_heap_bytes"`
	LastHeapBytes      uint64  `json:"last_heap_bytes"`
	FirstResidentBytes uint64  `json:"first_resident_bytes"`
	LastResidentBytes  uint64  `json:"last_resident_bytes"`

	firstSampleAt   time.Duration
	cpuMicroseconds uint64
}

func newNodeUsage(name string, counters map[string]uint64, now time.Duration) NodeUsage {
	return NodeUsage{Name: name, FirstHeapBytes: counters[heapGauge], FirstResidentBytes: counters[residentGauge], firstSampleAt: now}
}

func (u *NodeUsage) addSample(counters map[string]uint64, now time.Duration) {
	u.LastHeapBytes, u.LastResidentBytes = counters[heapGauge], counters[residentGauge]
	u.CPUShare = computeRatio(float64(u.cpuMicroseconds), float64((now - u.firstSampleAt).Microseconds()))
}

// UsageSummary holds the maximum of each field of NodeUsage over the nodes, and the mean CPU share.
type UsageSummary struct {
	MeanNodeCPUShare      float64 `json:"mean_node_cpu_share"`
	MaxNodeCPUShare       float64 `json:"max_node_cpu_share"`
	MaxFirstHeapBytes     uint64  `json:"max_first_heap_bytes"`
	MaxLastHeapBytes      uint64  `json:"max_last_heap_bytes"`
	MaxFirstResidentBytes uint64  `json:"max_first_resident_bytes"`
	MaxLastResidentBytes  uint64  `json:"max_last_resident_bytes"`
}

// addNodeUsage lists the nodes that answered, the busiest first. Polling must have stopped.
func (r *Report) addNodeUsage(monitor *statusMonitor) {
	for _, node := range monitor.nodes {
		if node.counters != nil {
			r.PerNode = append(r.PerNode, node.usage)
		}
	}
	slices.SortFunc(r.PerNode, func(a, b NodeUsage) int { return cmp.Compare(b.CPUShare, a.CPUShare) })
	for _, usage := range r.PerNode {
		r.MeanNodeCPUShare += usage.CPUShare / float64(len(r.PerNode))
		r.MaxNodeCPUShare = max(r.MaxNodeCPUShare, usage.CPUShare)
		r.MaxFirstHeapBytes, r.MaxLastHeapBytes = max(r.MaxFirstHeapBytes, usage.FirstHeapBytes), max(r.MaxLastHeapBytes, usage.LastHeapBytes)
		r.MaxFirstResidentBytes = max(r.MaxFirstResidentBytes, usage.FirstResidentBytes)
		r.MaxLastResidentBytes = max(r.MaxLastResidentBytes, usage.LastResidentBytes)
	}
}

// ConfigureGC paces the process's garbage collector unless GOGC or GOMEMLIMIT is set. The record is pointer-free and
// can fill most of the memory, so the heap may grow only a little beyond it. The returned ballast, which the caller
// keeps alive and which is never resident, keeps a small heap from being collected constantly.
func ConfigureGC() (ballast []byte) {
	const gcPercent, ballastSize = 25, 1 << 30
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	debug.SetGCPercent(gcPercent)
	return make([]byte, ballastSize)
}

// getProcessCPUTime returns 0 if the system call fails.
func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
