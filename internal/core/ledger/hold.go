package ledger

import (
	"math"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// prepareHold is checkWrite for a hold. It also sets the hold's Progress.
func (l *Ledger) prepareHold(write *Write, exists bool) Result {
	result := l.checkWrite(write, write.Account, exists)
	if result.IsConfirmed() {
		open := l.newOpenHold(write)
		progress := postings.Progress{Remaining: write.Amount, Hold: open, PayeeKey: write.Payees[0].Key}
		if l.version >= version.V5 && l.History.GetSummaryTimestamp(l.options.Region) != 0 {
			// A summary may hide an earlier hold with this ID. The stream offset is above the sequence numbers of its follow-ups.
			progress.Sequence = open.Offset
		}
		l.setWriteProgress(write, &progress)
		l.Holds.Clock.ObserveHold(open)
	}
	return result
}

// prepareSettlement is checkWrite for an adjustment, capture or void. It also sets the write's Progress and payee.
func (l *Ledger) prepareSettlement(write *Write, exists bool) (Result, error) {
	var hold lookup.Hold
	found, err := l.Index.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
	options, _ := write.GetHoldOptions()
	switch {
	case err == nil && !found && options&postings.AllowMissing != 0:
		return l.prepareMissingVoid(write, exists)
	case err != nil || !found || !exists:
		return Result{Refusal: pb.Reason_hold_not_found}, err
	}
	// The refusal hold_expired promises that the money is available again.
	expired, err := l.expireIfDue(&hold)
	if expired && err == nil {
		err = l.Index.LoadLastChange(&hold)
	}
	last := hold.Last.GetProgress()
	switch {
	case err != nil:
		return Result{}, err
	case options&postings.AllowExcess != 0 && !l.Index.IsEnded(&hold):
		if overflowsCaptured(write.Amount, &hold) {
			return Result{Refusal: pb.Reason_amount_exceeds_hold, Remaining: last.Remaining}, nil
		}
		return l.prepareCapture(write, &hold, &last), nil
	case write.Kind == postings.KindVoid && (options&postings.AllowMissing != 0 || l.version >= version.V5) && !l.Index.IsEnded(&hold):
		// The void may release nothing, but it prevents later captures with AllowExcess.
	case l.Index.IsEnded(&hold):
		return Result{Refusal: pb.Reason_hold_closed}, nil
	case hold.GetState() == pb.HoldState_expired:
		return Result{Refusal: pb.Reason_hold_expired}, nil
	case last.Remaining == 0:
		return Result{Refusal: pb.Reason_hold_closed}, nil
	case write.Kind == postings.KindAdjustment && write.Amount < hold.GetCaptured():
		return Result{Refusal: pb.Reason_amount_below_captured}, nil
	case write.Kind == postings.KindAdjustment:
		return l.prepareAdjustment(write, &hold, l.clock+1, true, true), nil
	case write.Amount > last.Remaining:
		return Result{Refusal: pb.Reason_amount_exceeds_hold, Remaining: last.Remaining}, nil
	case write.Kind == postings.KindCapture:
		return l.prepareCapture(write, &hold, &last), nil
	}
	l.setProgress(&write.Posting, new(last.GetNext(0, false)))
	return Result{}, nil
}

func overflowsCaptured(amount int64, hold *lookup.Hold) bool {
	return amount > math.MaxInt64-hold.GetCaptured()
}

func (l *Ledger) applyExpire(offset uint64) error {
	hold, err := l.Index.ReadOwnHold(offset)
	if err == nil {
		_, err = l.expireIfDue(&hold)
	}
	return err
}

// expireIfDue releases a hold of this region that is open at or after its deadline, and reports whether it did.
func (l *Ledger) expireIfDue(hold *lookup.Hold) (bool, error) {
	progress := hold.Last.GetProgress()
	if progress.Remaining == 0 || !l.isHoldDue(progress.Hold) {
		return false, nil
	}
	return true, l.expireHold(hold)
}

// expireHold releases an open hold of this region.
func (l *Ledger) expireHold(hold *lookup.Hold) error {
	l.clock++
	progress := hold.Last.GetProgress()
	var detail [1 + ids.MaxNameLength]byte
	expiry := postings.Posting{Kind: postings.KindExpiry, Timestamp: l.clock, Account: hold.Account}
	expiry.Detail = codec.AppendBytes(detail[:0], hold.PaymentName.String())
	next := progress.GetNext(0, false)
	l.setProgress(&expiry, &next)
	return l.AppendPosting(&expiry)
}

// setProgress stores progress in posting, where it is valid until the next call.
func (l *Ledger) setProgress(posting *postings.Posting, progress *postings.Progress) {
	progress.HasAgreedDate = (posting.Kind == postings.KindHold || posting.Kind == postings.KindAdjustment) && l.version >= version.V4 &&
		!l.Holds.Clock.MayLag
	l.derivedBuffer = progress.AppendTo(l.derivedBuffer[:0])
	posting.Derived = l.derivedBuffer
}

// prepareAdjustment is checkWrite for an adjustment of hold, which is open unless write is a replay. It also sets the Progress.
//
// An adjustment that sets a deadline takes over the hold's entry in holds.Schedule, under its own offset. So the deadline is
// postponed by the clock's error at the adjustment, not by that at the hold.
func (l *Ledger) prepareAdjustment(write *Write, hold *lookup.Hold, confirmedTime cut.Timestamp, setsAmount, maySetDeadline bool) Result {
	last, captured := hold.Last.GetProgress(), hold.GetCaptured()
	next := last.GetNext(0, true)
	totals := &next.Totals
	if setsAmount {
		totals.Amount, totals.AmountTime = write.Amount, confirmedTime
	}
	setsDeadline := write.GetHoldTimeout() != 0 && maySetDeadline
	// After a restore, the hold may have expired for lack of a lost adjustment, and later captures may precede this replay.
	totals.Excess, next.Remaining = max(0, captured-totals.Amount), max(0, totals.Amount-captured)
	if totals.EarlierReleased > 0 && !setsDeadline {
		totals.EarlierReleased, next.Remaining = next.Remaining, 0
	} else {
		totals.EarlierReleased = 0
	}
	next.Drawn = next.Remaining - last.Remaining
	result := l.checkDrawnAmount(write, next.Drawn)
	if !result.IsConfirmed() {
		return result
	}
	if setsDeadline || (last.Remaining == 0 && next.Remaining > 0) {
		if next.Replaced, next.Hold = last.Hold, l.newOpenHold(write); setsDeadline {
			totals.DeadlineTime = confirmedTime
		} else {
			next.Hold.Deadline = max(l.clock+1, l.Holds.Clock.GetDeadline(last.Hold))
		}
		l.Holds.Clock.ObserveHold(next.Hold)
	}
	l.setWriteProgress(write, &next)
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
