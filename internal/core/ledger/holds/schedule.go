// Package holds orders a region's open holds by deadline, and keeps the clock by which they expire.
package holds

import (
	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Schedule orders this region's open holds by deadline.
type Schedule struct {
	region int
	// OpenHolds is a function of the history, like the account table.
	OpenHolds *Tree
	Clock     Clock
	// nextDueHold is where VisitNextDueHolds continues. It is not replicated.
	nextDueHold postings.OpenHold
}

// NewSchedule returns the empty schedule of a replica in region.
func NewSchedule(region int) Schedule {
	return Schedule{region: region, OpenHolds: &Tree{BTreeG: newOpenHolds()}}
}

// openHoldsDegree puts 63 to 127 holds in a node, so the garbage collector sees few pointers.
const openHoldsDegree = 64

func newOpenHolds() *btree.BTreeG[postings.OpenHold] {
	return btree.NewG(openHoldsDegree, func(a, b postings.OpenHold) bool {
		return a.Deadline < b.Deadline || (a.Deadline == b.Deadline && a.Offset < b.Offset)
	})
}

// UpdateOpenHolds is idempotent. Replaying the history from any earlier point leaves the same open holds, so it
// does not matter which postings an image includes.
func (s *Schedule) UpdateOpenHolds(record *postings.Record) {
	switch {
	case record.Origin != s.region:
	case record.Kind == postings.KindHold:
		if progress := record.GetProgress(); progress.Remaining > 0 {
			s.OpenHolds.ReplaceOrInsert(progress.Hold)
		}
	case record.Kind.FollowsHold():
		progress := record.GetProgress()
		if progress.Replaced != (postings.OpenHold{}) {
			s.OpenHolds.Delete(progress.Replaced)
			s.OpenHolds.ReplaceOrInsert(progress.Hold)
		}
		if progress.Remaining == 0 {
			s.OpenHolds.Delete(progress.Hold)
		}
	}
}

// CountOpenHolds returns the number of this region's open holds.
func (s *Schedule) CountOpenHolds() int { return s.OpenHolds.Len() }
