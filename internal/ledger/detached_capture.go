package ledger

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

// prepareDetachedCompletion is checkWrite for rest, the completion of the detached capture partial. It also sets the Progress, and
// reduces rest.Payees to the unpaid ones.
func (l *Ledger) prepareDetachedCompletion(rest *Write, partial *postings.Posting) (Result, error) {
	var hold Hold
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
	isEnded, err := l.Index.isEndedForReplay(&hold)
	if isEnded {
		next = postings.Progress{Drawn: whole.Amount}
	}
	next.Drawn -= partial.Amount
	if !whole.IsSplitCapture() {
		next.PayeeID = hold.getPayeeID()
	} else if next.UnpaidPayees, rest.Payees = selectUnpaidPayees(partial, whole.GetPayees(), rest.Payees); rest.Amount > 0 && len(rest.Payees) == 0 {
		return Result{Refusal: pb.Reason_account_not_found}, err
	}
	l.setProgress(&rest.Posting, &next)
	result := l.checkDrawnAmount(rest, next.Drawn)
	result.PaidAmount += partial.Amount
	return result, err
}
