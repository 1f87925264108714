// Package pace decides how often a node and its clients exchange messages, which cost it far more than their contents. It has no
// clock of its own, so the simulator runs it too. journal/client-pace.md and journal/gateway-role.md have the measurements.
package pace

import (
	"math"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/balancing"
)

const (
	// A node with replicas lengthens its interval between these utilizations. Payments turn late at about the second.
	relaxedUtilization, loadedUtilization = 0.4, 0.65
	// A gateway's interval grows from 0 to timing.MaxBatchInterval between these. Its batches to the leaders take a part of
	// each payment's time already, so it reaches the long intervals only when the alternative is a queue.
	relaxedGatewayUtilization, saturatedGatewayUtilization = 0.45, 0.95
	// smoothingFactor is the weight of one period's utilization, which the kernel counts in only 20 ticks.
	smoothingFactor = 0.4
	// The relief rises by at most reliefStep per period, and stays 0 for the staleSampleCount samples that predate new streams.
	reliefStep, staleSampleCount = 0.1, 2
	// maxReliefFactor bounds the messages that a node gets before it notices a surge, or that its machine has become slow.
	maxReliefFactor = 3
	// maxLeaderInterval limits the square root rule, so that a payment has the time for its round and its commit.
	maxLeaderInterval = 15 * time.Millisecond
	// intervalPerStream limits a loaded node to 1,333 packets per second for its streams, until timing.MaxBatchInterval applies.
	intervalPerStream = 1500 * time.Microsecond
	// A stream is busy if it sends busyBatchCount batches in one period, which timing.MaxBatchInterval still allows.
	period         = 200 * time.Millisecond
	busyBatchCount = 6
	// maxDirectStreamCount is the number of equally busy streams that a loaded leader serves itself.
	maxDirectStreamCount = 8
)

// NodeState is what a Pacer needs to know from the node's core. It is set once per period.
type NodeState struct {
	// RoundInterval is the current least time between two Raft rounds, or 0 if the node's replicas ask for no interval.
	RoundInterval time.Duration
	// Utilization is the busy fraction of the CPU in the last period.
	Utilization float64
	// IsLeader means that the node leads a shard.
	IsLeader, IsGateway bool
	// SettingsDigest changes with the region's nodes and the revoked certificates.
	SettingsDigest uint32
}

// Advice is what a node tells the client of one stream.
type Advice struct {
	// NodeState has the smoothed Utilization.
	NodeState
	// BatchInterval is the least time between two batches, or 0 for none.
	BatchInterval time.Duration
	// StreamCount is the number of the node's open streams.
	StreamCount int
	// IsNotServing means that the node is a gateway that drains, or knows no leader.
	IsNotServing bool
	// PrefersGateways means that the node is a loaded leader, and that the stream has a small share of its clients' operations.
	PrefersGateways bool
}

// Pacer advises the clients of a node's Execute streams. It is safe for concurrent use, and asks for nothing until SetNodeState.
//
// The interval follows the node's utilization, so clients wait only while that saves CPU time which the node lacks. The control is
// proportional: a loaded gateway stays more utilized than its peers, which lowers its weight in the routes.
type Pacer struct {
	// Routes advises all clients, also those without a stream.
	Routes balancing.Advisor

	mutex        sync.Mutex
	state        NodeState
	streamCount  int
	isNotServing bool
	// busyStreams counts the streams that became busy, and operations those of all streams.
	busyStreams, operations periodCounter
	// relief, up to 1, is how far the interval of a node with replicas has moved from getLoadedInterval to the shortest. It was
	// measured with about measuredStreamCount busy streams. More streams would overload the node before a sample shows it, so
	// they reset the relief.
	relief, measuredStreamCount float64
}

// Stream is a Pacer's state for one stream.
type Stream struct{ batches, operations periodCounter }

// periodCounter counts events in the period with the given index, and in the one before.
type periodCounter struct {
	index             int64
	current, previous int
}

func (c *periodCounter) addEvents(index int64, count int) {
	if index > c.index+1 {
		c.current = 0
	}
	if index > c.index {
		c.index, c.current, c.previous = index, 0, c.current
	}
	c.current += count
}

// SetNodeState takes the state at the end of a period.
func (p *Pacer) SetNodeState(state NodeState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.relief = min(p.relief+reliefStep, 1-getPressure(state.Utilization, relaxedUtilization, loadedUtilization))
	state.Utilization = p.state.Utilization + smoothingFactor*(min(state.Utilization, 1)-p.state.Utilization)
	p.state = state
	p.measuredStreamCount = max(float64(p.busyStreams.previous), (1-reliefStep)*p.measuredStreamCount)
}

// SetServing sets Advice.IsNotServing, which must not wait for the end of a period.
func (p *Pacer) SetServing(isServing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isNotServing = !isServing
}

// AddStreams takes 1 when a stream opens, and -1 when it closes.
func (p *Pacer) AddStreams(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.streamCount += count
}

// ObserveBatch counts a batch that arrived on stream at the monotonic time now. A probe has no operations, and only gets the advice.
func (p *Pacer) ObserveBatch(stream *Stream, operationCount int, now time.Duration) Advice {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, batchCount, busyCount := int64(now/period), min(operationCount, 1), 0
	if stream.batches.addEvents(index, batchCount); stream.batches.current == busyBatchCount {
		busyCount = batchCount
	}
	if p.busyStreams.addEvents(index, busyCount); float64(p.busyStreams.current) > 1.5*p.measuredStreamCount+1 {
		p.relief = -staleSampleCount * reliefStep
	}
	stream.operations.addEvents(index, operationCount)
	p.operations.addEvents(index, operationCount)
	isMinor := maxDirectStreamCount*(stream.operations.current+stream.operations.previous) < p.operations.current+p.operations.previous
	return Advice{
		NodeState: p.state, BatchInterval: p.getBatchInterval(), StreamCount: p.streamCount, IsNotServing: p.isNotServing,
		PrefersGateways: p.state.IsLeader && p.state.Utilization > relaxedUtilization && operationCount > 0 && isMinor,
	}
}

func (p *Pacer) getBatchInterval() time.Duration {
	if p.state.IsGateway {
		return time.Duration(getPressure(p.state.Utilization, relaxedGatewayUtilization, saturatedGatewayUtilization) * float64(timing.MaxBatchInterval))
	}
	if p.state.RoundInterval == 0 {
		return 0
	}
	longest := p.getLoadedInterval()
	return longest - time.Duration(max(0, p.relief)*float64(longest-max(p.state.RoundInterval, longest/maxReliefFactor)))
}

// getLoadedInterval is the longest useful interval of a node with replicas. The load of a node with one stream has other causes.
//
// A leader's CPU time for messages grows with busy streams over interval, and each operation's wait with interval. An interval in
// proportion to the square root of the stream count minimizes their sum.
func (p *Pacer) getLoadedInterval() time.Duration {
	interval, streamCount := p.state.RoundInterval, max(1, p.busyStreams.current, p.busyStreams.previous)
	if p.state.IsLeader {
		interval = min(time.Duration(math.Sqrt(float64(streamCount))*float64(interval)), maxLeaderInterval)
	}
	return min(max(interval, time.Duration(streamCount)*intervalPerStream), timing.MaxBatchInterval)
}

// getPressure returns where utilization lies between two others, from 0 to 1.
func getPressure(utilization, lowUtilization, highUtilization float64) float64 {
	return min(max((utilization-lowUtilization)/(highUtilization-lowUtilization), 0), 1)
}
