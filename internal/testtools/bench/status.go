package bench

import (
	"context"
	"fmt"
	"maps"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/progress"
)

const (
	statusInterval = 250 * time.Millisecond
	// A region of more than largeRegionSize nodes is polled every largeRegionStatusInterval.
	largeRegionSize           = 20
	largeRegionStatusInterval = time.Second
	statusTimeout             = time.Second
	cpuCounter                = "cpu_microseconds"
	// payeeTableInterval is the time without growth after which the payee tables count as full. A node polls every 100 ms.
	payeeTableInterval = 500 * time.Millisecond
)

// statusMonitor polls every node for its counters and the state of its links.
type statusMonitor struct {
	clock
	regions []*monitoredRegion

	mutex sync.Mutex
	// nodes is keyed by name.
	nodes map[string]*monitoredNode
	// counters and countersBySecond hold increases since each node's first answer, summed over the nodes.
	// countersBySecond also has the maximum of each gauge.
	counters         map[string]uint64
	countersBySecond map[int]map[string]uint64
	maxLagBySecond   map[int]float64
	recovery         recoveryTracker
	// lastMissingReplicaAt is the time of the last sample that set reportsMissingReplica, or 0.
	lastMissingReplicaAt time.Duration
	// loadEnd is when the nodes' usage stops being updated.
	loadEnd time.Duration
}

type monitoredRegion struct {
	client *client.Client
	// nodeCount is the number of nodes in the last poll.
	nodeCount atomic.Int64
	// pollMutex orders a node's samples, since a sample out of order would look like a restart.
	pollMutex sync.Mutex
}

// monitoredNode is a node's last sample.
type monitoredNode struct {
	counters map[string]uint64
	usage    NodeUsage
	// reportsMissingReplica means that a replica in the node's region is on a dead node, or is being re-created.
	reportsMissingReplica bool
}

func newStatusMonitor(clients []*client.Client, clock clock) *statusMonitor {
	monitor := &statusMonitor{
		clock: clock, nodes: map[string]*monitoredNode{}, counters: map[string]uint64{}, countersBySecond: map[int]map[string]uint64{},
		maxLagBySecond: map[int]float64{}, recovery: recoveryTracker{shards: map[shardKey]shardHealth{}},
	}
	for _, regionClient := range clients {
		monitor.regions = append(monitor.regions, &monitoredRegion{client: regionClient})
	}
	return monitor
}

// noSecond attributes a sample to no second of the load.
const noSecond = -1

// pollAllNodes polls each node once and returns the counters' increases so far.
func (m *statusMonitor) pollAllNodes(ctx context.Context) map[string]uint64 {
	var polls sync.WaitGroup
	for region := range m.regions {
		polls.Go(func() { m.pollRegion(ctx, region, noSecond) })
	}
	polls.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.counters)
}

// startPolling polls each node at multiples of the interval after start, until ctx ends. A poll that a silent node has
// delayed starts at once.
func (m *statusMonitor) startPolling(ctx context.Context, group *sync.WaitGroup, start, duration time.Duration) {
	m.loadEnd = start + duration + statusInterval/2
	for _, node := range m.nodes {
		node.usage.firstSampleAt = start
	}
	for region := range m.regions {
		interval := statusInterval
		if m.regions[region].nodeCount.Load() > largeRegionSize {
			interval = largeRegionStatusInterval
		}
		group.Go(func() {
			for dueAt := interval; sleepFor(ctx, start+dueAt-m.Now()); dueAt += interval {
				dueAt = (m.Now() - start).Truncate(interval)
				m.pollRegion(ctx, region, int((dueAt-interval)/time.Second))
			}
		})
	}
}

func (m *statusMonitor) pollRegion(ctx context.Context, index, second int) {
	region := m.regions[index]
	region.pollMutex.Lock()
	defer region.pollMutex.Unlock()
	pollCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var nodeCount atomic.Int64
	region.client.VisitStatuses(pollCtx, func(report client.NodeReport) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if nodeCount.Add(1); ctx.Err() == nil {
			m.addSample(report.Name, report.Status, second, m.Now())
		}
	})
	region.nodeCount.Store(nodeCount.Load())
}

// addSample requires mutex. It takes a nil status for a node that did not answer.
func (m *statusMonitor) addSample(name string, status *pb.NodeStatus, second int, now time.Duration) {
	if m.nodes[name] == nil {
		m.nodes[name] = &monitoredNode{}
	}
	node := m.nodes[name]
	if node.reportsMissingReplica = status.GetCounters()[deadReplicaGauge]+status.GetCounters()[recreationGauge] > 0; node.reportsMissingReplica {
		m.lastMissingReplicaAt = now
	}
	if status == nil {
		return
	}
	m.addCounters(node, status, second, now)
	m.recovery.addSample(status, now)
	for _, peer := range status.GetPeers() {
		m.maxLagBySecond[second] = max(m.maxLagBySecond[second], peer.GetLagSeconds())
	}
}

// waitForHistory returns once no shard lacks history, or once the backlog has not shrunk for timeout.
func (m *statusMonitor) waitForHistory(ctx context.Context, timeout time.Duration, display *progress.Display) {
	lowest, progressAt := int64(math.MaxInt64), m.Now()
	var initial int64
	for {
		m.pollAllNodes(ctx)
		m.mutex.Lock()
		backlog := m.recovery.total.historyBacklogBytes
		m.mutex.Unlock()
		if backlog < lowest {
			lowest, progressAt = backlog, m.Now()
		}
		if backlog == 0 || m.Now()-progressAt >= timeout || !sleepFor(ctx, statusInterval) {
			return
		}
		if initial == 0 {
			initial = backlog
			display.StartPhase("waiting for the history", initial)
		}
		display.UpdatePhase(initial-backlog, nil)
	}
}

// waitForPayeeTables returns once the nodes' payee tables have stopped growing, or have not been larger for SettleTimeout. Many shards open
// accounts faster than each node copies them, and under load the copy would take minutes.
func (r *run) waitForPayeeTables(ctx context.Context) {
	monitor := newStatusMonitor(r.cluster.clients, r.clock)
	r.progress.StartPhase("waiting for the payee tables", int64(r.workload.GetOptions().AccountCount))
	var previousCount, highestCount uint64
	for deadline := r.Now() + r.SettleTimeout; r.Now() < deadline; {
		monitor.pollAllNodes(ctx)
		var entryCount, tableCount uint64
		for _, node := range monitor.nodes {
			entryCount += node.counters[payeeTableGauge]
			tableCount += min(node.counters[payeeTableGauge], 1) // A node without a shard has none.
		}
		if entryCount == previousCount || !sleepFor(ctx, payeeTableInterval) {
			return
		}
		if previousCount = entryCount; entryCount > highestCount {
			highestCount, deadline = entryCount, r.Now()+r.SettleTimeout
		}
		r.progress.UpdatePhase(int64(entryCount/max(tableCount, 1)), nil)
	}
}

// addCounters treats a decrease of the CPU counter as a restart, after which every counter of the process began at 0.
func (m *statusMonitor) addCounters(node *monitoredNode, status *pb.NodeStatus, second int, now time.Duration) {
	previous, counters := node.counters, status.GetCounters()
	if node.counters = counters; previous == nil {
		node.usage = newNodeUsage(status, now)
		return
	}
	hasRestarted := counters[cpuCounter] < previous[cpuCounter]
	// The first poll after the load also counts if the load was too short for any other.
	isDuringLoad := now <= m.loadEnd || node.usage.increases[cpuCounter] == 0
	if m.countersBySecond[second] == nil {
		m.countersBySecond[second] = map[string]uint64{}
	}
	for name, increase := range counters {
		if isGauge(name) {
			m.countersBySecond[second][name] = max(m.countersBySecond[second][name], increase)
			continue
		}
		if !hasRestarted || strings.HasPrefix(name, machinePrefix) {
			increase -= min(previous[name], increase)
		}
		m.counters[name] += increase
		if m.countersBySecond[second][name] += increase; isDuringLoad {
			node.usage.increases[name] += increase
		}
	}
	if isDuringLoad {
		node.usage.addSample(status, now)
	}
}

// fetchShardCount asks the nodes for up to SettleTimeout.
func (r *run) fetchShardCount(ctx context.Context) (int, error) {
	for deadline := r.Now() + r.SettleTimeout; ; {
		for _, regionClient := range r.cluster.clients {
			pollCtx, cancel := context.WithTimeout(ctx, statusTimeout)
			reports := regionClient.GetStatus(pollCtx)
			cancel()
			for _, report := range reports {
				if count := report.Status.GetShardCount(); count > 0 {
					return int(count), nil
				}
			}
		}
		if !sleepFor(ctx, statusInterval) {
			return 0, ctx.Err()
		}
		if r.Now() > deadline {
			return 0, fmt.Errorf("no node has reported its shard_count within %v", r.SettleTimeout)
		}
	}
}
