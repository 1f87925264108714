package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/walltime"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxPostponements bounds the replicated state. Above it, two are merged, which makes some holds expire later.
	maxPostponements = 8
	// maxSkippedHolds bounds one search for the due holds of a postponement.
	maxSkippedHolds = 4096
	// rejectedHoldCost is what a hold whose lookups have missed the archive's cache counts toward that.
	rejectedHoldCost = 16
)

// expiryClock is the time by which this region's holds expire.
//
// It is separate from the hybrid logical clock, which other regions raise. It takes the agreed time from each entry, or
// without one advances by the leader's monotonic time. It may then be behind, as after a restart, and so may the
// deadlines of the holds that are made meanwhile. When the agreed time returns and the clock jumps, those holds are
// postponed by the jump, so that each lasts its whole timeout.
type expiryClock struct {
	// time is at most the hybrid logical clock, which stands in for it while it is 0.
	time cut.Timestamp
	// pending covers the holds since the last entry with an agreed time. It is nil if that is the last entry.
	pending *wire.Postponement
	// postponements is in the order of their ranges.
	postponements []*wire.Postponement

	// mayLag is the walltime.Reading.MayLag of the entry that is being applied.
	mayLag bool
	// searchStarts is, by findPostponement, at or before its first open hold. It is a cache, and is not replicated.
	searchStarts [maxPostponements + 1]postings.OpenHold
}

// AppendTime appends the commands that set the shard's clocks. Their size does not depend on reading.
func AppendTime(entry []byte, reading walltime.Reading) []byte {
	command, value := uint8(commandElapsedTime), uint64(reading.Elapsed)
	if reading.Agreed != 0 {
		command, value = commandAgreedTime, reading.Agreed
	} else if reading.MayLag {
		command = commandLaggingTime
	}
	return binary.LittleEndian.AppendUint64(append(AppendClock(entry, reading.Timestamp), command), value)
}

// getTime returns the expiry time. clock is the hybrid logical clock, here and below.
func (c *expiryClock) getTime(clock cut.Timestamp) cut.Timestamp { return cmp.Or(c.time, clock) }

// PredictExpiryTime returns the time by which an entry with reading would expire holds.
func (l *Ledger) PredictExpiryTime(reading walltime.Reading) cut.Timestamp {
	return cmp.Or(reading.Agreed, l.Holds.expiry.getTime(l.clock)+uint64(reading.Elapsed))
}

// applyElapsedTime advances the clock in an entry without an agreed time.
func (c *expiryClock) applyElapsedTime(elapsed uint64, mayLag bool, clock cut.Timestamp) {
	if c.mayLag = mayLag; c.pending == nil {
		c.pending = new(wire.Postponement)
	}
	if clock >= cut.MinWallTimestamp {
		c.time = min(c.getTime(clock)+elapsed, clock)
	}
}

func (c *expiryClock) applyAgreedTime(agreed cut.Timestamp) {
	if c.pending.GetEndOffset() != 0 && agreed > c.time {
		c.pending.Delay = agreed - c.time
		c.addPostponement(c.pending)
	}
	c.time, c.pending, c.mayLag = agreed, nil, false
	c.postponements = slices.DeleteFunc(c.postponements, func(postponement *wire.Postponement) bool {
		isOver := agreed >= postponement.LastDeadline+postponement.Delay
		if isOver {
			clear(c.searchStarts[:])
		}
		return isOver
	})
}

// addPostponement makes room by merging the two neighbours with the shortest delays.
func (c *expiryClock) addPostponement(added *wire.Postponement) {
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

// observeHold is called with each new hold of this region.
func (c *expiryClock) observeHold(hold postings.OpenHold) {
	if c.pending == nil {
		return
	}
	if c.pending.EndOffset == 0 {
		c.pending.StartOffset = hold.Offset
	}
	c.pending.EndOffset, c.pending.LastDeadline = hold.Offset+1, max(c.pending.LastDeadline, hold.Deadline)
}

// restartLaggingHolds replaces the postponements, which no stream holds, after a restore. It sets the expiry clock back to
// the oldest open hold whose deadline may lag, so that the next agreed time gives each such hold its whole timeout again.
func (l *Ledger) restartLaggingHolds() (err error) {
	var lagging []postings.OpenHold
	oldest := l.clock
	l.Holds.openHolds.Ascend(func(open postings.OpenHold) bool {
		var hold Hold
		if hold, err = l.Index.readOwnHold(open.Offset); err == nil && !hold.GetProgress().HasAgreedDate {
			lagging, oldest = append(lagging, open), min(oldest, hold.Timestamp)
		}
		return err == nil
	})
	l.Holds.expiry.restart(oldest, lagging)
	return err
}

// findPostponement returns the index of the postponement of hold plus 1, or 0 if it has none.
func (c *expiryClock) findPostponement(hold postings.OpenHold) int {
	return 1 + slices.IndexFunc(c.postponements, func(postponement *wire.Postponement) bool {
		return postponement.StartOffset <= hold.Offset && hold.Offset < postponement.EndOffset
	})
}

// getDelay takes a result of findPostponement.
func (c *expiryClock) getDelay(number int) uint64 {
	if number == 0 {
		return 0
	}
	return c.postponements[number-1].Delay
}

// getDeadline returns the deadline of hold after its postponement.
func (c *expiryClock) getDeadline(hold postings.OpenHold) cut.Timestamp {
	return hold.Deadline + c.getDelay(c.findPostponement(hold))
}

// AppendDueExpiries appends the commands to expire the holds of this region that are due at the expiry time now, at
// most limit of them. Applying one has no result, and no effect if the hold has been closed meanwhile. horizon is
// that of CollectEvidence. After an archive.Miss, the result has the expiries of the other holds.
func (l *Ledger) AppendDueExpiries(entry []byte, now cut.Timestamp, limit, horizon int) (_ []byte, err error) {
	l.Holds.visitDueHolds(now, l.clock, limit, func(offset uint64) bool {
		extended, lookupErr := l.Index.appendEvidence(entry, commandEvidence, horizon, func() error {
			_, err := l.Index.readOwnHold(offset)
			return err
		})
		if lookupErr == nil {
			entry = binary.AppendUvarint(append(extended, commandExpire), offset)
		}
		err = cmp.Or(archive.IgnoreMiss(lookupErr), err, lookupErr)
		return lookupErr == nil
	})
	return entry, err
}

// visitDueHolds calls visit with the offsets of the holds that are due, until it has accepted limit of them.
func (s *Schedule) visitDueHolds(now, clock cut.Timestamp, limit int, visit func(offset uint64) (isAccepted bool)) {
	for number := 0; number <= len(s.expiry.postponements) && limit > 0; number++ {
		start, delay, hasVisited, skippedCount := &s.expiry.searchStarts[number], s.expiry.getDelay(number), false, 0
		s.openHolds.AscendGreaterOrEqual(*start, func(hold postings.OpenHold) bool {
			if hold.Deadline+delay > now {
				return false
			}
			// The deadline of a later hold is above the hybrid logical clock.
			if !hasVisited && hold.Deadline <= clock {
				*start = hold
			}
			if s.expiry.findPostponement(hold) != number {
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

// HasDueHold reports whether AppendDueExpiries has a hold to expire.
func (l *Ledger) HasDueHold(now cut.Timestamp) (isDue bool) {
	l.Holds.visitDueHolds(now, l.clock, 1, func(uint64) bool {
		isDue = true
		return true
	})
	return isDue
}

// encodeState returns a message that refers to the state of c.
func (c *expiryClock) encodeState() *wire.ExpiryClock {
	if c.time == 0 && c.pending == nil {
		return nil
	}
	return &wire.ExpiryClock{Time: c.time, Pending: c.pending, Postponements: c.postponements}
}

func decodeExpiryClock(state *wire.ExpiryClock) expiryClock {
	decoded := expiryClock{time: state.GetTime(), pending: state.GetPending()}
	for _, postponement := range state.GetPostponements() {
		decoded.addPostponement(postponement)
	}
	return decoded
}

// restart sets the clock back to oldest, with the holds in lagging as pending, unless there are none.
func (c *expiryClock) restart(oldest cut.Timestamp, lagging []postings.OpenHold) {
	if len(lagging) > 0 {
		*c = expiryClock{time: oldest, pending: new(wire.Postponement)}
	}
	slices.SortFunc(lagging, func(a, b postings.OpenHold) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, open := range lagging {
		c.observeHold(open)
	}
}
