package bench

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

const (
	heapGauge        = "heap_bytes"
	residentGauge    = "resident_bytes"
	diskGauge        = "disk_used_bytes"
	payeeTableGauge  = "payee_table_entries"
	payeeSliceGauge  = "payee_table_slices"
	deadReplicaGauge = "dead_replicas"
	recreationGauge  = "recreating_groups"
	// machinePrefix marks the counters that a restart of the process does not reset.
	machinePrefix = "machine_"
)

// isGauge tells a size, such as heap_bytes, from a total, such as wan_bytes_sent.
func isGauge(counterName string) bool {
	return strings.HasSuffix(counterName, "_bytes") || slices.Contains([]string{payeeTableGauge, payeeSliceGauge, deadReplicaGauge, recreationGauge}, counterName)
}

// NodeUsage describes one node from its last sample before the load to its last sample during the load.
type NodeUsage struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Role is a key of Report.PerRole.
	Role string `json:"role"`
	// ClientLateness describes the payments that clients sent to this node.
	ClientLateness Lateness `json:"client_lateness"`
	// LedShards lists the shards whose ShardReport names this node, and Summary describes their payments.
	LedShards []int `json:"led_shards"`
	Summary
	NodeRates
	FirstHeapBytes     uint64 `json:"first_heap_bytes"`
	LastHeapBytes      uint64 `json:"last_heap_bytes"`
	FirstResidentBytes uint64 `json:"first_resident_bytes"`
	LastResidentBytes  uint64 `json:"last_resident_bytes"`
	FirstDiskUsedBytes uint64 `json:"first_disk_used_bytes"`
	LastDiskUsedBytes  uint64 `json:"last_disk_used_bytes"`

	isGateway        bool
	replicatedShards []int
	firstSampleAt    time.Duration
	// increases holds the increase of each counter.
	increases map[string]uint64
	// leaderSampleCounts counts, by shard, the samples in which the node was its leader.
	leaderSampleCounts map[int]int
}

// NodeRates is derived from one node's counters. A share is 1 for one core.
type NodeRates struct {
	CPUShare float64 `json:"cpu_share"`
	// EventLoopShare is the share of the time in which the event loop ran a turn, or was preempted in one.
	EventLoopShare float64 `json:"event_loop_share"`
	// SyncShare is the share of the time in which a sync of the write-ahead log was in progress.
	SyncShare  float64             `json:"sync_share"`
	MachineUse MachineUse[float64] `json:"machine_use"`
	// The next five describe the node's whole Linux machine. Packets are those of the interface with its peer address, or else of the first.
	MachineCPUShare          float64 `json:"machine_cpu_share"`
	StolenCPUShare           float64 `json:"stolen_cpu_share"`
	PacketsSentPerSecond     float64 `json:"packets_sent_per_second"`
	PacketsReceivedPerSecond float64 `json:"packets_received_per_second"`
	ContextSwitchesPerSecond float64 `json:"context_switches_per_second"`
	SyncsPerSecond           float64 `json:"syncs_per_second"`
	// RoundsPerSecond counts the Raft entries that the node proposed.
	RoundsPerSecond float64            `json:"rounds_per_second"`
	StageMeanMs     map[string]float64 `json:"stage_mean_ms"`
	// The product of the next two compares the machines of one shard's replicas.
	ApplyNanosecondsPerByte float64 `json:"apply_nanoseconds_per_byte"`
	TickIntervalMs          float64 `json:"tick_interval_ms"`
	LateCommitShare         float64 `json:"late_commit_share"`
	SpeedHandoverCount      uint64  `json:"speed_handover_count"`
}

func newNodeUsage(status *pb.NodeStatus, now time.Duration) NodeUsage {
	return NodeUsage{
		Name: status.GetName(), Region: status.GetRegion(), LedShards: []int{},
		FirstHeapBytes: status.GetCounters()[heapGauge], FirstResidentBytes: status.GetCounters()[residentGauge],
		FirstDiskUsedBytes: status.GetCounters()[diskGauge], firstSampleAt: now, increases: map[string]uint64{}, leaderSampleCounts: map[int]int{},
	}
}

// addSample requires that increases includes status.
func (u *NodeUsage) addSample(status *pb.NodeStatus, now time.Duration) {
	u.LastHeapBytes, u.LastResidentBytes = status.GetCounters()[heapGauge], status.GetCounters()[residentGauge]
	u.LastDiskUsedBytes = status.GetCounters()[diskGauge]
	getRate := func(name string) float64 {
		return computeRatio(float64(u.increases[name]), (now - u.firstSampleAt).Seconds())
	}
	u.isGateway, u.replicatedShards = status.GetGateway(), listReplicatedShards(status)
	u.NodeRates = NodeRates{
		MachineUse: computeMachineUse(getRate, status.GetCounters()["machine_cpus"]),
		CPUShare:   getRate(cpuCounter) / 1e6, MachineCPUShare: getRate("machine_cpu_microseconds") / 1e6,
		StolenCPUShare: getRate("machine_stolen_microseconds") / 1e6, ContextSwitchesPerSecond: getRate("machine_context_switches"),
		PacketsSentPerSecond: getRate("machine_packets_sent"), PacketsReceivedPerSecond: getRate("machine_packets_received"),
		EventLoopShare: getRate("stage_turn_microseconds") / 1e6, SyncShare: getRate("stage_sync_microseconds") / 1e6,
		SyncsPerSecond: getRate("syncs"), RoundsPerSecond: getRate("entries_proposed"), StageMeanMs: computeStageMeans(u.increases),
		ApplyNanosecondsPerByte: computeRatio(getRate("apply_nanoseconds"), getRate("entry_bytes_applied")),
		TickIntervalMs:          computeRatio(1000*float64(len(status.GetReplicas())), getRate("replica_ticks")),
		LateCommitShare:         computeRatio(getRate("late_commits"), getRate("entries_proposed")), SpeedHandoverCount: u.increases["speed_handovers"],
	}
	for _, shard := range listLedShards(status) {
		u.leaderSampleCounts[shard]++
	}
}

// computeStageMeans divides each counter stage_NAME_microseconds by stage_NAME_count, and returns milliseconds by NAME.
func computeStageMeans(counters map[string]uint64) map[string]float64 {
	means := map[string]float64{}
	for counterName, count := range counters {
		stem, isCount := strings.CutSuffix(counterName, "_count")
		if stage, isStage := strings.CutPrefix(stem, "stage_"); isCount && isStage && count > 0 {
			means[stage] = float64(counters[stem+"_microseconds"]) / float64(count) / 1000
		}
	}
	return means
}

// UsageSummary holds maxima and means of NodeUsage over the nodes.
type UsageSummary struct {
	MeanNodeCPUShare   float64 `json:"mean_node_cpu_share"`
	MaxNodeCPUShare    float64 `json:"max_node_cpu_share"`
	MeanEventLoopShare float64 `json:"mean_event_loop_share"`
	MaxEventLoopShare  float64 `json:"max_event_loop_share"`
	// MeanSyncMs is the mean over all syncs of all nodes.
	MeanSyncMs            float64 `json:"mean_sync_ms"`
	MaxFirstHeapBytes     uint64  `json:"max_first_heap_bytes"`
	MaxLastHeapBytes      uint64  `json:"max_last_heap_bytes"`
	MaxFirstResidentBytes uint64  `json:"max_first_resident_bytes"`
	MaxLastResidentBytes  uint64  `json:"max_last_resident_bytes"`
}

// addNodeUsage lists the nodes that answered, the busiest first. Polling must have stopped.
func (r *Report) addNodeUsage(monitor *statusMonitor, duration time.Duration) {
	for _, node := range monitor.nodes {
		if node.counters != nil {
			r.PerNode = append(r.PerNode, node.usage)
		}
	}
	slices.SortFunc(r.PerNode, func(a, b NodeUsage) int { return cmp.Compare(b.CPUShare, a.CPUShare) })
	r.assignLeaders(duration)
	r.addRoles()
	var syncShare, syncsPerSecond float64
	for _, usage := range r.PerNode {
		r.MeanEventLoopShare += usage.EventLoopShare / float64(len(r.PerNode))
		r.MaxEventLoopShare = max(r.MaxEventLoopShare, usage.EventLoopShare)
		syncShare, syncsPerSecond = syncShare+usage.SyncShare, syncsPerSecond+usage.SyncsPerSecond
		r.MeanNodeCPUShare += usage.CPUShare / float64(len(r.PerNode))
		r.MaxNodeCPUShare = max(r.MaxNodeCPUShare, usage.CPUShare)
		r.MaxFirstHeapBytes, r.MaxLastHeapBytes = max(r.MaxFirstHeapBytes, usage.FirstHeapBytes), max(r.MaxLastHeapBytes, usage.LastHeapBytes)
		r.MaxFirstResidentBytes = max(r.MaxFirstResidentBytes, usage.FirstResidentBytes)
		r.MaxLastResidentBytes = max(r.MaxLastResidentBytes, usage.LastResidentBytes)
	}
	r.MeanSyncMs = 1000 * computeRatio(syncShare, syncsPerSecond)
}

// ConfigureGC paces the process's garbage collector unless GOGC or GOMEMLIMIT is set. The record is pointer-free and
// can fill most of the memory, so the heap may grow only a little beyond it. The returned ballast, which the caller
// keeps alive and which is never resident, keeps a small heap from being collected constantly: a collection takes all cores,
// so it must run for well under 1% of the time to stay out of the lag's 99th percentile. See journal/load-generator.md.
func ConfigureGC() (ballast []byte) {
	const gcPercent, ballastSizePerCore, maxCoreCount = 25, 512 << 20, 8
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	debug.SetGCPercent(gcPercent)
	return make([]byte, ballastSizePerCore*min(runtime.GOMAXPROCS(0), maxCoreCount))
}

// getProcessCPUTime returns 0 if the system call fails.
func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
