package holds

import (
	"cmp"
	"slices"
	"sort"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxPostponementsOfV5 bounds the postponements below version.V6. Above it, two are merged, which also postpones the holds between them.
const maxPostponementsOfV5 = 8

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
	// postponements is in the order of their ranges. Each takes a start of a leader's process without an agreed time, and ends with the
	// last timeout of its holds. One without a delay is pending too.
	postponements []*wire.Postponement

	// MayLag is the walltime.Reading.MayLag of the entry that is being applied.
	MayLag bool
	// search is not replicated.
	search dueSearch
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

// ApplyAgreedTime sets the clock to agreed, and postpones the pending holds by its jump. number is the ledger's version.
func (c *Clock) ApplyAgreedTime(agreed cut.Timestamp, number version.Number) {
	if c.pending.GetEndOffset() != 0 && agreed > c.time {
		isRestarted := len(c.postponements) > 0 && c.postponements[0].Delay == 0 // No earlier release has this state.
		c.postponements, c.search = append(c.postponements, c.pending), dueSearch{}
		for _, postponement := range c.postponements {
			postponement.Delay = cmp.Or(postponement.Delay, agreed-c.time)
		}
		if number < version.V6 && !isRestarted && len(c.postponements) > maxPostponementsOfV5 {
			c.mergePostponements()
		}
	}
	c.time, c.pending, c.MayLag = agreed, nil, false
	c.postponements = slices.DeleteFunc(c.postponements, func(postponement *wire.Postponement) bool {
		isOver := postponement.Delay == 0 || agreed >= postponement.LastDeadline+postponement.Delay
		if isOver {
			c.search = dueSearch{}
		}
		return isOver
	})
}

// mergePostponements merges the two neighbours with the shortest delays.
func (c *Clock) mergePostponements() {
	getMergedDelay := func(index int) uint64 { return max(c.postponements[index].Delay, c.postponements[index+1].Delay) }
	best := 0
	for index := range maxPostponementsOfV5 {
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

// getDelay returns the postponement of hold, or 0.
func (c *Clock) getDelay(hold postings.OpenHold) uint64 {
	index := sort.Search(len(c.postponements), func(index int) bool { return hold.Offset < c.postponements[index].EndOffset })
	if index == len(c.postponements) || hold.Offset < c.postponements[index].StartOffset {
		return 0
	}
	return c.postponements[index].Delay
}

// GetDeadline returns the deadline of hold after its postponement.
func (c *Clock) GetDeadline(hold postings.OpenHold) cut.Timestamp {
	return hold.Deadline + c.getDelay(hold)
}

// EncodeState returns a message that refers to the state of c.
func (c *Clock) EncodeState() *wire.ExpiryClock {
	if c.time == 0 && c.pending == nil {
		return nil
	}
	return &wire.ExpiryClock{Time: c.time, Pending: c.pending, Postponements: c.postponements}
}

// RestartClock sets the clock back to oldest, with the holds in lagging as pending, unless there are none.
func (s *Schedule) RestartClock(oldest cut.Timestamp, lagging []postings.OpenHold) {
	if len(lagging) == 0 {
		return
	}
	compareOffsets := func(a, b postings.OpenHold) int { return cmp.Compare(a.Offset, b.Offset) }
	slices.SortFunc(lagging, compareOffsets)
	// startsRange has, by index in lagging, whether another open hold lies between that one and its predecessor.
	startsRange := make([]bool, len(lagging)+1)
	s.OpenHolds.Ascend(func(hold postings.OpenHold) bool {
		if index, isLagging := slices.BinarySearchFunc(lagging, hold, compareOffsets); !isLagging {
			startsRange[index] = true
		}
		return true
	})
	c := &s.Clock
	*c = Clock{time: oldest, pending: new(wire.Postponement)}
	for index, hold := range lagging {
		if index > 0 && startsRange[index] {
			c.postponements, c.pending = append(c.postponements, c.pending), new(wire.Postponement)
		}
		c.ObserveHold(hold)
	}
}

// DecodeClock is the inverse of Clock.EncodeState.
func DecodeClock(state *wire.ExpiryClock) Clock {
	return Clock{time: state.GetTime(), pending: state.GetPending(), postponements: state.GetPostponements()}
}
