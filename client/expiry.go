package client

import "time"

// expiryBound tells whether any of a set of operations can have expired, without visiting them. Operations are never
// removed from it, so it may answer yes too early. The zero value is the empty set.
type expiryBound struct {
	earliest time.Time
	// cancellation is the Done channel of the operations' contexts, unless they have several.
	cancellation            <-chan struct{}
	hasSeveralCancellations bool
	lastCall                *call
}

func (b *expiryBound) addOperation(pending *operation) {
	if b.earliest.IsZero() || pending.dueTime.Before(b.earliest) {
		b.earliest = pending.dueTime
	}
	if pending.call == b.lastCall {
		return
	}
	b.lastCall = pending.call
	if pending.call.deadline.Before(b.earliest) {
		b.earliest = pending.call.deadline
	}
	if done := pending.call.ctx.Done(); done != nil && done != b.cancellation {
		b.cancellation, b.hasSeveralCancellations = done, b.cancellation != nil
	}
}

func (b *expiryBound) isReached(now time.Time) bool {
	return !b.earliest.IsZero() && !now.Before(b.earliest)
}

func (b *expiryBound) mayBeCanceled() bool {
	select {
	case <-b.cancellation:
		return true
	default:
		return b.hasSeveralCancellations
	}
}
