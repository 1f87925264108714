package ledger

import (
	"bytes"
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// RepairRole marks the postings that result from a restore. The values are stored.
//
// A surviving credit proves that a write was confirmed, but not all of its body: not the other payees of a transfer, the
// balance of an opening, the amount of a hold, or whether a capture was final. So a restore posts what is proven, under the
// write's own ID, as RolePartial. A replay or retry of the write that agrees with that posts only the rest, as RoleCompletion.
type RepairRole uint8

const (
	// RolePartial is the part of a lost write that surviving postings prove.
	RolePartial RepairRole = 1
	// RoleCompletion is the rest of that write. It also stores the whole body; see expandCompletion.
	RoleCompletion RepairRole = 2
	// RoleAdvance is a deposit that funds a RolePartial posting, or a withdrawal that repays it; see advanceTable.
	RoleAdvance RepairRole = 3
	// RoleUnreserved is a replayed capture whose hold had been released. It takes its amount from the share.
	RoleUnreserved RepairRole = 4
	// RoleRecorded marks a write that a lookup has taken out of a KindRecorded posting. It is not stored.
	RoleRecorded RepairRole = 255
)

// IsPartial reports whether p is a write that a restore has reconstructed, and that no repeat has completed.
func (p *Posting) IsPartial() bool { return p.Role == RolePartial }

func (p *Posting) completesOpening() bool { return p.Role == RoleCompletion && p.Kind == KindDeposit }

// mergeParts replaces record, which is one of several postings that satisfy matches, with the write that they form.
func (l *Ledger) mergeParts(key historyKey, record *Record, matches func() bool) error {
	var parts []Record
	_, err := l.findRecord(key, record, func() bool {
		if matches() {
			parts = append(parts, *record)
		}
		return false
	})
	if err != nil {
		return err
	}
	if len(parts) > 1 {
		parts = slices.DeleteFunc(parts, func(part Record) bool { return part.IsTombstone() })
	}
	slices.SortFunc(parts, func(a, b Record) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for _, part := range slices.Backward(parts) {
		if *record = part; record.Role == RoleCompletion {
			l.expandCompletion(&record.Posting)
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
	if record.Kind == KindDebit {
		record.Detail = AppendPayeeList(nil, payees)
	} else if record.isDetachedCapture() {
		record.setDetachedCapture(record.GetRelatedName(), payees)
	}
	return nil
}

// expandCompletion turns a completion into the whole write. That of an opening is a deposit. Where the Detail of the
// write differs from that of the posting, it is in Derived.
func (l *Ledger) expandCompletion(p *Posting) {
	if p.Amount = p.WholeAmount; p.completesOpening() {
		p.Kind, p.AccountID = KindOpening, l.GetAccountID(p.Account)
	}
	if p.Kind == KindOpening || p.Kind == KindDebit {
		p.Detail, p.Derived = p.Derived, nil
	}
}

// isPartOf reports whether write can be the lost write of which p is a part.
func (p *Posting) isPartOf(write *Posting) bool {
	switch {
	case p.Kind != write.Kind:
		return false
	case p.Kind == KindOpening:
		return p.getCurrency() == write.getCurrency()
	case p.Kind == KindHold:
		return p.Amount <= write.Amount && slices.EqualFunc(p.GetPayees(), write.GetPayees(), func(a, b *pb.Payee) bool { return a.To == b.To })
	case !bytes.Equal(p.Annotation, write.Annotation) || !bytes.Equal(p.GetRelatedName(), write.GetRelatedName()):
		return false
	case p.Kind == KindCapture && !write.isSplitCapture():
		return p.Amount == write.Amount
	case p.Kind == KindCapture && !p.isDetachedCapture():
		return false
	default:
		payees := write.GetPayees()
		return len(p.listUnpaidIndexes(payees)) == len(payees)-len(p.GetPayees())
	}
}

// listUnpaidIndexes returns the indexes of the payees that p does not pay.
func (p *Posting) listUnpaidIndexes(payees []*pb.Payee) (indexes []int) {
	paid := p.GetPayees()
	for index, payee := range payees {
		if match := slices.IndexFunc(paid, func(other *pb.Payee) bool { return other.To == payee.To && other.Amount == payee.Amount }); match >= 0 {
			paid = slices.Delete(paid, match, match+1)
		} else {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// completeWrite posts what write has beyond partial. A refusal is not recorded, since a part of the write stays in effect.
func (l *Ledger) completeWrite(write Write, partial Record) error {
	// A later restore may have summarized the completion, which the summary's payment count does not show.
	if l.replay != nil && partial.Timestamp <= l.GetSummaryTimestamp(l.options.Region) {
		return l.addResult(Result{Outcome: Summarized})
	}
	rest, result := write, Result{Timestamp: partial.Timestamp, Author: write.Author}
	rest.Role, rest.Account, rest.WholeAmount, rest.Amount = RoleCompletion, partial.Account, write.Amount, write.Amount-partial.Amount
	var err error
	var check Result
	hasRest, isDetached := true, partial.isDetachedCapture()
	switch {
	case write.Kind == KindOpening:
		rest.Kind, rest.Detail, rest.Derived = KindDeposit, nil, write.Detail
	case write.Kind == KindHold:
		err = l.prepareHoldCompletion(&rest)
	case isDetached:
		check, err = l.prepareDetachedCompletion(&rest, &partial.Posting)
	case write.Kind == KindCapture:
		result.PayeeID = partial.GetProgress().PayeeID
		hasRest, err = l.prepareCaptureCompletion(&rest, result.PayeeID)
	default:
		hasRest = rest.Amount > 0
		rest.Derived = write.Detail
		rest.Detail, rest.Payees = partial.selectUnpaidPayees(write.GetPayees(), write.Payees)
	}
	if err == nil && !hasRest && l.replay != nil {
		// Until its whole body is stored, the ID would also confirm any other write of which partial is a part.
		write.Role, write.Account, write.Derived = RoleCompletion, partial.Account, nil
		if write.Kind == KindCapture {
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
	if err = l.appendPosting(&posting); err == nil && (posting.Kind == KindDebit || rest.isSplitCapture()) {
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
func (p *Posting) selectUnpaidPayees(named []*pb.Payee, resolved []Payee) (list []byte, unpaidResolved []Payee) {
	var unpaid []*pb.Payee
	for _, index := range p.listUnpaidIndexes(named) {
		if unpaid = append(unpaid, named[index]); len(resolved) == len(named) {
			unpaidResolved = append(unpaidResolved, resolved[index])
		}
	}
	return AppendPayeeList(nil, unpaid), unpaidResolved
}

// prepareHoldCompletion reserves what the captures have left of a hold, unless a final capture has been repeated already.
func (l *Ledger) prepareHoldCompletion(rest *Write) error {
	var hold Hold
	if _, err := l.FindHold(rest.AccountID, l.options.Region, []byte(rest.PaymentName.String()), &hold); err != nil {
		return err
	}
	last := hold.Last.GetProgress()
	progress := Progress{Sequence: last.Sequence, Remaining: rest.Amount, PayeeKey: last.PayeeKey, Hold: l.newOpenHold(rest)}
	if !hold.Last.keepsHoldOpen() {
		rest.Amount, progress.Remaining, progress.Released = 0, 0, rest.Amount
	} else if l.replay != nil {
		l.expiry.observeHold(progress.Hold)
	}
	l.setProgress(&rest.Posting, &progress)
	return nil
}

// prepareCaptureCompletion reports whether rest is a final capture that has yet to close its hold, and sets its Progress.
func (l *Ledger) prepareCaptureCompletion(rest *Write, payeeID []byte) (bool, error) {
	var hold Hold
	found, err := l.FindHold(rest.AccountID, l.options.Region, rest.GetRelatedName(), &hold)
	last := hold.Last.GetProgress()
	if !found || rest.keepsHoldOpen() || (last.Remaining == 0 && !hold.Last.keepsHoldOpen()) {
		return false, err
	}
	next := last.getNext(0, false)
	next.PayeeID = payeeID
	l.setProgress(&rest.Posting, &next)
	return true, err
}
