package ledger

import (
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

// IsHoldStateUnknown reports whether a summary may include follow-ups of hold, and no later one has closed it. The restore
// voids such a hold, and a region may show it before that void arrives.
func (x *LookupIndex) IsHoldStateUnknown(hold *Hold) bool {
	last := hold.Last.GetProgress()
	isClosedByRestore := hold.Last.IsRestoreVoid() || hold.Last.Role == postings.RoleUnreserved
	return hold.Role == postings.RoleRecorded || (hold.Timestamp <= x.history.GetSummaryTimestamp(hold.Origin) && (last.Remaining > 0 || isClosedByRestore))
}

// GetSummaryTimestamp returns the timestamp of the last summary in the stream of origin, or 0. No cut of origin between
// the start of the lost postings and that timestamp is a consistent state.
func (s *Store) GetSummaryTimestamp(origin int) cut.Timestamp {
	return s.origins[origin].summaryTimestamp
}
