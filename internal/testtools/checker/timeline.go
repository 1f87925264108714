package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// timeline holds the events of one sweep. Its slices are reused between accounts.
type timeline struct {
	scope          scope
	openingBalance int64
	// postings is sorted by write.
	postings       []posting
	queries        []query
	events         []event
	hasInvalidRead bool
}

// scope is what a timeline's postings add up to.
type scope uint8

const (
	scopeAccount scope = iota
	scopeAccountSet
	// scopeShare is one region's share of an account, less its part of the opening balance.
	scopeShare
)

type posting struct {
	amount int64
	write  WriteIndex
	// firstPart is that of the write's transaction, or else write.
	firstPart WriteIndex
	certainIn regionMask
	isDeposit bool
}

// query is a read or, if read is nil, a refusal or a shortfall for lack of funds or rights.
type query struct {
	read    *readRecord
	refusal WriteIndex
	// region served the read or decided the refusal.
	region uint8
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

func (s *sums) raiseTo(other sums) {
	s.credits, s.debits = max(s.credits, other.credits), max(s.debits, other.debits)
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
	// index is into postings or queries, or the WriteIndex of a hold or adjustment.
	index     uint32
	regions   regionMask
	eventType eventType
}

// reset reserves capacity at once, because repeated growth would triple the memory of a very busy account.
func (t *timeline) reset(scope scope, writeCount, readCount int) {
	*t = timeline{
		scope:    scope,
		postings: slices.Grow(t.postings[:0], writeCount),
		queries:  slices.Grow(t.queries[:0], readCount),
		events:   slices.Grow(t.events[:0], 2*(writeCount+readCount)),
	}
}

func (t *timeline) addQuery(item query, start, end time.Duration) {
	index := uint32(len(t.queries))
	t.queries = append(t.queries, item)
	t.events = append(t.events, event{start, index, 0, eventQueryStart}, event{max(start, end), index, 0, eventQueryEnd})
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
	t.postings = append(t.postings, posting{amount: amount, write: index, firstPart: p.getFirstPart(index), isDeposit: write.getKind() == pb.PaymentKind_deposit})
	t.events = append(t.events, event{write.sentAt, postingIndex, 0, eventSent})
	if write.outcome == Confirmed {
		t.events = append(t.events, event{write.answeredAt, postingIndex, 1<<write.owner | 1<<write.region, eventConfirmed})
	}
	for _, repeat := range p.getRepeats(index) {
		t.events = append(t.events, event{repeat.answeredAt, postingIndex, 1 << repeat.region, eventConfirmed})
	}
}

// addHold adds the period in which a hold or adjustment may reduce the available balance.
func (p *checkPass) addHold(index WriteIndex) {
	period := p.getHeldPeriod(index)
	if period.amount == 0 {
		return
	}
	if p.timeline.events = append(p.timeline.events, event{period.start, uint32(index), 0, eventHoldSent}); period.end != math.MaxInt64 {
		p.timeline.events = append(p.timeline.events, event{period.end, uint32(index), 0, eventHoldClosed})
	}
}

// addWrite adds a write's posting, hold or refusal on account.
func (p *checkPass) addWrite(index WriteIndex, account AccountIndex) {
	write := p.getWrite(index)
	p.addPosting(index, p.getAmount(write, account))
	if write.account != account || !p.mayNeedFunds(index) {
		return
	}
	p.addHold(index)
	isShortfall := write.flags&(flagShortfall|flagLocalOnly) == flagShortfall && p.timeline.scope == scopeAccount
	if isShortfall || (write.outcome == InsufficientFunds || write.outcome == RightsUnavailable) && write.flags&flagOtherLegRefused == 0 {
		p.timeline.addQuery(query{refusal: index, region: write.owner}, write.sentAt, write.answeredAt)
	}
}

// prefetchRecords loads an account's first writes and reads, which are scattered over the record.
func (p *checkPass) prefetchRecords(account AccountIndex) {
	const maxCount = 4096
	writes, reads := p.writesByAccount.get(account), p.readsByAccount.get(account)
	for _, index := range writes[:min(len(writes), maxCount)] {
		write := p.getWrite(WriteIndex(index))
		p.prefetchSum += time.Duration(write.amount) + time.Duration(write.flags) // A record can span two cache lines.
	}
	for _, index := range reads[:min(len(reads), maxCount)] {
		read := p.reads.get(int(index))
		p.prefetchSum += read.sentAt + time.Duration(read.kind)
	}
}

func (p *checkPass) checkAccount(account AccountIndex) {
	reads := p.readsByAccount.get(account)
	if len(reads)+len(p.writesByAccount.get(account)) == 0 {
		return
	}
	p.prefetchRecords(account)
	p.timeline.reset(scopeAccount, len(p.writesByAccount.get(account)), len(reads))
	for _, index := range p.writesByAccount.get(account) {
		p.addWrite(WriteIndex(index), account)
	}
	for _, index := range reads {
		if read := p.reads.get(int(index)); read.kind != SessionRead {
			p.timeline.addQuery(query{read: read, region: read.region}, read.sentAt, read.answeredAt)
		}
	}
	p.checkSessionReads(account, reads)
	p.checkFreezes(account)
	p.checkClosures(account)
	getSubject := func() string { return p.options.GetAccountID(account) }
	p.sweepTimeline(getSubject)
	if len(reads) > 0 && !p.timeline.hasInvalidRead {
		p.checkReadOrder(getSubject)
	}
	if p.options.StaticRights {
		p.checkLocalRefusals(account)
	}
}

func (p *checkPass) checkAccountSet(set *accountSet) {
	if len(set.sums) == 0 {
		return
	}
	var postings []posting
	for _, account := range set.members {
		for _, index := range p.writesByAccount.get(account) {
			postings = append(postings, posting{amount: p.getAmount(p.getWrite(WriteIndex(index)), account), write: p.getFirstPart(WriteIndex(index))})
		}
	}
	slices.SortFunc(postings, func(a, b posting) int { return cmp.Compare(a.write, b.write) })
	p.timeline.reset(scopeAccountSet, len(postings), len(set.sums))
	var netAmount int64
	for index, item := range postings {
		netAmount += item.amount
		if index+1 == len(postings) || postings[index+1].write != item.write {
			p.addPosting(item.write, netAmount)
			netAmount = 0
		}
	}
	for _, advance := range p.advances {
		if slices.ContainsFunc(set.members, func(member AccountIndex) bool { return p.options.GetAccountID(member) == advance.accountID }) {
			// Like a deposit without an answer, it raises only the upper bound.
			p.timeline.events = append(p.timeline.events, event{advance.restoreTime, uint32(len(p.timeline.postings)), 0, eventSent})
			p.timeline.postings = append(p.timeline.postings, posting{amount: advance.amount, write: math.MaxUint32})
		}
	}
	for index := range set.sums {
		read := &set.sums[index]
		p.timeline.addQuery(query{read: read, region: read.region}, read.sentAt, read.answeredAt)
	}
	p.sweepTimeline(func() string {
		return fmt.Sprintf("the set of %d accounts from %s", len(set.members), p.options.GetAccountID(set.members[0]))
	})
}

// findPosting returns the posting of a write, or nil.
func (t *timeline) findPosting(write WriteIndex) *posting {
	if write == 0 {
		return nil
	}
	index, found := slices.BinarySearchFunc(t.postings, write, func(item posting, write WriteIndex) int {
		return cmp.Compare(item.write, write)
	})
	if !found && (index == len(t.postings) || t.postings[index].firstPart != write) {
		return nil
	}
	return &t.postings[index]
}
