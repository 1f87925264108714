package client

import "time"

const (
	// maxUnansweredOperations is the number of operations at which a server stops reading a stream. Staying within it
	// keeps probes answered, so that a busy node is not taken for a silent one.
	maxUnansweredOperations = 4 * MaxBatchOperations
	minWindowSize           = 32
	// acceptedPerIncrease is how many operations an overloaded node accepts for each that it has to reject.
	acceptedPerIncrease = 8
	// windowLifetime is how long the window applies after the last rejection.
	windowLifetime = time.Second
)

// sendWindow limits the unanswered operations on the stream to an overloaded node. Back-off alone leaves the node to
// reject every new operation several times, which takes the CPU that it lacks. The zero value is a fully open window.
type sendWindow struct {
	size       float64
	expiryTime time.Time
}

func (w *sendWindow) getSize(now time.Time) int {
	if !now.Before(w.expiryTime) {
		return maxUnansweredOperations
	}
	return min(int(w.size), maxUnansweredOperations)
}

// observeResults takes the results of one message. unansweredCount includes them.
func (w *sendWindow) observeResults(now time.Time, unansweredCount, acceptedCount, rejectedCount int) {
	if rejectedCount > 0 {
		w.size = float64(max(minWindowSize, min(w.getSize(now), unansweredCount)-rejectedCount))
		w.expiryTime = now.Add(windowLifetime)
	}
	w.size += float64(acceptedCount) / acceptedPerIncrease
}
