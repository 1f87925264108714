package ledger

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// creditDetachedBit is set in the source kind of a credit whose capture has a payee list or an excess, or follows an adjustment.
//
// Such a credit proves neither the hold's payee nor a lower bound of its amount. So a restore that has lost the capture posts it
// detached: it takes the surviving credits from the share, and leaves the hold unchanged. The repeat of the capture, which
// follows those of the hold and its adjustments, takes the whole amount from the hold and returns the paid part to the share.
const creditDetachedBit = 0x80

// getCreditSource returns the first byte of the Derived of the credits of the capture or refund p.
func (p *Posting) getCreditSource() byte {
	if p.Kind == KindCapture {
		if progress := p.GetProgress(); progress.Totals.Amount != 0 || progress.Totals.Excess != 0 || p.isSplitCapture() {
			return byte(p.Kind) | creditDetachedBit
		}
	}
	return byte(p.Kind)
}

// isDetachedCapture reports whether p is a capture that a restore has reconstructed without its hold.
func (p *Posting) isDetachedCapture() bool { return p.IsPartial() && p.isSplitCapture() }

// setDetachedCapture makes p the detached capture of the hold holdName that has paid payees.
func (p *Posting) setDetachedCapture(holdName []byte, payees []*pb.Payee) {
	p.Detail = AppendCaptureDetail(nil, string(holdName), KeepOpen, payees)
	p.Derived = (&Progress{Drawn: p.Amount}).appendTo(nil)
}

// prepareDetachedCompletion is checkWrite for rest, the completion of the detached capture partial. It also sets the Progress, and
// reduces rest.Payees to the unpaid ones.
func (l *Ledger) prepareDetachedCompletion(rest *Write, partial *Posting) (Result, error) {
	var hold Hold
	found, err := l.FindHold(rest.AccountID, l.options.Region, rest.GetRelatedName(), &hold)
	if err != nil || !found || hold.IsPartial() {
		return Result{Refusal: pb.Reason_hold_not_found}, err
	}
	whole, last := rest.Posting, hold.Last.GetProgress()
	whole.Amount = rest.WholeAmount
	if last.Remaining > 0 && last.Remaining < whole.Amount && !whole.hasHoldOption(AllowExcess) {
		return Result{Refusal: pb.Reason_amount_exceeds_hold}, nil
	}
	next := last.getNextAfterCapture(&whole)
	isEnded, err := l.isEndedForReplay(&hold)
	if isEnded {
		next = Progress{Drawn: whole.Amount}
	}
	next.Drawn -= partial.Amount
	if !whole.isSplitCapture() {
		next.PayeeID = hold.getPayeeID()
	} else if next.UnpaidPayees, rest.Payees = partial.selectUnpaidPayees(whole.GetPayees(), rest.Payees); rest.Amount > 0 && len(rest.Payees) == 0 {
		return Result{Refusal: pb.Reason_account_not_found}, err
	}
	l.setProgress(&rest.Posting, &next)
	result := l.checkDrawnAmount(rest, next.Drawn)
	result.PaidAmount += partial.Amount
	return result, err
}
