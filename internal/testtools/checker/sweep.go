package checker

import (
	"cmp"
	"slices"
	"sort"
)

// sweep is the state of one pass over a timeline in time order.
//
// A write is possible from its first attempt, unless it ends refused. It is certain in a region from its confirmation
// there, and in its owner region from any confirmation. The opening balance is always certain. A query has three bounds:
//
//   - Interval: it includes what was certain at its start, and at most what was possible at its end.
//   - Monotonic: it also includes as many credits and debits as the reads that ended before its start must have included.
//   - Instant: unless it is a snapshot, it includes what was certain, and at most what was possible, at one instant.
//
// For a PendingCreditsRead the only certain credits are the deposits, and it has no lower bound at an instant.
type sweep struct {
	possible, confirmed sums
	held, released      int64
	regions             []regionSweep
	// openQueries is keyed by the index into timeline.queries.
	openQueries map[uint32]queryStart
}

type regionSweep struct {
	certain sums
	// certainDeposits is part of certain.credits.
	certainDeposits int64
	// confirmed counts the writes that their first confirmation made certain here.
	confirmed sums
	// observed holds the lowest totals that explain the finished reads.
	observed       sums
	openQueryCount int
	// While a query is open, lowerBounds tracks confirmed credits less possible debits, and negatedUpperBounds
	// confirmed debits less possible credits.
	lowerBounds, negatedUpperBounds suffixMinima
}

// queryStart is the state of the sweep when a query was sent.
type queryStart struct {
	eventIndex                   int
	certain, confirmed, observed sums
	released                     int64
}

// suffixMinima is a monotonic stack that yields the minimum of a series from any event to the present.
type suffixMinima []sample

type sample struct {
	eventIndex int
	value      int64
}

func (m *suffixMinima) addSample(eventIndex int, value int64) {
	samples := *m
	for len(samples) > 0 && samples[len(samples)-1].value >= value {
		samples = samples[:len(samples)-1]
	}
	samples = append(samples, sample{eventIndex, value})
	*m = samples
}

// getMinimum requires a sample at or after eventIndex.
func (m suffixMinima) getMinimum(eventIndex int) int64 {
	return m[sort.Search(len(m), func(index int) bool { return m[index].eventIndex >= eventIndex })].value
}

func (s *sweep) reset(regionCount int) {
	if s.regions == nil {
		s.regions, s.openQueries = make([]regionSweep, regionCount), map[uint32]queryStart{}
	}
	*s = sweep{regions: s.regions, openQueries: s.openQueries}
	for index := range s.regions {
		region := &s.regions[index]
		region.certain, region.confirmed, region.observed, region.certainDeposits = sums{}, sums{}, sums{}, 0
	}
}

func (s *sweep) sampleBounds(eventIndex int) {
	for index := range s.regions {
		if region := &s.regions[index]; region.openQueryCount > 0 {
			region.lowerBounds.addSample(eventIndex, region.confirmed.credits-s.possible.debits)
			region.negatedUpperBounds.addSample(eventIndex, region.confirmed.debits-s.possible.credits)
		}
	}
}

// sweepTimeline checks for overdraft and answers the queries.
func (p *checkPass) sweepTimeline(getSubject func() string) {
	t, s := &p.timeline, &p.sweep
	slices.SortFunc(t.events, func(a, b event) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return cmp.Compare(a.eventType, b.eventType)
	})
	s.reset(len(p.options.Regions))
	for eventIndex, item := range t.events {
		switch item.eventType {
		case eventSent:
			s.possible.add(t.postings[item.index].amount)
		case eventHoldSent:
			s.held += p.getHeldPeriod(WriteIndex(item.index)).amount
		case eventHoldClosed:
			s.released += p.getHeldPeriod(WriteIndex(item.index)).amount
		case eventConfirmed:
			p.confirmPosting(&t.postings[item.index], item.regions, getSubject)
		case eventQueryStart:
			s.openQueries[item.index] = p.startQuery(t.queries[item.index], eventIndex)
		case eventQueryEnd:
			p.finishQuery(t.queries[item.index], s.openQueries[item.index], getSubject)
			delete(s.openQueries, item.index)
		}
		if len(s.openQueries) > 0 {
			s.sampleBounds(eventIndex)
		}
	}
}

func (p *checkPass) confirmPosting(current *posting, regions regionMask, getSubject func() string) {
	t, s, isFirst := &p.timeline, &p.sweep, current.certainIn == 0
	if isFirst {
		s.confirmed.add(current.amount)
		if funds := t.openingBalance + s.possible.credits; current.amount < 0 && s.confirmed.debits > funds && t.scope != scopeShare {
			p.found.addViolation(RuleOverdraft, "%s: confirmed debits of %d exceed funds of at most %d after %s",
				getSubject(), s.confirmed.debits, funds, p.describeWrite(current.write))
		}
	}
	for index := range s.regions {
		if regions&^current.certainIn&(1<<index) != 0 {
			if s.regions[index].certain.add(current.amount); isFirst {
				s.regions[index].confirmed.add(current.amount)
			}
			if current.isDeposit {
				s.regions[index].certainDeposits += current.amount
			}
		}
	}
	current.certainIn |= regions
}

func (p *checkPass) startQuery(item query, eventIndex int) queryStart {
	s, region := &p.sweep, &p.sweep.regions[item.region]
	region.openQueryCount++
	start := queryStart{eventIndex, region.certain, region.confirmed, region.observed, s.released}
	certainDeposits := region.certainDeposits
	if item.read == nil {
		// The barrier brings in what any region had posted.
		start.certain = s.confirmed
		for index := range s.regions {
			start.observed.raiseTo(s.regions[index].observed)
		}
	} else if covered := p.timeline.findPosting(item.read.token); covered != nil && covered.certainIn&(1<<item.region) == 0 {
		// With widened intervals the token can precede its confirmation, which must not count a second time.
		if start.certain.add(covered.amount); covered.certainIn == 0 {
			start.confirmed.add(covered.amount)
		}
		if covered.isDeposit {
			certainDeposits += covered.amount
		}
	}
	if item.read != nil && item.read.kind == PendingCreditsRead {
		start.certain.credits = certainDeposits
	}
	start.observed.raiseTo(start.certain)
	return start
}

// bounds is an inclusive range of balances.
type bounds struct{ minimum, maximum int64 }

func (b bounds) contains(balance int64) bool { return b.minimum <= balance && balance <= b.maximum }

func (p *checkPass) finishQuery(item query, start queryStart, getSubject func() string) {
	s, region, opening := &p.sweep, &p.sweep.regions[item.region], p.timeline.openingBalance
	interval := bounds{opening + start.certain.credits - s.possible.debits, opening + s.possible.credits - start.certain.debits}
	monotonic := bounds{opening + start.observed.credits - s.possible.debits, opening + s.possible.credits - start.observed.debits}
	instant := bounds{
		opening + start.certain.credits - start.confirmed.credits + region.lowerBounds.getMinimum(start.eventIndex),
		opening - start.certain.debits + start.confirmed.debits - region.negatedUpperBounds.getMinimum(start.eventIndex),
	}
	if region.openQueryCount--; region.openQueryCount == 0 {
		region.lowerBounds, region.negatedUpperBounds = region.lowerBounds[:0], region.negatedUpperBounds[:0]
	}
	read := item.read
	if read == nil {
		held := s.held - start.released - p.sumOwnHeld(item.refusal)
		p.classifyRefusal(item.refusal, interval.minimum-held, max(monotonic.minimum, instant.minimum)-held)
		return
	}
	if read.kind == PendingCreditsRead {
		instant.minimum = monotonic.minimum
	}
	report := func(rule Rule, expected bounds) {
		p.timeline.hasInvalidRead = true
		p.found.addViolation(rule, "%s: %s, expected %d to %d", getSubject(), p.describeRead(read), expected.minimum, expected.maximum)
	}
	switch {
	case !interval.contains(read.balance) && p.timeline.scope == scopeAccountSet:
		report(RuleConservation, interval)
	case !interval.contains(read.balance):
		report(readKinds[read.kind].boundsRule, interval)
	case !monotonic.contains(read.balance):
		report(RuleMonotonicRead, monotonic)
	case !instant.contains(read.balance) && read.kind != SnapshotRead:
		report(RuleReadOrder, instant)
	default:
		change := read.balance - opening
		region.observed.raiseTo(sums{credits: start.observed.debits + change, debits: start.observed.credits - change})
	}
}

// classifyRefusal takes two lower bounds on the available funds. intervalMinimum defines ClassFalseRefusal for
// rights_unavailable, and minimum is the tightest.
func (p *checkPass) classifyRefusal(index WriteIndex, intervalMinimum, minimum int64) {
	switch write, amount := p.getWrite(index), p.getRefusedAmount(index); {
	case write.outcome == Confirmed:
		p.classifyShortfall(index, intervalMinimum, minimum)
		return
	case minimum < amount:
		return
	case p.timeline.scope == scopeShare:
		p.found.addViolation(RuleLocalRefusal, "%s: the region's share was at least %d", p.describeWrite(index), minimum)
	case write.outcome == InsufficientFunds:
		p.found.addViolation(RuleFalseRefusal, "%s: the balance was at least %d", p.describeWrite(index), minimum)
	case intervalMinimum < amount:
		return
	case write.flags&flagLocalOnly == 0 && p.isHealthy(write.sentAt, write.answeredAt):
		p.found.addViolation(RuleLiveness, "%s: links were healthy and the balance was at least %d", p.describeWrite(index), minimum)
	}
	p.falseRefusals = append(p.falseRefusals, index)
}
