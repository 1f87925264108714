package bench

import (
	"context"
	"fmt"
	"maps"
	"math"
	"strings"
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

const (
	statusInterval = 250 * time.Millisecond
	// A region of more than largeRegionSize nodes is polled every largeRegionStatusInterval.
	largeRegionSize           = 20
	largeRegionStatusInterval = time.Second
	statusTimeout             = time.Second
	cpuCounter                = "cpu_microseconds"
	// caughtUpLagSeconds is the replication lag of a region that has caught up. An idle region cuts once a second.
	caughtUpLagSeconds = 2
)

// statusMonitor polls every node for its counters and the state of its links.
type statusMonitor struct {
	clock
	regions []*monitoredRegion

	mutex sync.Mutex
	nodes map[nodeKey]*monitoredNode
	// counters and countersBySecond hold increases since each node's first answer, summed over the nodes.
	// countersBySecond also has the maximum of each gauge.
	counters         map[string]uint64
	countersBySecond map[int]map[string]uint64
	// heals holds the times at which a node stopped reporting an unreachable region, in ascending order.
	heals []time.Duration
	// caughtUpAt is the first time after the last heal at which no node lagged, or 0.
	caughtUpAt time.Duration
	// backfilledAt is the first time from caughtUpAt at which no node lacked history, or 0.
	backfilledAt time.Duration
	// historyBacklog is the sum of the nodes' missing history, in bytes.
	historyBacklog uint64
	// unsettledCount is the number of nodes that are partitioned or lag.
	unsettledCount int
	// loadEnd is when the nodes' usage stops being updated.
	loadEnd time.Duration
}

type monitoredRegion struct {
	client *client.Client
	// pollMutex orders a node's samples, since a sample out of order would look like a restart.
	pollMutex sync.Mutex
}

// monitoredNode is a node's last sample.
type monitoredNode struct {
	counters                 map[string]uint64
	isPartitioned, isLagging bool
	historyBacklog           uint64
	usage                    NodeUsage
}

// nodeKey holds the indexes of a region and of one of its nodes.
type nodeKey struct{ region, node int }

func newStatusMonitor(clients []*client.Client, clock clock) *statusMonitor {
	monitor := &statusMonitor{
		clock: clock, nodes: map[nodeKey]*monitoredNode{}, counters: map[string]uint64{}, countersBySecond: map[int]map[string]uint64{},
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

// startPolling polls each node at multiples of the interval after start, until ctx ends.
func (m *statusMonitor) startPolling(ctx context.Context, group *sync.WaitGroup, start, duration time.Duration) {
	m.loadEnd = start + duration + statusInterval/2
	for _, node := range m.nodes {
		node.usage.firstSampleAt = start
	}
	for region := range m.regions {
		interval := statusInterval
		if _, isLarge := m.nodes[nodeKey{region, largeRegionSize}]; isLarge {
			interval = largeRegionStatusInterval
		}
		group.Go(func() {
			for {
				intervalStart := max(m.Now()-start, 0).Truncate(interval)
				if !sleepFor(ctx, start+intervalStart+interval-m.Now()) {
					return
				}
				m.pollRegion(ctx, region, int(intervalStart/time.Second))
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
	reports := region.client.GetStatus(pollCtx)
	if ctx.Err() != nil {
		return
	}
	for nodeIndex, report := range reports {
		m.addSample(nodeKey{index, nodeIndex}, report.Status, second, m.Now())
	}
}

// addSample takes a nil status for a node that did not answer.
func (m *statusMonitor) addSample(key nodeKey, status *pb.NodeStatus, second int, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.nodes[key] == nil {
		m.nodes[key] = &monitoredNode{}
	}
	node := m.nodes[key]
	if status != nil {
		m.addCounters(node, status, second, now)
	}
	wasPartitioned := node.isPartitioned
	if node.isPartitioned || node.isLagging {
		m.unsettledCount--
	}
	m.historyBacklog -= node.historyBacklog
	node.isPartitioned, node.isLagging, node.historyBacklog = false, false, 0
	for _, peer := range status.GetPeers() {
		node.isPartitioned = node.isPartitioned || peer.GetLink() == "unreachable"
		node.isLagging = node.isLagging || peer.GetLagSeconds() > caughtUpLagSeconds
		node.historyBacklog += peer.GetHistoryBacklogBytes()
	}
	m.historyBacklog += node.historyBacklog
	if node.isPartitioned || node.isLagging {
		m.unsettledCount++
	}
	// A node that is down or leads no shard reports no peers, which is not a heal.
	if wasPartitioned && !node.isPartitioned && len(status.GetPeers()) > 0 {
		m.heals, m.caughtUpAt, m.backfilledAt = append(m.heals, now), 0, 0
	}
	if len(m.heals) > 0 && m.caughtUpAt == 0 && m.unsettledCount == 0 {
		m.caughtUpAt = now
	}
	if m.caughtUpAt != 0 && m.backfilledAt == 0 && m.historyBacklog == 0 {
		m.backfilledAt = now
	}
}

// waitForHistory returns once no node lacks history, or once the backlog has not shrunk for timeout.
func (m *statusMonitor) waitForHistory(ctx context.Context, timeout time.Duration) {
	lowest, progressAt := uint64(math.MaxUint64), m.Now()
	for {
		m.pollAllNodes(ctx)
		m.mutex.Lock()
		backlog := m.historyBacklog
		m.mutex.Unlock()
		if backlog < lowest {
			lowest, progressAt = backlog, m.Now()
		}
		if backlog == 0 || m.Now()-progressAt >= timeout || !sleepFor(ctx, statusInterval) {
			return
		}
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

// getLastHeal returns the last heal that was observed up to the given time, or 0. Polling must have stopped.
func (m *statusMonitor) getLastHeal(until time.Duration) (last time.Duration) {
	for _, heal := range m.heals {
		if heal <= until {
			last = heal
		}
	}
	return last
}

// getSecondsSinceHeal returns the time from the last heal to event, or nil if event is 0. Polling must have stopped.
func (m *statusMonitor) getSecondsSinceHeal(event time.Duration) *float64 {
	if event == 0 {
		return nil
	}
	return new((event - m.getLastHeal(event)).Seconds())
}
