package history

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
)

// DiscardStagedNetChanges is called at a split, since the totals of a net change cover all accounts of the shard that it was built for.
func (s *Store) DiscardStagedNetChanges() {
	for origin := range s.origins {
		s.origins[origin].staged = nil
	}
}

// MayLackHistory reports whether the history is incomplete, or would be after a cut that adopts a staged net change.
func (s *Store) MayLackHistory() bool {
	_, isIncomplete := s.FindIncompleteOrigin()
	for origin := range s.origins {
		isIncomplete = isIncomplete || s.origins[origin].hasCompleteNetChange()
	}
	return isIncomplete
}

// SetSplitVector takes that of the applied cut at the shard's last split.
func (s *Store) SetSplitVector(vector cut.Vector) { s.splitVector = vector }

// HasInheritedGap reports whether the stream of origin lacks records between start and end for which the shard has only a net change from
// before its last split. The totals of that include foreign accounts. The lock of a split leaves none, unless an abort has removed it while
// another command committed. A gap of a seed, which has no net change, counts too.
func (s *Store) HasInheritedGap(origin int, start, end uint64) bool {
	log := &s.origins[origin]
	return slices.ContainsFunc(log.ranges[log.filledCount:], func(netted NettedRange) bool {
		return (netted.floor <= s.splitVector[origin] || netted.isSeeded()) && netted.Start.Offset < end && start < netted.End.Offset
	})
}
