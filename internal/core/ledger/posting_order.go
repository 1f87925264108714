package ledger

import (
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// setPreviousTimestamp takes a new posting of this region, before any reservation that it settles is removed. It reports whether it has set
// Posting.PreviousTimestamp. A part that is in order and leaves no reservation needs none.
func (l *Ledger) setPreviousTimestamp(posting *postings.Posting) bool {
	if l.version < version.V7 || !posting.IsOrdered() || !l.Reservations.HasAccount(posting.Account) {
		return false
	}
	previous := l.Reservations.ObservePosting(posting.Account, posting.Timestamp)
	if previous <= posting.Timestamp && posting.IsTransactionPart() && l.Reservations.HasOnly(posting.Account, &posting.PaymentName) {
		return false
	}
	posting.PreviousTimestamp = previous
	return true
}
