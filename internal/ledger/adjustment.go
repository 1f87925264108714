package ledger

import pb "woodhaven.example/escrowdb/api/escrowdb/v1"

// prepareAdjustment is checkWrite for an adjustment of hold, which is open unless write is a replay. It also sets the Progress.
//
// An adjustment that sets a deadline takes over the hold's entry in holds.Schedule, under its own offset. So the deadline is
// postponed by the clock's error at the adjustment, not by that at the hold.
func (l *Ledger) prepareAdjustment(write *Write, hold *Hold) Result {
	last, captured := hold.Last.GetProgress(), hold.GetCaptured()
	isReplay, confirmedTime := write.Answer != nil, l.clock+1
	if isReplay {
		confirmedTime = write.Answer.Timestamp
	} else if write.Amount < captured {
		return Result{Refusal: pb.Reason_amount_below_captured}
	}
	next := last.GetNext(0, true)
	totals := &next.Totals
	if !isReplay || confirmedTime > totals.AmountTime {
		totals.Amount, totals.AmountTime = write.Amount, confirmedTime
	}
	setsDeadline := write.GetHoldTimeout() != 0 && (!isReplay || confirmedTime > totals.DeadlineTime)
	// After a restore, the hold may have expired for lack of a lost adjustment, and later captures may precede this replay.
	totals.Excess, next.Remaining = max(0, captured-totals.Amount), max(0, totals.Amount-captured)
	if totals.EarlierReleased > 0 && !setsDeadline {
		totals.EarlierReleased, next.Remaining = next.Remaining, 0
	} else {
		totals.EarlierReleased = 0
	}
	next.Drawn = next.Remaining - last.Remaining
	result := l.checkDrawnAmount(write, next.Drawn)
	if !result.isConfirmed() {
		return result
	}
	if setsDeadline || (last.Remaining == 0 && next.Remaining > 0) {
		if next.Replaced, next.Hold = last.Hold, l.newOpenHold(write); setsDeadline {
			totals.DeadlineTime = confirmedTime
		} else {
			next.Hold.Deadline = max(l.clock+1, l.Holds.expiry.getDeadline(last.Hold))
		}
		l.Holds.expiry.observeHold(next.Hold)
	}
	l.setProgress(&write.Posting, &next)
	return result
}

// checkDrawnAmount is checkWrite for the part of an adjustment or capture that the share must fund, which may be 0 or negative.
func (l *Ledger) checkDrawnAmount(write *Write, drawn int64) Result {
	if drawn <= 0 {
		return Result{}
	}
	debit := *write
	debit.Amount, debit.Payees = drawn, nil
	result := l.checkWrite(&debit, write.Account, true)
	result.PaidAmount = write.Amount - drawn
	return result
}
