package holds

import (
	"cmp"
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// VisitDueHolds calls visit with the offsets of the holds that are due, until it has accepted limit of them.
func (s *Schedule) VisitDueHolds(now, clock cut.Timestamp, limit int, visit func(offset uint64) (isAccepted bool)) {
	for number := 0; number <= len(s.Clock.postponements) && limit > 0; number++ {
		start, delay, hasVisited, skippedCount := &s.Clock.searchStarts[number], s.Clock.getDelay(number), false, 0
		s.OpenHolds.AscendGreaterOrEqual(*start, func(hold postings.OpenHold) bool {
			if hold.Deadline+delay > now {
				return false
			}
			// The deadline of a later hold is above the hybrid logical clock.
			if !hasVisited && hold.Deadline <= clock {
				*start = hold
			}
			if s.Clock.findPostponement(hold) != number {
				skippedCount++
			} else if hasVisited = true; visit(hold.Offset) {
				limit--
			} else {
				skippedCount += rejectedHoldCost
			}
			return limit > 0 && skippedCount < maxSkippedHolds
		})
	}
}

// VisitNextDueHolds continues a cyclic search over all due holds, for those that VisitDueHolds does not reach behind rejected ones. It stops
// at a hold for which visit returns false, or after maxSkippedHolds.
func (s *Schedule) VisitNextDueHolds(now cut.Timestamp, visit func(offset uint64) bool) {
	start, count := s.nextDueHold, 0
	s.nextDueHold = postings.OpenHold{}
	s.OpenHolds.AscendGreaterOrEqual(start, func(hold postings.OpenHold) bool {
		if hold.Deadline > now {
			return false
		}
		if count++; count > maxSkippedHolds || s.Clock.GetDeadline(hold) <= now && !visit(hold.Offset) {
			s.nextDueHold = hold
			return false
		}
		return true
	})
}

const (
	// maxPostponements bounds the replicated state. Above it, two are merged, which makes some holds expire later.
	maxPostponements = 8
	// maxSkippedHolds bounds one search for the due holds of a postponement.
	maxSkippedHolds = 4096
	// rejectedHoldCost is what a hold whose lookups have missed the archive's cache counts toward that.
	rejectedHoldCost = 16
)

// Clock is the time by which this region's holds expire.
//
// It is separate from the hybrid logical clock, which other regions raise. It takes the agreed time from each entry, or
// without one advances by the leader's monotonic time. It may then be behind, as after a restart, and so may the
// deadlines of the holds that are made meanwhile. When the agreed time returns and the clock jumps, those holds are
// postponed by the jump, so that each lasts its whole timeout.
type Clock struct {
	// time is at most the hybrid logical clock, which stands in for it while it is 0.
	time cut.Timestamp
	// pending covers the holds since the last entry with an agreed time. It is nil if that is the last entry.
	pending *wire.Postponement
	// postponements is in the order of their ranges.
	postponements []*wire.Postponement

	// MayLag is the walltime.Reading.MayLag of the entry that is being applied.
	MayLag bool
	// searchStarts is, by findPostponement, at or before its first open hold. It is a cache, and is not replicated.
	searchStarts [maxPostponements + 1]postings.OpenHold
}

// GetTime returns the expiry time. clock is the hybrid logical clock, here and below.
func (c *Clock) GetTime(clock cut.Timestamp) cut.Timestamp { return cmp.Or(c.time, clock) }

// ApplyElapsedTime advances the clock in an entry without an agreed time.
func (c *Clock) ApplyElapsedTime(elapsed uint64, mayLag bool, clock cut.Timestamp) {
	if c.MayLag = mayLag; c.pending == nil {
		c.pending = new(wire.Postponement)
	}
	if clock >= cut.MinWallTimestamp {
		c.time = min(c.GetTime(clock)+elapsed, clock)
	}
}

// ApplyAgreedTime sets the clock to agreed, and postpones the pending holds by its jump.
func (c *Clock) ApplyAgreedTime(agreed cut.Timestamp) {
	if c.pending.GetEndOffset() != 0 && agreed > c.time {
		c.pending.Delay = agreed - c.time
		c.addPostponement(c.pending)
	}
	c.time, c.pending, c.MayLag = agreed, nil, false
	c.postponements = slices.DeleteFunc(c.postponements, func(postponement *wire.Postponement) bool {
		isOver := agreed >= postponement.LastDeadline+postponement.Delay
		if isOver {
			clear(c.searchStarts[:])
		}
		return isOver
	})
}

// addPostponement makes room by merging the two neighbours with the shortest delays.
func (c *Clock) addPostponement(added *wire.Postponement) {
	clear(c.searchStarts[:])
	if c.postponements = append(c.postponements, added); len(c.postponements) <= maxPostponements {
		return
	}
	getMergedDelay := func(index int) uint64 { return max(c.postponements[index].Delay, c.postponements[index+1].Delay) }
	best := 0
	for index := range maxPostponements {
		if getMergedDelay(index) < getMergedDelay(best) {
			best = index
		}
	}
	first, second := c.postponements[best], c.postponements[best+1]
	first.EndOffset, first.LastDeadline, first.Delay = second.EndOffset, max(first.LastDeadline, second.LastDeadline), getMergedDelay(best)
	c.postponements = slices.Delete(c.postponements, best+1, best+2)
}

// ObserveHold is called with each new hold of this region.
func (c *Clock) ObserveHold(hold postings.OpenHold) {
	if c.pending == nil {
		return
	}
	if c.pending.EndOffset == 0 {
		c.pending.StartOffset = hold.Offset
	}
	c.pending.EndOffset, c.pending.LastDeadline = hold.Offset+1, max(c.pending.LastDeadline, hold.Deadline)
}

// findPostponement returns the index of the postponement of hold plus 1, or 0 if it has none.
func (c *Clock) findPostponement(hold postings.OpenHold) int {
	return 1 + slices.IndexFunc(c.postponements, func(postponement *wire.Postponement) bool {
		return postponement.StartOffset <= hold.Offset && hold.Offset < postponement.EndOffset
	})
}

// getDelay takes a result of findPostponement.
func (c *Clock) getDelay(number int) uint64 {
	if number == 0 {
		return 0
	}
	return c.postponements[number-1].Delay
}

// GetDeadline returns the deadline of hold after its postponement.
func (c *Clock) GetDeadline(hold postings.OpenHold) cut.Timestamp {
	return hold.Deadline + c.getDelay(c.findPostponement(hold))
}

// EncodeState returns a message that refers to the state of c.
func (c *Clock) EncodeState() *wire.ExpiryClock {
	if c.time == 0 && c.pending == nil {
		return nil
	}
	return &wire.ExpiryClock{Time: c.time, Pending: c.pending, Postponements: c.postponements}
}

// Restart sets the clock back to oldest, with the holds in lagging as pending, unless there are none.
func (c *Clock) Restart(oldest cut.Timestamp, lagging []postings.OpenHold) {
	if len(lagging) > 0 {
		*c = Clock{time: oldest, pending: new(wire.Postponement)}
	}
	slices.SortFunc(lagging, func(a, b postings.OpenHold) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, open := range lagging {
		c.ObserveHold(open)
	}
}

// DecodeClock is the inverse of Clock.EncodeState.
func DecodeClock(state *wire.ExpiryClock) Clock {
	decoded := Clock{time: state.GetTime(), pending: state.GetPending()}
	for _, postponement := range state.GetPostponements() {
		decoded.addPostponement(postponement)
	}
	return decoded
}
