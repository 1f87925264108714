package importer

import (
	"sync"
	"time"
)

const (
	minWindowSize = 64
	// maxQueueDelay keeps the wait on a slow link far below the SDK's attempt timeout, after which it would send the rows again.
	maxQueueDelay = 250 * time.Millisecond
)

// sendWindow limits the openings in flight to one region by what the link and the region deliver in maxQueueDelay. It doubles in each round
// trip below that delay, and halves in each one above.
type sendWindow struct {
	mutex   sync.Mutex
	hasRoom sync.Cond
	size    float64
	// minLatency is that of the fastest opening, or 0.
	minLatency    time.Duration
	inFlightCount int
}

func newSendWindow() *sendWindow {
	w := &sendWindow{size: minWindowSize}
	w.hasRoom.L = &w.mutex
	return w
}

// acquireRows waits until a part of the window is free, and returns how many of rowCount openings may be sent.
func (w *sendWindow) acquireRows(rowCount int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.inFlightCount+min(rowCount, int(w.size)/8) > int(w.size) {
		w.hasRoom.Wait()
	}
	count := min(rowCount, int(w.size)/8)
	w.inFlightCount += count
	return count
}

// releaseRow records the end of one opening.
func (w *sendWindow) releaseRow(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.minLatency == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
	if latency-w.minLatency > maxQueueDelay {
		w.size = max(w.size-0.5, minWindowSize)
	} else {
		w.size = min(w.size+1, maxBatchesInFlight*batchSize)
	}
	w.inFlightCount--
	w.hasRoom.Signal()
}
