package ledger

import (
	"cmp"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ledger/lookup"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

// completeWrite posts what write has beyond partial. A refusal is not recorded, since a part of the write stays in effect.
func (l *Ledger) completeWrite(write Write, partial postings.Record) error {
	// A later restore may have summarized the completion, which the summary's payment count does not show.
	if l.Restores.IsEnabled() && partial.Timestamp <= l.History.GetSummaryTimestamp(l.options.Region) {
		return l.addResult(Result{Outcome: Summarized})
	}
	rest, result := write, Result{Timestamp: partial.Timestamp, Author: write.Author}
	rest.Role, rest.Account, rest.WholeAmount, rest.Amount = postings.RoleCompletion, partial.Account, write.Amount, write.Amount-partial.Amount
	var err error
	var check Result
	hasRest, isDetached := true, partial.IsDetachedCapture()
	switch {
	case write.Kind == postings.KindOpening:
		rest.Kind, rest.Detail, rest.Derived = postings.KindDeposit, nil, write.Detail
	case write.Kind == postings.KindHold:
		err = l.prepareHoldCompletion(&rest)
	case isDetached:
		check, err = l.prepareDetachedCompletion(&rest, &partial.Posting)
	case write.Kind == postings.KindCapture:
		result.PayeeID = partial.GetProgress().PayeeID
		hasRest, err = l.prepareCaptureCompletion(&rest, result.PayeeID)
	default:
		hasRest = rest.Amount > 0
		rest.Derived = write.Detail
		rest.Detail, rest.Payees = selectUnpaidPayees(&partial.Posting, write.GetPayees(), write.Payees)
	}
	if err == nil && !hasRest && l.Restores.IsEnabled() {
		// Until its whole body is stored, the ID would also confirm any other write of which partial is a part.
		write.Role, write.Account, write.Derived = postings.RoleCompletion, partial.Account, nil
		if write.Kind == postings.KindCapture {
			write.Derived = partial.Derived
		}
		return l.recordWrite(&write.Posting, result)
	}
	if err != nil || !hasRest {
		return cmp.Or(err, l.addResult(result))
	}
	if rest.Amount > 0 && !isDetached {
		check = l.checkWrite(&rest, rest.Account, true)
		check.PaidAmount = partial.Amount
	}
	if check.Outcome != Decided {
		check.IDHash = HashWriteID(string(write.AccountID), write.PaymentName.String())
		return l.addResult(check)
	} else if check.Refusal != pb.Reason_none {
		return l.addResult(Result{Outcome: RestRefused, Refusal: check.Refusal, PaidAmount: partial.Amount})
	}
	l.clock++
	posting := rest.Posting
	posting.Timestamp, posting.Refusal, posting.AccountID, result.Timestamp = l.clock, pb.Reason_none, nil, l.clock
	if err = l.AppendPosting(&posting); err == nil && (posting.Kind == postings.KindDebit || rest.IsSplitCapture()) {
		err = l.issueCredits(&rest)
	} else if err == nil && posting.OpensFrozen {
		err = l.appendOpeningFreeze(&posting)
	}
	if err == nil {
		err = l.appendOpeningRegions(&posting)
	}
	return cmp.Or(err, l.addResult(result))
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
func (l *Ledger) prepareHoldCompletion(rest *Write) error {
	var hold lookup.Hold
	if _, err := l.Index.FindHold(rest.AccountID, l.options.Region, []byte(rest.PaymentName.String()), &hold); err != nil {
		return err
	}
	last := hold.Last.GetProgress()
	progress := postings.Progress{Sequence: last.Sequence, Remaining: rest.Amount, PayeeKey: last.PayeeKey, Hold: l.newOpenHold(rest)}
	if !hold.Last.KeepsHoldOpen() {
		rest.Amount, progress.Remaining, progress.Released = 0, 0, rest.Amount
	} else if l.Restores.IsEnabled() {
		l.Holds.Expiry.ObserveHold(progress.Hold)
	}
	l.setProgress(&rest.Posting, &progress)
	return nil
}

// prepareCaptureCompletion reports whether rest is a final capture that has yet to close its hold, and sets its Progress.
func (l *Ledger) prepareCaptureCompletion(rest *Write, payeeID []byte) (bool, error) {
	var hold lookup.Hold
	found, err := l.Index.FindHold(rest.AccountID, l.options.Region, rest.GetRelatedName(), &hold)
	last := hold.Last.GetProgress()
	if !found || rest.KeepsHoldOpen() || (last.Remaining == 0 && !hold.Last.KeepsHoldOpen()) {
		return false, err
	}
	next := last.GetNext(0, false)
	next.PayeeID = payeeID
	l.setProgress(&rest.Posting, &next)
	return true, err
}

// prepareDetachedCompletion is checkWrite for rest, the completion of the detached capture partial. It also sets the Progress, and
// reduces rest.Payees to the unpaid ones.
func (l *Ledger) prepareDetachedCompletion(rest *Write, partial *postings.Posting) (Result, error) {
	var hold lookup.Hold
	found, err := l.Index.FindHold(rest.AccountID, l.options.Region, rest.GetRelatedName(), &hold)
	if err != nil || !found || hold.IsPartial() {
		return Result{Refusal: pb.Reason_hold_not_found}, err
	}
	whole, last := rest.Posting, hold.Last.GetProgress()
	whole.Amount = rest.WholeAmount
	if last.Remaining > 0 && last.Remaining < whole.Amount && !whole.HasHoldOption(postings.AllowExcess) {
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
	} else if next.UnpaidPayees, rest.Payees = selectUnpaidPayees(partial, whole.GetPayees(), rest.Payees); rest.Amount > 0 && len(rest.Payees) == 0 {
		return Result{Refusal: pb.Reason_account_not_found}, err
	}
	l.setProgress(&rest.Posting, &next)
	result := l.checkDrawnAmount(rest, next.Drawn)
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
