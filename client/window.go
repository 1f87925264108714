package client

import (
	"math"
	"time"
)

const (
	// maxUnansweredOperations is the number of operations at which a server stops reading a stream. Staying within it
	// keeps probes answered, so that a busy node is not taken for a silent one.
	maxUnansweredOperations = 4 * MaxBatchOperations
	minWindowSize           = 32
	// acceptedPerIncrease is how many operations an overloaded node accepts for each that it has to reject.
	acceptedPerIncrease = 8
	// windowDoublingTime is how fast the window opens after the last rejection.
	windowDoublingTime = time.Second
	// While there are recent calls, the backlog fills the window only up to its size at the last rejection over
	// backlogWindowDivisor. That limit opens slowly, since a full window would keep the latency of the overload.
	backlogWindowDivisor = 16
	backlogDoublingTime  = 4 * time.Second
)

// sendWindow limits the unanswered operations on the stream to an overloaded node. Back-off alone leaves the node to
// reject every new operation several times, which takes the CPU that it lacks. The zero value is a fully open window.
type sendWindow struct {
	// rejectionSize is the size after the last rejection, and acceptedCount the number of other results since.
	rejectionSize, acceptedCount int
	rejectionTime                time.Time
}

func (w *sendWindow) getSize(now time.Time) int {
	return w.growSize(w.rejectionSize+w.acceptedCount/acceptedPerIncrease, windowDoublingTime, now)
}

func (w *sendWindow) getBacklogSize(now time.Time) int {
	return w.growSize(max(minWindowSize, w.rejectionSize/backlogWindowDivisor), backlogDoublingTime, now)
}

func (w *sendWindow) growSize(size int, doublingTime time.Duration, now time.Time) int {
	if w.rejectionSize == 0 {
		return maxUnansweredOperations
	}
	return int(min(float64(size)*math.Exp2(float64(now.Sub(w.rejectionTime))/float64(doublingTime)), maxUnansweredOperations))
}

// observeResults takes the results of one message. unansweredCount includes them.
func (w *sendWindow) observeResults(now time.Time, unansweredCount, acceptedCount, rejectedCount int) {
	if rejectedCount > 0 {
		*w = sendWindow{rejectionSize: max(minWindowSize, min(w.getSize(now), unansweredCount)-rejectedCount), rejectionTime: now}
	}
	w.acceptedCount = min(w.acceptedCount+acceptedCount, acceptedPerIncrease*maxUnansweredOperations)
}
