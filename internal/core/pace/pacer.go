// Package pace decides how often a one-core node and its clients exchange messages, which cost it far more than their
// contents. It has no clock of its own, so the simulator runs it too. journal/client-pace.md has the measurements.
package pace

import (
	"math"
	"slices"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

const (
	// directStreamCount is the number of busy streams that a leader with spare followers serves itself.
	directStreamCount = 8
	// maxLeaderInterval limits the square root rule, so that a payment has the time for its round and its commit.
	maxLeaderInterval = 15 * time.Millisecond
	// intervalPerStream limits a node to 1,333 packets per second for its streams, until timing.MaxBatchInterval applies.
	intervalPerStream = 1500 * time.Microsecond
	// A stream is busy if it sends busyBatchCount batches in one period, which timing.MaxBatchInterval still allows.
	period         = 200 * time.Millisecond
	busyBatchCount = 6
)

// NodeState is what a Pacer needs to know from the node's core.
type NodeState struct {
	// RoundInterval is the current least time between two Raft rounds.
	RoundInterval time.Duration
	// IsLeader means that the node leads a shard, and SpareFollowers names its followers that can take over streams.
	IsLeader       bool
	SpareFollowers []string
}

// Advice is what a node asks of the client of one stream.
type Advice struct {
	// BatchInterval is the least time between two batches, or 0 for none.
	BatchInterval time.Duration
	// Redirect, if not empty, names the node that should get the stream's operations for timing.RedirectDuration.
	Redirect string
}

// Pacer advises the clients of a node's Execute streams. It is safe for concurrent use, and asks for nothing until SetNodeState.
//
// A leader's CPU time for messages grows with busy streams over interval, and each operation's wait with interval. An
// interval in proportion to the square root of the stream count minimizes their sum. The first directStreamCount busy
// streams each hold a slot. While all slots are held, the other streams are redirected to the followers, which pass their
// calls on inside Raft messages. That takes about a round longer, so a follower asks for a shorter interval.
type Pacer struct {
	mutex                        sync.Mutex
	state                        NodeState
	periodIndex                  int64
	busyCount, previousBusyCount int
	// slotOwners lists at most directStreamCount streams that were busy in this period or the previous one.
	slotOwners      []*Stream
	redirectedCount int
}

// Stream is a Pacer's state for one stream.
type Stream struct {
	// batchCount counts the batches in the period with periodIndex.
	periodIndex, busyPeriodIndex int64
	batchCount                   int
	// redirectNumber spreads the streams over the followers. It is 0 until the first redirect.
	redirectNumber int
}

// SetNodeState takes ownership of state.
func (p *Pacer) SetNodeState(state NodeState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state = state
}

// ObserveBatch counts a batch that arrived on stream at the monotonic time now.
func (p *Pacer) ObserveBatch(stream *Stream, now time.Duration) Advice {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advancePeriod(int64(now / period))
	if stream.periodIndex != p.periodIndex {
		stream.periodIndex, stream.batchCount = p.periodIndex, 0
	}
	if stream.batchCount++; stream.batchCount == busyBatchCount {
		p.busyCount, stream.busyPeriodIndex = p.busyCount+1, p.periodIndex
		if len(p.slotOwners) < directStreamCount && !slices.Contains(p.slotOwners, stream) {
			p.slotOwners = append(p.slotOwners, stream)
		}
	}
	return Advice{p.getBatchInterval(), p.chooseRedirect(stream)}
}

func (p *Pacer) getBatchInterval() time.Duration {
	interval, streamCount := p.state.RoundInterval, max(1, p.busyCount, p.previousBusyCount)
	if interval == 0 {
		return 0
	}
	if p.state.IsLeader {
		interval = min(time.Duration(math.Sqrt(float64(streamCount))*float64(interval)), maxLeaderInterval)
	}
	return min(max(interval, time.Duration(streamCount)*intervalPerStream), timing.MaxBatchInterval)
}

func (p *Pacer) advancePeriod(index int64) {
	if index <= p.periodIndex {
		return
	}
	if index > p.periodIndex+1 {
		p.busyCount = 0
	}
	p.periodIndex, p.busyCount, p.previousBusyCount = index, 0, p.busyCount
	p.slotOwners = slices.DeleteFunc(p.slotOwners, func(owner *Stream) bool { return owner.busyPeriodIndex < index-1 })
}

func (p *Pacer) chooseRedirect(stream *Stream) string {
	if len(p.state.SpareFollowers) == 0 || len(p.slotOwners) < directStreamCount || slices.Contains(p.slotOwners, stream) {
		return ""
	}
	if stream.redirectNumber == 0 {
		p.redirectedCount++
		stream.redirectNumber = p.redirectedCount
	}
	return p.state.SpareFollowers[stream.redirectNumber%len(p.state.SpareFollowers)]
}
