package checker

import "math"

// maxUncertainCount bounds the search for one read to 2^10 subsets. A read with more uncertain postings has only the
// bounds of the sweep.
const maxUncertainCount = 10

// readOrder checks that one order of an account's postings explains all its reads in one region.
//
// Each posting takes effect in the region at one instant between its first attempt and its confirmation there. For each
// read, in order of sending, a search lists the subsets of the uncertain postings that yield its balance and can have
// been the state at one instant. What all those subsets agree on narrows the postings' intervals for the other reads.
type readOrder struct {
	// balance includes the postings that precede all remaining reads.
	balance int64
	// uncertain holds the other postings before nextEvent, an index into timeline.events.
	uncertain []uncertainPosting
	nextEvent int
}

type uncertainPosting struct {
	posting
	effective period
	// Bit n is set if the nth last searched read certainly included, or certainly excluded, the posting.
	includedBy, excludedBy uint64
}

// checkReadOrder requires the sorted timeline of one account. It reports at most one violation.
func (p *checkPass) checkReadOrder(getSubject func() string) {
	t := &p.timeline
	for region := range p.options.Regions {
		p.readOrders[region] = readOrder{balance: t.openingBalance, uncertain: p.readOrders[region].uncertain[:0]}
	}
	for _, item := range t.events {
		if item.eventType != eventQueryStart || t.queries[item.index].read == nil {
			continue
		}
		read := t.queries[item.index].read
		if read.kind == PendingCreditsRead {
			continue
		}
		if order := &p.readOrders[read.region]; p.collectUncertain(order, read) && !order.addRead(read) {
			var writes []string
			for _, candidate := range order.uncertain {
				writes = append(writes, p.describeWrite(candidate.write))
			}
			p.found.addViolation(RuleReadOrder, "%s: %s; no order that agrees with real time and the other reads yields that from %d and %v",
				getSubject(), p.describeRead(read), order.balance, writes)
			return
		}
	}
}

// collectUncertain advances order to read. It returns false if more than maxUncertainCount postings are uncertain.
func (p *checkPass) collectUncertain(order *readOrder, read *readRecord) bool {
	remaining := order.uncertain[:0]
	for index := range order.uncertain {
		if candidate := &order.uncertain[index]; candidate.effective.end < read.sentAt {
			order.balance += candidate.amount
		} else {
			remaining = append(remaining, *candidate)
		}
	}
	order.uncertain = remaining
	for events := p.timeline.events; order.nextEvent < len(events) && events[order.nextEvent].at <= read.answeredAt; order.nextEvent++ {
		item := events[order.nextEvent]
		if item.eventType != eventSent {
			continue
		}
		candidate := uncertainPosting{posting: p.timeline.postings[item.index], effective: period{item.at, math.MaxInt64}}
		if visibleAt, isVisible := p.getVisibleTime(candidate.write, int(read.region)); isVisible {
			candidate.effective.end = visibleAt
		}
		switch {
		case candidate.effective.end < read.sentAt:
			order.balance += candidate.amount
		case len(order.uncertain) == maxUncertainCount:
			return false
		default:
			order.uncertain = append(order.uncertain, candidate)
		}
	}
	return true
}

// addRead reports whether a subset of the uncertain postings explains read, and records what that implies.
func (o *readOrder) addRead(read *readRecord) bool {
	search := subsetSearch{read: read, postings: o.uncertain, instant: period{math.MaxInt64, math.MinInt64}}
	root := subset{missingAmount: read.balance - o.balance, instant: period{read.sentAt, read.answeredAt}}
	for index := range o.uncertain {
		root.undecided.add(o.uncertain[index].amount)
	}
	if search.visitSubsets(0, root); !search.hasSolution {
		return false
	}
	var readBit uint64
	if read.kind != SnapshotRead {
		readBit = 1
	}
	for index := range o.uncertain {
		candidate := &o.uncertain[index]
		candidate.includedBy, candidate.excludedBy = candidate.includedBy<<1, candidate.excludedBy<<1
		if search.everExcluded&(1<<index) == 0 {
			candidate.effective.end = min(candidate.effective.end, search.instant.end)
			candidate.includedBy |= readBit
		} else if search.everIncluded&(1<<index) == 0 {
			candidate.effective.start = max(candidate.effective.start, search.instant.start)
			candidate.excludedBy |= readBit
		}
	}
	return true
}

// subsetSearch accumulates the union of all solutions for one read.
type subsetSearch struct {
	read        *readRecord
	postings    []uncertainPosting
	hasSolution bool
	// everIncluded and everExcluded have one bit per index into postings.
	everIncluded, everExcluded uint16
	instant                    period
}

// subset is a choice among a prefix of subsetSearch.postings.
type subset struct {
	members       uint16
	missingAmount int64
	undecided     sums
	// instant is the period in which the subset can have been the account's state.
	instant period
	// laterThan has the bits of the reads that lack a member, and earlierThan of those that have a non-member.
	laterThan, earlierThan uint64
}

func (s *subsetSearch) visitSubsets(index int, current subset) {
	if current.missingAmount > current.undecided.credits || -current.missingAmount > current.undecided.debits ||
		current.instant.start > current.instant.end || current.laterThan&current.earlierThan != 0 {
		return
	}
	if index == len(s.postings) {
		s.hasSolution, s.everIncluded, s.everExcluded = true, s.everIncluded|current.members, s.everExcluded|^current.members
		s.instant = period{min(s.instant.start, current.instant.start), max(s.instant.end, current.instant.end)}
		return
	}
	candidate := &s.postings[index]
	current.undecided.credits -= max(candidate.amount, 0)
	current.undecided.debits -= max(-candidate.amount, 0)
	including, excluding := current, current
	including.members, including.missingAmount = current.members|1<<index, current.missingAmount-candidate.amount
	if s.read.kind != SnapshotRead {
		including.instant.start = max(current.instant.start, candidate.effective.start)
		including.laterThan |= candidate.excludedBy
		excluding.instant.end = min(current.instant.end, candidate.effective.end)
		excluding.earlierThan |= candidate.includedBy
	}
	if candidate.effective.start <= s.read.answeredAt {
		s.visitSubsets(index+1, including)
	}
	if candidate.write != s.read.token && (candidate.firstPart != s.read.token || s.read.token == 0) {
		s.visitSubsets(index+1, excluding)
	}
}
