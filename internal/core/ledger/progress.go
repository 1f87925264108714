package ledger

import (
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// PostingID identifies a confirmed posting that the shard has applied.
type PostingID struct {
	Account   postings.AccountKey
	Origin    int
	Timestamp cut.Timestamp
}

// IsAppliedIn reports whether region is known to have applied posting. For a freeze or closure, that includes the end of the
// account's earlier reservations there, so that no debit can follow.
//
// It needs no message: a region's marker on this shard shows which cut it has applied, and which restrictions were still unsettled.
func (l *Ledger) IsAppliedIn(region int, posting PostingID) bool {
	if region == l.options.Region {
		return !l.Reservations.IsUnsettled(posting.Account)
	}
	marker := l.History.GetMarker(region)
	return marker.Vector[posting.Origin] >= posting.Timestamp && (marker.UnsettledTimestamp == 0 || posting.Timestamp < marker.UnsettledTimestamp)
}
