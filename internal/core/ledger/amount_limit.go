package ledger

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// encodeAmountLimit returns the Derived of a refused write: a Progress whose Remaining is what the write's amount exceeded.
// It is nil for a refusal that no amount explains.
func (l *Ledger) encodeAmountLimit(write *Write, result *Result) []byte {
	if l.version < version.V4 {
		return nil
	}
	var limit int64
	switch result.Refusal {
	case pb.Reason_insufficient_funds:
		limit = new(l.Accounts.GetAccount(write.Account)).GetAvailable().Clamp()
		if write.UncoveredAmount > 0 && limit >= write.Amount-result.PaidAmount {
			return nil // The balance was too small at an earlier instant.
		}
	case pb.Reason_rights_unavailable:
		limit = max(0, l.Accounts.GetLocalShare(write.Account, l.Accounts.GetRow(write.Account)).AddAmount(-write.Reserve).Clamp())
	case pb.Reason_amount_exceeds_hold, pb.Reason_amount_exceeds_payment:
		limit = result.Remaining
	default:
		return nil
	}
	l.derivedBuffer = (&postings.Progress{Remaining: money.AddSaturating(limit, result.PaidAmount)}).AppendTo(l.derivedBuffer[:0])
	return l.derivedBuffer
}
