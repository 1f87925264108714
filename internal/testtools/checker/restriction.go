package checker

import (
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// A restriction is a freeze or a closure. Once an answer lists a region as having applied one, each debit that this region has yet to
// confirm has already taken effect there.

// appliedKey identifies the application of a write in a region.
type appliedKey struct {
	write  WriteIndex
	region int
}

// RecordAppliedRegions records the regions that an answer lists as having applied a freeze, unfreeze or closure.
func (c *Checker) RecordAppliedRegions(index WriteIndex, attempt Attempt, progress *pb.RegionProgress) {
	for _, name := range progress.GetApplied() {
		attempt.Region = slices.Index(c.options.Regions, name)
		c.RecordAnswer(index, attempt, Confirmed)
		key := appliedKey{index, attempt.Region}
		if earlier, found := c.appliedTimes[key]; !found || attempt.AnsweredAt < earlier {
			c.appliedTimes[key] = attempt.AnsweredAt
		}
	}
}

// addRestrictedDebits makes each confirmed debit of the timeline certain in its owner region from the time at which that had applied one of
// restrictions. mayBeExempt reports whether a restriction need not have stopped a write, as after an unfreeze.
func (p *checkPass) addRestrictedDebits(restrictions []WriteIndex, mayBeExempt func(restriction, index WriteIndex) bool) {
	if len(restrictions) == 0 {
		return
	}
	for position, debit := range p.timeline.postings {
		write := p.getWrite(debit.write)
		if debit.amount > 0 || write.outcome != Confirmed || !p.mustNeedFunds(debit.write) {
			continue
		}
		for _, restriction := range restrictions {
			if at, found := p.findAppliedTime(restriction, write); found && !mayBeExempt(restriction, debit.write) {
				p.timeline.events = append(p.timeline.events, event{at, uint32(position), 1 << write.owner, eventConfirmed})
			}
		}
	}
}

// findAppliedTime returns when an answer listed the owner of write as having applied restriction, if write was then in flight.
func (c *Checker) findAppliedTime(restriction WriteIndex, write *writeRecord) (at time.Duration, found bool) {
	at, found = c.appliedTimes[appliedKey{restriction, int(write.owner)}]
	return at, found && write.sentAt <= at && at < write.answeredAt
}
