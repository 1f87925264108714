package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// ReadIndex identifies a recorded session read. 0 means none.
type ReadIndex uint32

const (
	// maxSessionLag is the documented limit on how far the replica that answers a session read is behind its shard.
	maxSessionLag = time.Second
	// maxUncertainScan bounds the search for the uncertain postings of one session read.
	maxUncertainScan = 256
)

// RecordSessionRead records a successful GetAccount with consistency=session. previous is an earlier session read of the account that
// the request's token covers, or 0.
func (c *Checker) RecordSessionRead(account AccountIndex, attempt Attempt, previous ReadIndex, state *pb.Account) ReadIndex {
	c.checkDeadline(attempt)
	if c.recordState(SessionRead, account, attempt, state); state.GetConsistencyToken() == "" {
		c.violations.addViolation(RuleValidAnswer, "session read of %s at %v has no consistency_token", c.options.GetAccountID(account), attempt.SentAt)
	}
	c.reads.get(c.reads.length - 1).previous = previous
	return ReadIndex(c.reads.length)
}

// postingSeries is a list of an account's postings in the order of one of their times.
type postingSeries []timedPosting

type timedPosting struct {
	at time.Duration
	*posting
	// total includes this posting and all earlier ones.
	total sums
}

func (s postingSeries) sortAndSum() {
	slices.SortFunc(s, func(a, b timedPosting) int { return cmp.Compare(a.at, b.at) })
	var total sums
	for index := range s {
		total.add(s[index].amount)
		s[index].total = total
	}
}

// sumBefore returns the number and the totals of the postings before end.
func (s postingSeries) sumBefore(end time.Duration) (count int, total sums) {
	if count = sort.Search(len(s), func(index int) bool { return s[index].at >= end }); count > 0 {
		total = s[count-1].total
	}
	return count, total
}

// sessionRegion holds what one region has confirmed and read of an account.
type sessionRegion struct {
	// own has the debits and deposits, which the account's shard confirms, and credits the others, by their confirmation.
	own, credits postingSeries
	// barriers has the linearizable reads by their answer. Each start is the latest up to that read.
	barriers []period
}

// sessionState is what every explanation of a session read has in common, beyond the postings that are old enough to be certain.
type sessionState struct {
	totals   sums
	postings []*posting
}

// sessionCheck checks the session reads of one account. Such a read has:
//
//   - the write of its token (RuleSessionToken);
//   - everything that the previous read of its session had (RuleSessionMonotonic);
//   - what its shard had committed maxSessionLag earlier (RuleSessionLag). That includes the credits that a linearizable read had shown by then.
//
// It may have any other posting that was sent before its answer.
type sessionCheck struct {
	*checkPass
	sent    postingSeries
	regions map[uint8]*sessionRegion
	reads   []uint32
}

// checkSessionReads requires the timeline of the account that has reads.
func (p *checkPass) checkSessionReads(account AccountIndex, reads []uint32) {
	var c *sessionCheck
	var states map[ReadIndex]sessionState
	for _, index := range reads {
		read := p.reads.get(int(index))
		if read.kind != SessionRead {
			continue
		}
		if c == nil {
			c, states = p.newSessionCheck(reads), map[ReadIndex]sessionState{}
		}
		covered := p.timeline.findPosting(read.token)
		state, isValid := c.explainRead(read, covered, states[read.previous])
		if states[ReadIndex(index+1)] = state; isValid {
			continue
		}
		rule, problem := RuleSessionLag, "no postings yield that together with those from over 1 s earlier"
		if _, isValid := c.explainRead(read, covered, sessionState{}); isValid {
			rule, problem = RuleSessionMonotonic, "that is behind the previous "+p.describeRead(p.reads.get(int(read.previous)-1))
		} else if _, isValid := c.explainRead(read, nil, sessionState{}); isValid {
			rule, problem = RuleSessionToken, "that lacks "+p.describeWrite(read.token)
		}
		p.found.addViolation(rule, "%s: %s; %s", p.options.GetAccountID(account), p.describeRead(read), problem)
	}
}

func (p *checkPass) newSessionCheck(reads []uint32) *sessionCheck {
	c := &sessionCheck{checkPass: p, regions: map[uint8]*sessionRegion{}, reads: reads}
	for index := range p.timeline.postings {
		item := &p.timeline.postings[index]
		c.sent = append(c.sent, timedPosting{at: p.getWrite(item.write).sentAt, posting: item})
	}
	c.sent.sortAndSum()
	return c
}

func (p *posting) isCreditFromAccount() bool { return p.amount > 0 && !p.isDeposit }

func (c *sessionCheck) getRegion(index uint8) *sessionRegion {
	if c.regions[index] != nil {
		return c.regions[index]
	}
	region := new(sessionRegion)
	for _, item := range c.sent {
		if at, isVisible := c.getVisibleTime(item.write, int(index)); isVisible && item.isCreditFromAccount() {
			region.credits = append(region.credits, timedPosting{at: at, posting: item.posting})
		} else if isVisible {
			region.own = append(region.own, timedPosting{at: at, posting: item.posting})
		}
	}
	region.own.sortAndSum()
	region.credits.sortAndSum()
	for _, readIndex := range c.reads {
		if read := c.checkPass.reads.get(int(readIndex)); read.region == index && read.kind != SessionRead && read.kind != PendingCreditsRead {
			region.barriers = append(region.barriers, period{read.sentAt, read.answeredAt})
		}
	}
	slices.SortFunc(region.barriers, func(a, b period) int { return cmp.Compare(a.end, b.end) })
	for index := 1; index < len(region.barriers); index++ {
		region.barriers[index].start = max(region.barriers[index].start, region.barriers[index-1].start)
	}
	c.regions[index] = region
	return region
}

// explainRead reports whether a set of postings that has covered, if set, and previous yields the balance of read.
func (c *sessionCheck) explainRead(read *readRecord, covered *posting, previous sessionState) (state sessionState, isValid bool) {
	region, ownEnd, creditEnd := c.getRegion(read.region), read.sentAt-maxSessionLag, time.Duration(-1<<63)
	if count := sort.Search(len(region.barriers), func(index int) bool { return region.barriers[index].end >= ownEnd }); count > 0 {
		creditEnd = region.barriers[count-1].start
	}
	isCertain := func(item *posting) bool {
		at, isVisible := c.getVisibleTime(item.write, int(read.region))
		return isVisible && (at < creditEnd || at < ownEnd && !item.isCreditFromAccount()) || slices.Contains(state.postings, item)
	}
	ownCount, certain := region.own.sumBefore(ownEnd)
	creditCount, credits := region.credits.sumBefore(creditEnd)
	certain.credits += credits.credits
	for _, item := range append([]*posting{covered}, previous.postings...) {
		if item != nil && len(state.postings) < maxUncertainScan && !isCertain(item) {
			state.postings = append(state.postings, item)
			certain.add(item.amount)
		}
	}
	possibleCount, possible := c.sent.sumBefore(read.answeredAt + 1)
	lowest, change := certain, read.balance-c.timeline.openingBalance
	if lowest.raiseTo(previous.totals); change < lowest.credits-possible.debits || change > possible.credits-lowest.debits {
		return sessionState{}, false
	}
	state.totals = sums{credits: max(lowest.credits, lowest.debits+change), debits: max(lowest.debits, lowest.credits-change)}

	uncertainCount := possibleCount - ownCount - creditCount - len(state.postings)
	if uncertainCount > maxUncertainCount {
		return state, true
	}
	search := subsetSearch{read: &readRecord{kind: SnapshotRead, answeredAt: read.answeredAt}}
	root := subset{missingAmount: change - certain.credits + certain.debits}
	var uncertain []*posting
	for index := possibleCount - 1; index >= max(0, possibleCount-maxUncertainScan) && len(uncertain) < uncertainCount; index-- {
		if item := c.sent[index].posting; !isCertain(item) {
			uncertain, search.postings = append(uncertain, item), append(search.postings, uncertainPosting{posting: *item, effective: period{start: c.sent[index].at}})
			root.undecided.add(item.amount)
		}
	}
	if len(uncertain) != uncertainCount {
		return state, true
	}
	search.visitSubsets(0, root)
	for index, item := range uncertain {
		if search.everExcluded&(1<<index) == 0 {
			state.postings = append(state.postings, item)
		}
	}
	if !search.hasSolution {
		return sessionState{}, false
	}
	return state, true
}
