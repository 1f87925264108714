package admission

import "time"

const (
	// minWindowSize fills the rounds of the slowest machines, and costs a light client about a millisecond on any.
	minWindowSize = 1 << 7
	// initialWindowSize is above what payments need without a batch. An idle window returns to it.
	initialWindowSize = 1 << 9
	maxWindowSize     = 1 << 14
	windowPeriod      = 50 * time.Millisecond
	// sharedQueueDelay is what a client with a backlog may add to the commits of the others, unless a quarter of the base latency is more.
	sharedQueueDelay = 3 * time.Millisecond
	// exclusiveQueueDelay applies instead once every client has had a backlog for sharingLifetime. A cut takes a dozen commits,
	// so a longer delay would hold up replication. Half the base latency applies if that is more.
	exclusiveQueueDelay = 30 * time.Millisecond
	sharingLifetime     = time.Second
	// baseLatencyPeriods is the length of the moving average that gives the base latency.
	baseLatencyPeriods = 8
)

// window is the number of writes that a leader keeps proposed while more are waiting. It is the largest that adds no more than a
// fixed delay to a commit.
//
// The base latency is that of the commits without such a load. It is also measured while the window has its least size, so a slow
// disk or follower, which a smaller window does not help, shrinks it only for a few periods.
type window struct {
	size        int
	baseLatency time.Duration
	// sharedUntil is sharingLifetime after the last write of a client without a backlog, while another had one.
	sharedUntil time.Duration

	// These describe the current period. wasFull means that a write has waited, and peakCount is the most that were proposed.
	periodEnd, latencySum  time.Duration
	commitCount, peakCount int
	wasFull                bool
}

// observeCommit takes the time from the first command of an entry until it was applied.
func (w *window) observeCommit(now, latency time.Duration) {
	w.latencySum += latency
	if w.commitCount++; now < w.periodEnd {
		return
	}
	meanLatency := w.latencySum / time.Duration(w.commitCount)
	if w.size == minWindowSize || w.peakCount <= minWindowSize {
		w.baseLatency += (meanLatency - w.baseLatency) / baseLatencyPeriods
	}
	delay := max(exclusiveQueueDelay, w.baseLatency/2)
	if now < w.sharedUntil {
		delay = max(sharedQueueDelay, w.baseLatency/4)
	}
	if w.wasFull {
		factor := float64(w.baseLatency+delay) / float64(meanLatency+1)
		w.size = min(max(int(float64(w.size)*min(max(factor, 0.5), 1.25)), minWindowSize), maxWindowSize)
	} else {
		w.size += (initialWindowSize - w.size) / 2
	}
	w.periodEnd, w.latencySum, w.commitCount, w.peakCount, w.wasFull = now+windowPeriod, 0, 0, 0, false
}
