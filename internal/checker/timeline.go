package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// timeline holds the events of one account, or of one account set. Its slices are reused between accounts.
//
// A sweep in time order keeps two kinds of sums. A write is possible from its first attempt, unless it ends refused.
// It is certain in a region from its confirmation there, and in its owner region from any confirmation. So a read
// lies between (credits certain at its start - debits possible at its end) and (credits possible at its end - debits
// certain at its start). An account that can be read or debited exists, so its opening balance is always certain.
type timeline struct {
	openingBalance int64
	// postings is sorted by write.
	postings []posting
	queries  []query
	events   []event
}

type posting struct {
	amount    int64
	write     WriteIndex
	certainIn regionMask
}

// query is a read, or a refusal for lack of funds or rights if read is nil.
type query struct {
	read    *readRecord
	refusal WriteIndex
	// atStart holds the certain sums when the request was sent.
	atStart sums
	// releasedAtStart is the total of the holds that were certainly closed by then.
	releasedAtStart int64
}

// sums holds two non-negative totals.
type sums struct{ credits, debits int64 }

func (s *sums) add(amount int64) {
	if amount > 0 {
		s.credits += amount
	} else {
		s.debits -= amount
	}
}

// eventType orders events of equal time so that they count as concurrent.
type eventType uint8

const (
	eventSent eventType = iota
	eventHoldSent
	eventQueryStart
	eventConfirmed
	eventHoldClosed
	eventQueryEnd
)

type event struct {
	at time.Duration
	// index is into postings or queries, or the WriteIndex of a hold.
	index     uint32
	regions   regionMask
	eventType eventType
}

// reset reserves capacity at once, because repeated growth would triple the memory of a very busy account.
func (t *timeline) reset(writeCount, readCount int) {
	*t = timeline{
		postings: slices.Grow(t.postings[:0], writeCount),
		queries:  slices.Grow(t.queries[:0], readCount),
		events:   slices.Grow(t.events[:0], 2*(writeCount+readCount)),
	}
}

func (t *timeline) addQuery(item query, start, end time.Duration) {
	index := uint32(len(t.queries))
	t.queries = append(t.queries, item)
	t.events = append(t.events, event{start, index, 0, eventQueryStart}, event{end, index, 0, eventQueryEnd})
}

func (p *checkPass) addPosting(index WriteIndex, amount int64) {
	t, write := &p.timeline, p.getWrite(index)
	if write.outcome.isRefusal() || amount == 0 {
		return
	}
	if write.getKind() == pb.PaymentKind_opening {
		t.openingBalance += amount
		return
	}
	postingIndex := uint32(len(t.postings))
	t.postings = append(t.postings, posting{amount: amount, write: index})
	t.events = append(t.events, event{write.sentAt, postingIndex, 0, eventSent})
	if write.outcome == Confirmed {
		t.events = append(t.events, event{write.answeredAt, postingIndex, 1<<write.owner | 1<<write.region, eventConfirmed})
	}
	for _, repeat := range p.getRepeats(index) {
		t.events = append(t.events, event{repeat.answeredAt, postingIndex, 1 << repeat.region, eventConfirmed})
	}
}

// addHold adds the period in which a hold may reduce the available balance.
func (p *checkPass) addHold(index WriteIndex) {
	p.timeline.events = append(p.timeline.events, event{p.getWrite(index).sentAt, uint32(index), 0, eventHoldSent})
	if at, closed := p.getCloseTime(p.followUps[index]); closed {
		p.timeline.events = append(p.timeline.events, event{at, uint32(index), 0, eventHoldClosed})
	}
}

func (p *checkPass) checkAccount(account AccountIndex) {
	p.timeline.reset(len(p.writesByAccount.get(account)), len(p.readsByAccount.get(account)))
	for _, rawIndex := range p.writesByAccount.get(account) {
		index := WriteIndex(rawIndex)
		write := p.getWrite(index)
		amount := p.getAmount(write, account)
		p.addPosting(index, amount)
		if write.account != account || !needsFunds(write.getKind()) {
			continue
		}
		if write.getKind() == pb.PaymentKind_hold && !write.outcome.isRefusal() {
			p.addHold(index)
		}
		if write.outcome == InsufficientFunds || write.outcome == RightsUnavailable {
			p.timeline.addQuery(query{refusal: index}, write.sentAt, write.answeredAt)
		}
	}
	for _, index := range p.readsByAccount.get(account) {
		read := p.reads.get(int(index))
		p.timeline.addQuery(query{read: read}, read.sentAt, read.answeredAt)
	}
	p.checkFreezes(account)
	p.sweepTimeline(RuleReadBounds, func() string { return p.options.GetAccountID(account) })
}

func (p *checkPass) checkAccountSet(set *accountSet) {
	if len(set.sums) == 0 {
		return
	}
	var postings []posting
	for _, account := range set.members {
		for _, index := range p.writesByAccount.get(account) {
			postings = append(postings, posting{amount: p.getAmount(p.getWrite(WriteIndex(index)), account), write: WriteIndex(index)})
		}
	}
	slices.SortFunc(postings, func(a, b posting) int { return cmp.Compare(a.write, b.write) })
	p.timeline.reset(len(postings), len(set.sums))
	var netAmount int64
	for index, item := range postings {
		netAmount += item.amount
		if index+1 == len(postings) || postings[index+1].write != item.write {
			p.addPosting(item.write, netAmount)
			netAmount = 0
		}
	}
	for index := range set.sums {
		read := &set.sums[index]
		p.timeline.addQuery(query{read: read}, read.sentAt, read.answeredAt)
	}
	p.sweepTimeline(RuleConservation, func() string {
		return fmt.Sprintf("the set of %d accounts from %s", len(set.members), p.options.GetAccountID(set.members[0]))
	})
}

// sweepTimeline checks for overdraft and answers the queries. A read outside its bounds violates readRule.
func (p *checkPass) sweepTimeline(readRule Rule, getSubject func() string) {
	t := &p.timeline
	slices.SortFunc(t.events, func(a, b event) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return cmp.Compare(a.eventType, b.eventType)
	})
	var possible, confirmed sums
	var held, released int64
	var certain [maxRegionCount]sums
	for _, item := range t.events {
		switch item.eventType {
		case eventSent:
			possible.add(t.postings[item.index].amount)
		case eventHoldSent:
			held += p.getWrite(WriteIndex(item.index)).amount
		case eventHoldClosed:
			released += p.getWrite(WriteIndex(item.index)).amount
		case eventConfirmed:
			current := &t.postings[item.index]
			if current.certainIn == 0 {
				confirmed.add(current.amount)
				if funds := t.openingBalance + possible.credits; current.amount < 0 && confirmed.debits > funds {
					p.found.addViolation(RuleOverdraft, "%s: confirmed debits of %d exceed funds of at most %d after %s",
						getSubject(), confirmed.debits, funds, p.describeWrite(current.write))
				}
			}
			for region := range p.options.Regions {
				if item.regions&^current.certainIn&(1<<region) != 0 {
					certain[region].add(current.amount)
				}
			}
			current.certainIn |= item.regions
		case eventQueryStart:
			if current := &t.queries[item.index]; current.read == nil {
				current.atStart, current.releasedAtStart = confirmed, released
			} else {
				current.atStart = certain[current.read.region]
				current.atStart.add(t.getTokenAmount(current.read))
			}
		case eventQueryEnd:
			current := &t.queries[item.index]
			minimum := t.openingBalance + current.atStart.credits - possible.debits
			maximum := t.openingBalance + possible.credits - current.atStart.debits
			if read := current.read; read == nil {
				p.classifyRefusal(current.refusal, minimum-(held-current.releasedAtStart))
			} else if read.balance < minimum || read.balance > maximum {
				p.found.addViolation(readRule, "%s: read in %s from %v to %v with token of write %d has balance %d, expected %d to %d",
					getSubject(), p.options.Regions[read.region], read.sentAt, read.answeredAt, read.token, read.balance, minimum, maximum)
			}
		}
	}
}

// getTokenAmount returns the amount that a read's token makes certain and that is not yet certain in its region.
func (t *timeline) getTokenAmount(read *readRecord) int64 {
	if read.token == 0 {
		return 0
	}
	index, found := slices.BinarySearchFunc(t.postings, read.token, func(item posting, write WriteIndex) int {
		return cmp.Compare(item.write, write)
	})
	if !found || t.postings[index].certainIn&(1<<read.region) != 0 {
		return 0
	}
	return t.postings[index].amount
}

func (p *checkPass) classifyRefusal(index WriteIndex, minimumBalance int64) {
	write := p.getWrite(index)
	if minimumBalance < write.amount {
		return
	}
	p.falseRefusals = append(p.falseRefusals, index)
	healthy := p.isHealthy(write.sentAt, write.answeredAt)
	if write.outcome == InsufficientFunds {
		p.found.addViolation(RuleFalseRefusal, "%s: the balance was at least %d", p.describeWrite(index), minimumBalance)
	} else if healthy && write.flags&flagLocalOnly == 0 {
		p.found.addViolation(RuleLiveness, "%s: links were healthy and the balance was at least %d", p.describeWrite(index), minimumBalance)
	}
}
