package stream

import "time"

const (
	// targetQueueDelay is the wait that background traffic may add to the live batches of a link.
	targetQueueDelay = 100 * time.Millisecond
	// The window stays positive, so that background traffic completes on a link that is slow for another reason.
	minWindowSize, initialWindowSize = 2 << 10, 8 << 10
	// maxWindowSize bounds a CongestionWindow, and so the memory of its receiver.
	maxWindowSize = 768 << 10
	// windowGain is the relative growth per round trip on an empty queue. A higher gain oscillates.
	windowGain = 0.2
	// maxDriftDivisor bounds the relative drift of two monotonic clocks, at 200 ppm.
	maxDriftDivisor = 5000
)

// CongestionWindow is the number of background bytes that a receiver grants on one link. It keeps the queue of the link near
// targetQueueDelay, as LEDBAT does, and so takes only the bandwidth that live traffic leaves. The zero value is a new link.
type CongestionWindow struct {
	size       float64
	queueDelay time.Duration
	// congestedSize is the size at which the link last had a queue. Above twice that, its bandwidth is unknown, as at the
	// start, and the window doubles per round trip.
	congestedSize int
}

// GetSize returns the limit in bytes.
func (w *CongestionWindow) GetSize() int {
	if w.size == 0 {
		return initialWindowSize
	}
	return int(w.size)
}

// ObserveQueueDelay records the receiver's newest measurement.
func (w *CongestionWindow) ObserveQueueDelay(delay time.Duration) {
	if w.queueDelay = delay; delay > targetQueueDelay/2 {
		w.congestedSize = w.GetSize()
	}
}

// ObserveConsumed adapts the window after the receiver has consumed size bytes.
func (w *CongestionWindow) ObserveConsumed(size int) {
	gain := 1.0
	if w.GetSize() <= 2*w.congestedSize {
		gain = max(-0.5, windowGain*float64(targetQueueDelay-w.queueDelay)/float64(targetQueueDelay))
	}
	w.size = min(max(float64(w.GetSize())+gain*float64(size), minWindowSize), maxWindowSize)
}

// DelayMeter measures at a receiver how long one sender's batches queue. A transit time is the receiver's monotonic time
// less the sender's, so it includes an unknown offset, which the least transit time cancels. The zero value is a new sender.
type DelayMeter struct {
	baseTransit, baseTime time.Duration
	hasBase               bool
	// batchTransit is the least transit time of a batch since the last TakeQueueDelay.
	batchTransit time.Duration
	hasBatch     bool
}

// ObserveHeartbeat records a message that does not queue behind batches.
func (m *DelayMeter) ObserveHeartbeat(sendTime, now time.Duration) {
	transit := now - sendTime
	if m.hasBase {
		transit = min(transit, m.baseTransit+(now-m.baseTime)/maxDriftDivisor)
	}
	m.baseTransit, m.baseTime, m.hasBase = transit, now, true
}

// ObserveBatch records the arrival of a batch.
func (m *DelayMeter) ObserveBatch(sendTime, now time.Duration) {
	if m.hasBase && (!m.hasBatch || now-sendTime < m.batchTransit) {
		m.batchTransit, m.hasBatch = now-sendTime, true
	}
}

// TakeQueueDelay returns the least wait of a batch since the last call, or false if none has arrived.
func (m *DelayMeter) TakeQueueDelay() (delay time.Duration, found bool) {
	found, m.hasBatch = m.hasBatch, false
	return max(0, m.batchTransit-m.baseTransit), found
}
