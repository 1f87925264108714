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
	// exclusiveQueueDelay applies instead while no light client shares the leader. A cut takes a dozen commits,
	// so a longer delay would hold up replication. The base latency applies if that is more.
	exclusiveQueueDelay = 60 * time.Millisecond
	// idleLifetime is how long a window that is mostly unused keeps its size, unless it is shared.
	idleLifetime = time.Second
	// standingQueueAge is how long every commit must exceed that delay before the window shrinks. A shorter stall says nothing about the window.
	standingQueueAge = 250 * time.Millisecond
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
	// fastCommitTime is that of the last commit within the exclusive target, and busyTime the end of the last period that used half the window.
	fastCommitTime, busyTime time.Duration

	// These describe the current period. wasFull means that a write has waited, and peakCount is the most that were proposed.
	periodEnd, latencySum  time.Duration
	commitCount, peakCount int
	wasFull                bool
	// writeCount writes have been applied, and otherCount reads and rejected writes served.
	writeCount, otherCount int
}

// observeCommit takes the time from the first command of an entry until it was applied.
func (w *window) observeCommit(now, latency time.Duration, state sharingState) {
	exclusiveTarget := w.baseLatency + max(exclusiveQueueDelay, w.baseLatency)
	if w.getOwnLatency(latency) <= exclusiveTarget {
		w.fastCommitTime = now
	}
	w.latencySum += latency
	if w.commitCount++; now < w.periodEnd {
		return
	}
	meanLatency := w.latencySum / time.Duration(w.commitCount)
	if w.size == minWindowSize || w.peakCount <= minWindowSize {
		w.baseLatency += (meanLatency - w.baseLatency) / baseLatencyPeriods
	}
	if meanLatency = w.getOwnLatency(meanLatency); w.wasFull || 2*w.peakCount > w.size {
		w.busyTime = now
	}
	// A large window can delay the commits without being full.
	isShared, isLoaded := state == shared, w.wasFull || w.peakCount > initialWindowSize
	switch {
	case isShared && isLoaded:
		w.scaleSize(w.baseLatency+max(sharedQueueDelay, w.baseLatency/4), meanLatency, 0.5, 1.25)
	case isLoaded && now-w.fastCommitTime > standingQueueAge:
		w.scaleSize(exclusiveTarget, meanLatency, 0.75, 1)
	case w.wasFull && state == unconfirmed:
		w.scaleSize(exclusiveTarget, meanLatency, 1, 1.25)
	case w.wasFull:
		w.scaleSize(exclusiveTarget, meanLatency, 1, 2)
	case isShared || w.size < initialWindowSize || now-w.busyTime > idleLifetime:
		w.size += (initialWindowSize - w.size) / 2
	}
	w.periodEnd, w.latencySum, w.commitCount, w.peakCount, w.wasFull = now+windowPeriod, 0, 0, 0, false
	w.writeCount, w.otherCount = 0, 0
}

// getOwnLatency leaves out the part of a commit's delay that the period's other calls have caused, at the cost of a write each. A smaller
// window would only give those more of the event loop.
func (w *window) getOwnLatency(latency time.Duration) time.Duration {
	return latency - max(0, latency-w.baseLatency)*time.Duration(w.otherCount)/time.Duration(max(1, w.writeCount+w.otherCount))
}

// scaleSize multiplies the used part of the window by targetLatency/meanLatency, limited to the range from minFactor to maxFactor.
func (w *window) scaleSize(targetLatency, meanLatency time.Duration, minFactor, maxFactor float64) {
	if !w.wasFull {
		w.size = min(w.size, w.peakCount)
	}
	factor := min(max(float64(targetLatency)/float64(meanLatency+1), minFactor), maxFactor)
	w.size = min(max(int(float64(w.size)*factor), minWindowSize), maxWindowSize)
}
