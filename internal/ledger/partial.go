package ledger

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

// mergeParts replaces record, which is one of several postings that satisfy matches, with the write that they form.
func (x *LookupIndex) mergeParts(key historyKey, record *postings.Record, matches func() bool) error {
	var parts []postings.Record
	_, err := x.findRecord(key, record, func() bool {
		if matches() {
			parts = append(parts, *record)
		}
		return false
	})
	if err != nil {
		return err
	}
	if len(parts) > 1 {
		parts = slices.DeleteFunc(parts, func(part postings.Record) bool { return part.IsTombstone() })
	}
	slices.SortFunc(parts, func(a, b postings.Record) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for _, part := range slices.Backward(parts) {
		if *record = part; record.Role == postings.RoleCompletion {
			x.expandCompletion(&record.Posting)
		}
		if !record.IsPartial() {
			return nil
		}
	}
	*record = parts[len(parts)-1]
	var payees []*pb.Payee
	record.Amount = 0
	for index := range parts {
		payees, record.Amount = append(payees, parts[index].GetPayees()...), record.Amount+parts[index].Amount
	}
	if record.Kind == postings.KindDebit {
		record.Detail = postings.AppendPayeeList(nil, payees)
	} else if record.IsDetachedCapture() {
		record.SetDetachedCapture(record.GetRelatedName(), payees)
	}
	return nil
}

// expandCompletion turns a completion into the whole write. That of an opening is a deposit. Where the Detail of the
// write differs from that of the posting, it is in Derived.
func (x *LookupIndex) expandCompletion(p *postings.Posting) {
	if p.Amount = p.WholeAmount; p.CompletesOpening() {
		p.Kind, p.AccountID = postings.KindOpening, x.accounts.GetAccountID(p.Account)
	}
	if p.Kind == postings.KindOpening || p.Kind == postings.KindDebit {
		p.Detail, p.Derived = p.Derived, nil
	}
}

// completeWrite posts what write has beyond partial. A refusal is not recorded, since a part of the write stays in effect.
func (l *Ledger) completeWrite(write Write, partial postings.Record) error {
	// A later restore may have summarized the completion, which the summary's payment count does not show.
	if l.Restores.replay != nil && partial.Timestamp <= l.History.GetSummaryTimestamp(l.options.Region) {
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
	if err == nil && !hasRest && l.Restores.replay != nil {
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
	if err = l.appendPosting(&posting); err == nil && (posting.Kind == postings.KindDebit || rest.IsSplitCapture()) {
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
	var hold Hold
	if _, err := l.Index.FindHold(rest.AccountID, l.options.Region, []byte(rest.PaymentName.String()), &hold); err != nil {
		return err
	}
	last := hold.Last.GetProgress()
	progress := postings.Progress{Sequence: last.Sequence, Remaining: rest.Amount, PayeeKey: last.PayeeKey, Hold: l.newOpenHold(rest)}
	if !hold.Last.KeepsHoldOpen() {
		rest.Amount, progress.Remaining, progress.Released = 0, 0, rest.Amount
	} else if l.Restores.replay != nil {
		l.Holds.expiry.observeHold(progress.Hold)
	}
	l.setProgress(&rest.Posting, &progress)
	return nil
}

// prepareCaptureCompletion reports whether rest is a final capture that has yet to close its hold, and sets its Progress.
func (l *Ledger) prepareCaptureCompletion(rest *Write, payeeID []byte) (bool, error) {
	var hold Hold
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
