package wan

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/testtools/topology"
)

const (
	// segmentSize is the TCP payload of a 1500-byte packet.
	segmentSize = 1448
	// minRetransmissionTimeout is what Linux adds to the round trip to get the retransmission timeout.
	minRetransmissionTimeout = 200 * time.Millisecond
	// maxLossStall bounds the back-off, so that heavy loss stops affecting a stream soon after a heal.
	maxLossStall = 2 * time.Second
	// maxQueueDelay is how far one connection may reserve a capped link ahead of time.
	maxQueueDelay = 4 * time.Millisecond
)

// link is one direction between two regions, shared by all connections between them.
type link struct {
	delay, jitter   time.Duration
	bytesPerSecond  float64
	baseLossPercent float64
	state           atomic.Pointer[linkState]

	mutex sync.Mutex
	// idleTime is when a capped link will have transmitted all bytes reserved so far.
	idleTime time.Time
}

type linkFaults struct {
	isPartitioned bool
	lossPercent   float64
}

// linkState is immutable. Its replaced channel closes when a newer state is published.
type linkState struct {
	faults          linkFaults
	lossProbability float64
	isBlocked       bool
	// resumeTime is the earliest delivery after the last block: held bytes still have to cross the link.
	resumeTime time.Time
	replaced   chan struct{}
}

func newLink(properties topology.Link) *link {
	l := &link{
		delay:           properties.GetOneWayDelay(),
		jitter:          properties.GetJitter(),
		bytesPerSecond:  properties.GetBytesPerSecond(),
		baseLossPercent: properties.LossPercent,
	}
	l.state.Store(l.newState(linkFaults{}))
	return l
}

func (l *link) newState(faults linkFaults) *linkState {
	loss := 1 - (1-l.baseLossPercent/100)*(1-faults.lossPercent/100)
	return &linkState{
		faults: faults, lossProbability: loss, isBlocked: faults.isPartitioned || loss >= 1, replaced: make(chan struct{}),
	}
}

func (l *link) updateFaults(update func(*linkFaults)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.state.Load()
	faults := previous.faults
	update(&faults)
	next := l.newState(faults)
	next.resumeTime = previous.resumeTime
	if previous.isBlocked {
		next.resumeTime = time.Now().Add(l.delay)
	}
	l.state.Store(next)
	close(previous.replaced)
}

func (l *link) isBlocked() bool { return l.state.Load().isBlocked }

// waitUntilPassable waits until the link can deliver. It returns false if ctx ends first.
func (l *link) waitUntilPassable(ctx context.Context) bool {
	for ctx.Err() == nil {
		state := l.state.Load()
		if state.isBlocked {
			select {
			case <-state.replaced:
			case <-ctx.Done():
			}
		} else if sleepUntil(ctx, state.resumeTime) && l.state.Load() == state {
			return true
		}
	}
	return false
}

// getMaxReadSize keeps one reservation of a capped link short, so that a bulk connection cannot delay the others.
func (l *link) getMaxReadSize() int {
	if l.bytesPerSecond == 0 {
		return blockSize
	}
	return max(segmentSize, int(l.bytesPerSecond*maxQueueDelay.Seconds()/2))
}

// reserveBandwidth returns when the last of byteCount bytes offered at now leaves the sender.
func (l *link) reserveBandwidth(now time.Time, byteCount int) time.Time {
	if l.bytesPerSecond == 0 {
		return now
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.idleTime.Before(now) {
		l.idleTime = now
	}
	l.idleTime = l.idleTime.Add(time.Duration(float64(byteCount) / l.bytesPerSecond * float64(time.Second)))
	return l.idleTime
}

// sampleDelay draws the one-way delay of byteCount bytes on a stream that was idle for idleDuration before them.
// On a busy stream, later segments expose a loss within one round trip. An idle stream needs the retransmission
// timeout, which doubles each time that the retransmission is lost too.
func (l *link) sampleDelay(random *rand.Rand, byteCount int, idleDuration time.Duration) time.Duration {
	delay := l.delay
	if l.jitter > 0 {
		delay += time.Duration(random.Int64N(int64(l.jitter)))
	}
	state := l.state.Load()
	if state.isBlocked || state.lossProbability == 0 {
		return delay
	}
	segmentCount := max(1, (byteCount+segmentSize-1)/segmentSize)
	if random.Float64() < math.Pow(1-state.lossProbability, float64(segmentCount)) {
		return delay
	}
	roundTrip := 2 * l.delay
	timeout := roundTrip + minRetransmissionTimeout
	stall := timeout
	if segmentCount > 1 || idleDuration < roundTrip {
		stall = roundTrip
	}
	for ; stall < maxLossStall && random.Float64() < state.lossProbability; timeout *= 2 {
		stall += timeout
	}
	return delay + min(stall, max(maxLossStall, roundTrip))
}
