// Package holds keeps a region's open holds in the order of their deadlines, and the clock by which they expire.
package holds

import (
	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Schedule has this region's open holds, with all that their expiry needs.
type Schedule struct {
	region int
	// OpenHolds is a function of the history, like the account table.
	OpenHolds *Tree
	Clock     Clock
	buffer    [256]byte
}

// NewSchedule returns the empty schedule of a replica in region.
func NewSchedule(region int) Schedule { return Schedule{region: region, OpenHolds: newTree()} }

// UpdateOpenHolds is idempotent. Replaying the history from any earlier point leaves the same open holds, so it
// does not matter which postings an image includes.
func (s *Schedule) UpdateOpenHolds(record *postings.Record) {
	switch {
	case record.Origin != s.region:
	case record.Kind == postings.KindHold:
		if progress := record.GetProgress(); progress.Remaining > 0 {
			s.OpenHolds.Put(progress.Hold, AppendState(s.buffer[:0], record.Account, []byte(record.PaymentName.String()), &progress))
		}
	case record.Kind.FollowsHold():
		progress := record.GetProgress()
		isMoved := progress.Replaced != (postings.OpenHold{})
		if isMoved {
			s.OpenHolds.Delete(progress.Replaced)
		}
		if progress.Remaining == 0 {
			s.OpenHolds.Delete(progress.Hold)
		} else if isMoved || progress.Sequence > 0 && s.OpenHolds.Has(progress.Hold) {
			s.OpenHolds.Put(progress.Hold, AppendState(s.buffer[:0], record.Account, record.GetRelatedName(), &progress))
		}
	}
}

// CountOpenHolds returns the number of this region's open holds.
func (s *Schedule) CountOpenHolds() int { return s.OpenHolds.Len() }

// EstimateMemorySize returns the number of bytes of memory that the open holds need.
func (s *Schedule) EstimateMemorySize() uint64 {
	const holdMemorySize = 160
	return uint64(s.CountOpenHolds()) * holdMemorySize
}

// CountSelectedHolds returns the number of open holds, at most limit, that have no State or whose account satisfies isSelected.
func (s *Schedule) CountSelectedHolds(limit int, isSelected func(account postings.AccountKey) bool) (count int) {
	s.OpenHolds.VisitStates(postings.OpenHold{}, func(_ postings.OpenHold, state State) bool {
		if len(state) == 0 || isSelected(state.getAccount()) {
			count++
		}
		return count < limit
	})
	return count
}

const (
	// maxSkippedHolds bounds the holds that one call of VisitDueHolds passes without accepting them.
	maxSkippedHolds = 4096
	// rejectedHoldCost is what a hold whose lookups have missed the archive's cache counts toward that.
	rejectedHoldCost = 16
)

// GetOverdueDeadline returns a lower bound of the deadlines of the holds that are due at the expiry time now, or 0 if there is none.
func (s *Schedule) GetOverdueDeadline(now cut.Timestamp) cut.Timestamp {
	if first, _ := s.OpenHolds.Items.Min(); first.Deadline <= now {
		return first.Deadline
	}
	return 0
}

// ListDueHolds returns the oldest holds of account that are due at the expiry time now, at most limit of them.
func (s *Schedule) ListDueHolds(account postings.AccountKey, now cut.Timestamp, limit int) (due []postings.OpenHold) {
	skippedCount := 0
	s.OpenHolds.byAccount.AscendGreaterOrEqual(accountHold{account: account}, func(hold accountHold) bool {
		if hold.account != account || hold.Deadline > now {
			return false
		}
		// Only byAccount has no checksum. A damaged element must not keep a debit waiting.
		if s.Clock.GetDeadline(hold.OpenHold) <= now && s.OpenHolds.Has(hold.OpenHold) {
			due = append(due, hold.OpenHold)
		} else {
			skippedCount++
		}
		return len(due) < limit && skippedCount < maxSkippedHolds
	})
	return due
}

// dueSearch keeps VisitDueHolds from passing a postponed hold more than once. It is valid while the postponements do not change.
type dueSearch struct {
	// Every open hold before next is in postponed, which may be nil, and may also have closed holds.
	next      postings.OpenHold
	postponed *btree.BTreeG[postponedHold]
}

// postponedHold is a hold whose Deadline includes its delay.
type postponedHold struct {
	postings.OpenHold
	delay uint64
}

func (d *dueSearch) addPostponedHold(hold postings.OpenHold, delay uint64) {
	if d.postponed == nil {
		d.postponed = btree.NewG(treeDegree, func(a, b postponedHold) bool { return isBefore(a.OpenHold, b.OpenHold) })
	}
	hold.Deadline += delay
	d.postponed.ReplaceOrInsert(postponedHold{hold, delay})
}

// VisitDueHolds calls visit with the holds that are due at the expiry time now, until it has accepted limit of them. clock is the
// hybrid logical clock.
func (s *Schedule) VisitDueHolds(now, clock cut.Timestamp, limit int, visit func(hold postings.OpenHold) (isAccepted bool)) {
	search, skippedCount, hasVisited := &s.Clock.search, 0, false
	canContinue := func() bool { return limit > 0 && skippedCount < maxSkippedHolds }
	visitHold := func(hold postings.OpenHold) {
		if hasVisited = true; visit(hold) {
			limit--
		} else {
			skippedCount += rejectedHoldCost
		}
	}
	s.OpenHolds.AscendFrom(search.next, func(hold postings.OpenHold) bool {
		if hold.Deadline > now || !canContinue() {
			return false
		}
		// The deadline of a later hold is above the hybrid logical clock.
		if !hasVisited && hold.Deadline <= clock {
			search.next = hold
		}
		if delay := s.Clock.getDelay(hold); delay == 0 {
			visitHold(hold)
		} else {
			search.addPostponedHold(hold, delay)
			skippedCount++
		}
		return true
	})
	if search.postponed == nil {
		return
	}
	var closed []postponedHold
	skippedCount = 0
	search.postponed.Ascend(func(postponed postponedHold) bool {
		if postponed.Deadline > now || !canContinue() {
			return false
		}
		if hold := (postings.OpenHold{Deadline: postponed.Deadline - postponed.delay, Offset: postponed.Offset}); s.OpenHolds.Has(hold) {
			visitHold(hold)
		} else {
			closed, skippedCount = append(closed, postponed), skippedCount+1
		}
		return true
	})
	for _, postponed := range closed {
		search.postponed.Delete(postponed)
	}
}
