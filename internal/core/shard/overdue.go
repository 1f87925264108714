package shard

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// clockLag describes the dates of the holds that a leader without an agreed time has made itself.
type clockLag struct {
	isKnown bool
	// The holds from startOffset of this region's stream on are dated at least duration before the region's wall clock.
	startOffset uint64
	duration    time.Duration
}

// updateClockLag runs at every tick.
func (l *Leader) updateClockLag() {
	reading := l.proposer.ReadClock(false)
	if !reading.MayLag || reading.Timestamp == 0 {
		l.clockLag = clockLag{}
		return
	}
	// A wall clock that is behind the dates would make every hold overdue once it is corrected.
	duration := max(0, l.turn.WallTime.GetRegionTime(l.turn.Now)-time.Duration(reading.Timestamp))
	if !l.clockLag.isKnown {
		l.clockLag = clockLag{isKnown: true, startOffset: l.ledger.History.GetOwnLength(), duration: duration}
	}
	l.clockLag.duration = min(l.clockLag.duration, duration)
}

// rejectIfOverdue reports whether it has taken over a write that needs an open hold.
//
// Without an agreed time, the expiry clock lacks any downtime. The region's wall clock may be wrong instead, so it must not expire
// the hold. While the two disagree, the write gets a retryable error.
func (l *Leader) rejectIfOverdue(operation *call.Operation) bool {
	if operation.Operation != wire.Operation_ADJUST_HOLD && (operation.Operation != wire.Operation_CAPTURE || operation.Terms.GetAllowExcess()) {
		return false
	}
	reading := l.proposer.ReadClock(true)
	if !reading.MayLag {
		return false
	}
	var hold lookup.Hold
	found, err := l.findHold(operation, &hold)
	if err != nil || !found {
		return l.handleReadError(operation, err)
	}
	progress := hold.Last.GetProgress()
	deadline := l.ledger.Holds.Clock.GetDeadline(progress.Hold)
	if progress.Remaining == 0 || l.ledger.PredictExpiryTime(reading) >= deadline {
		return false
	}
	wallDeadline := time.Duration(deadline)
	if l.clockLag.isKnown && progress.Hold.Offset >= l.clockLag.startOffset {
		wallDeadline += l.clockLag.duration
	}
	if l.turn.WallTime.GetRegionTime(l.turn.Now) < wallDeadline {
		return false
	}
	if !l.replyFromHistory(operation) {
		l.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "hold %q is past its expire_time by this region's clock, but the regions agree on "+
			"no time; retry once a majority of them is reachable and has right clocks", operation.Terms.GetRelatedId())
	}
	return true
}
