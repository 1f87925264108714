package server

import (
	"math"
	"sync"
	"time"
)

const (
	// A stream is busy if it sends busyBatchCount batches in one pacePeriod, which MaxBatchInterval still allows.
	pacePeriod     = 200 * time.Millisecond
	busyBatchCount = 6
)

// streamPacer chooses the batch interval of the Execute streams that leave it to the node.
//
// The node's CPU time for messages grows with busy streams over interval, and each operation's wait with interval. An
// interval in proportion to the square root of the stream count minimizes their sum (journal/client-pace.md).
type streamPacer struct {
	// baseInterval applies to one busy stream.
	baseInterval time.Duration

	mutex                        sync.Mutex
	periodIndex                  int64
	busyCount, previousBusyCount int
}

// streamActivity counts one stream's batches in the period with periodIndex.
type streamActivity struct {
	periodIndex int64
	batchCount  int
}

// observeBatch counts a batch that arrived at uptime, and returns the batch interval for its stream.
func (p *streamPacer) observeBatch(activity *streamActivity, uptime time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := int64(uptime / pacePeriod); index > p.periodIndex {
		if index > p.periodIndex+1 {
			p.busyCount = 0
		}
		p.periodIndex, p.busyCount, p.previousBusyCount = index, 0, p.busyCount
	}
	if activity.periodIndex != p.periodIndex {
		*activity = streamActivity{periodIndex: p.periodIndex}
	}
	if activity.batchCount++; activity.batchCount == busyBatchCount {
		p.busyCount++
	}
	scale := math.Sqrt(float64(max(1, p.busyCount, p.previousBusyCount)))
	return min(time.Duration(scale*float64(p.baseInterval)), MaxBatchInterval)
}
