package ledger

import (
	"bytes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// prepareCapture is checkWrite for a capture of hold that may take what the hold lacks. It also sets the Progress and the payee.
// A freeze stops only that excess, since the rest was promised before it.
func (l *Ledger) prepareCapture(write *Write, hold *lookup.Hold, last *postings.Progress) Result {
	next := last.GetNextAfterCapture(&write.Posting)
	if write.IsSplitCapture() {
		if refusal := l.checkSplitPayees(write, hold); refusal != pb.Reason_none {
			return Result{Refusal: refusal}
		}
	} else {
		next.PayeeID = hold.GetPayeeID()
		write.Payees = append(write.Payees[:0], Payee{Shard: l.GetShardMap().GetShard(string(next.PayeeID)), Key: next.PayeeKey})
	}
	result := l.checkDrawnAmount(write, next.Drawn)
	if result.IsConfirmed() {
		result.PayeeID = next.PayeeID
		l.setProgress(&write.Posting, &next)
	}
	return result
}

// checkSplitPayees returns the reason to refuse the payee list of a capture of hold, if any.
func (l *Ledger) checkSplitPayees(write *Write, hold *lookup.Hold) pb.Reason {
	holdPayeeID, isListed := hold.GetPayeeID(), false
	write.VisitPayees(func(payeeID []byte, _ int64) { isListed = isListed || bytes.Equal(payeeID, holdPayeeID) })
	switch {
	case !isListed:
		return pb.Reason_payee_mismatch
	case len(write.Payees) == 0:
		return pb.Reason_account_not_found
	case !write.paysCurrency(l.Accounts.GetCurrency(write.Account)):
		return pb.Reason_currency_mismatch
	default:
		return pb.Reason_none
	}
}
