package ledger

import (
	"cmp"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// completeWrite posts what write has beyond partial. A refusal is not recorded, since a part of the write stays in effect.
func (l *Ledger) completeWrite(write Write, partial postings.Record) error {
	// A later restore may have summarized the completion, which the summary's payment count does not show.
	if l.Restores.IsEnabled() && partial.Timestamp <= l.History.GetSummaryTimestamp(l.options.Region) {
		return l.addResult(Result{Outcome: Summarized})
	}
	remainder, result := write, Result{Timestamp: partial.Timestamp, Author: write.Author}
	remainder.Role, remainder.Account, remainder.WholeAmount, remainder.Amount = postings.RoleCompletion, partial.Account, write.Amount,
		write.Amount-partial.Amount
	var err error
	var check Result
	hasRemainder, isDetached := true, partial.IsDetachedCapture()
	switch {
	case write.Kind == postings.KindOpening:
		remainder.Kind, remainder.Detail, remainder.Derived = postings.KindDeposit, nil, write.Detail
	case write.Kind == postings.KindHold:
		err = l.prepareHoldCompletion(&remainder)
	case isDetached:
		check, err = l.prepareDetachedCompletion(&remainder, &partial.Posting)
	case write.Kind == postings.KindCapture:
		result.PayeeID = partial.GetProgress().PayeeID
		hasRemainder, err = l.prepareCaptureCompletion(&remainder, result.PayeeID)
	default:
		hasRemainder = remainder.Amount > 0
		remainder.Derived = write.Detail
		remainder.Detail, remainder.Payees = selectUnpaidPayees(&partial.Posting, write.GetPayees(), write.Payees)
	}
	if err == nil && !hasRemainder && l.Restores.IsEnabled() {
		// Until its whole body is stored, the ID would also confirm any other write of which partial is a part.
		write.Role, write.Account, write.Derived = postings.RoleCompletion, partial.Account, nil
		if write.Kind == postings.KindCapture {
			write.Derived = partial.Derived
		}
		result.TokenTimestamp = l.clock + 1 // That of the KindRecorded posting.
		return l.recordWrite(&write.Posting, result)
	}
	if err != nil || !hasRemainder {
		return cmp.Or(err, l.addResult(result))
	}
	if remainder.Amount > 0 && !isDetached {
		check = l.checkWrite(&remainder, remainder.Account, true)
		check.PaidAmount = partial.Amount
	}
	if check.Outcome != Decided {
		check.IDHash = HashWriteID(string(write.AccountID), write.PaymentName.String())
		return l.addResult(check)
	} else if check.Refusal != pb.Reason_none {
		return l.addResult(Result{Outcome: RemainderRefused, Refusal: check.Refusal, PaidAmount: partial.Amount})
	}
	l.clock++
	posting := remainder.Posting
	posting.Timestamp, posting.Refusal, posting.AccountID, result.Timestamp = l.clock, pb.Reason_none, nil, l.clock
	if err = l.AppendPosting(&posting); err == nil && (posting.Kind == postings.KindDebit || remainder.IsSplitCapture()) {
		err = l.issueCredits(&remainder)
	} else if err == nil {
		err = l.FinishOpening(&posting, l.getOpeningFreezeName(&write))
	}
	return cmp.Or(err, l.addResult(result))
}

// FinishOpening posts the records that follow opening, if it is an opening or the completion of one. freezeName is nil if no freeze is to follow.
func (l *Ledger) FinishOpening(opening *postings.Posting, freezeName *postings.Name) (err error) {
	if freezeName != nil {
		err = l.appendOpeningFreeze(opening, freezeName)
	}
	if err == nil && opening.CompletesOpening() {
		err = l.appendOpeningRegions(opening)
	}
	return err
}

// selectUnpaidPayees returns the payee list of those of named that p does not pay, and their elements of resolved, which may be empty.
func selectUnpaidPayees(p *postings.Posting, named []*pb.Payee, resolved []Payee) (list []byte, unpaidResolved []Payee) {
	var unpaid []*pb.Payee
	for _, index := range p.ListUnpaidIndexes(named) {
		if unpaid = append(unpaid, named[index]); len(resolved) == len(named) {
			unpaidResolved = append(unpaidResolved, resolved[index])
		}
	}
	return postings.AppendPayeeList(nil, unpaid), unpaidResolved
}

// prepareHoldCompletion reserves what the captures have left of a hold, unless a final capture has been repeated already.
func (l *Ledger) prepareHoldCompletion(remainder *Write) error {
	var hold lookup.Hold
	if _, err := l.Index.FindHold(remainder.AccountID, l.options.Region, []byte(remainder.PaymentName.String()), &hold); err != nil {
		return err
	}
	last := hold.Last.GetProgress()
	progress := postings.Progress{Sequence: last.Sequence, Remaining: remainder.Amount, PayeeKey: last.PayeeKey, Hold: l.newOpenHold(remainder)}
	isEnded := !hold.Last.KeepsHoldOpen()
	if l.version >= version.V5 {
		if isEnded, progress.Totals = l.Index.IsEnded(&hold), last.GetNext(0, true).Totals; isEnded || remainder.Amount == 0 {
			progress.Closure = hold.GetClosure()
		}
	}
	if isEnded {
		remainder.Amount, progress.Remaining, progress.Released = 0, 0, remainder.Amount
	} else if l.Restores.IsEnabled() {
		l.Holds.Clock.ObserveHold(progress.Hold)
	}
	l.setWriteProgress(remainder, &progress)
	return nil
}

// prepareCaptureCompletion reports whether remainder is a final capture that has yet to close its hold, and sets its Progress.
func (l *Ledger) prepareCaptureCompletion(remainder *Write, payeeID []byte) (bool, error) {
	var hold lookup.Hold
	found, err := l.Index.FindHold(remainder.AccountID, l.options.Region, remainder.GetRelatedName(), &hold)
	last := hold.Last.GetProgress()
	isEnded := last.Remaining == 0 && !hold.Last.KeepsHoldOpen()
	if l.version >= version.V5 {
		isEnded = l.Index.IsEnded(&hold)
	}
	if !found || remainder.KeepsHoldOpen() || isEnded {
		return false, err
	}
	next := last.GetNext(0, false)
	next.PayeeID = payeeID
	l.setWriteProgress(remainder, &next)
	return true, err
}

// prepareDetachedCompletion is checkWrite for remainder, the completion of the detached capture partial. It also sets the Progress, and
// reduces remainder.Payees to the unpaid ones.
func (l *Ledger) prepareDetachedCompletion(remainder *Write, partial *postings.Posting) (Result, error) {
	var hold lookup.Hold
	found, err := l.Index.FindHold(remainder.AccountID, l.options.Region, remainder.GetRelatedName(), &hold)
	if err != nil || !found || hold.IsPartial() {
		return Result{Refusal: pb.Reason_hold_not_found}, err
	}
	whole, last := remainder.Posting, hold.Last.GetProgress()
	whole.Amount = remainder.WholeAmount
	if (last.Remaining > 0 && last.Remaining < whole.Amount && !whole.HasHoldOption(postings.AllowExcess)) || l.overflowsReplayedCapture(whole.Amount, &hold) {
		return Result{Refusal: pb.Reason_amount_exceeds_hold}, nil
	}
	next := last.GetNextAfterCapture(&whole)
	isEnded, err := l.Index.IsEndedForReplay(&hold)
	if isEnded {
		next = postings.Progress{Drawn: whole.Amount}
	}
	next.Drawn -= partial.Amount
	if !whole.IsSplitCapture() {
		next.PayeeID = hold.GetPayeeID()
	} else if next.UnpaidPayees, remainder.Payees = selectUnpaidPayees(partial, whole.GetPayees(), remainder.Payees); remainder.Amount > 0 &&
		len(remainder.Payees) == 0 {
		return Result{Refusal: pb.Reason_account_not_found}, err
	}
	l.setWriteProgress(remainder, &next)
	result := l.checkDrawnAmount(remainder, next.Drawn)
	result.PaidAmount += partial.Amount
	return result, err
}

// appendOpeningRegions posts the rights regions of the completion of an opening, which a net change reduces to a sum. Every
// other rights change supersedes them.
func (l *Ledger) appendOpeningRegions(completion *postings.Posting) error {
	regions := completion.GetRightsRegions()
	if len(regions) == 0 {
		return nil
	}
	return l.AppendPosting(&postings.Posting{
		Kind: postings.KindRightsChange, Timestamp: completion.Timestamp, Account: completion.Account, Detail: regions, Derived: make([]byte, 8),
	})
}
