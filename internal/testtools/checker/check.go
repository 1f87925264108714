package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// partyBatchSize is the number of writes whose openings are loaded together.
const partyBatchSize = 64

// Check checks the whole record, in O(n log n). It may be called again after more recording.
func (c *Checker) Check() Report {
	pass := checkPass{Checker: c, found: newViolationList()}
	pass.found.merge(c.violations)
	slices.SortFunc(c.repeats, func(a, b repeatRecord) int { return cmp.Compare(a.write, b.write) })
	for index := range c.writes.length {
		c.writes.get(index).flags &^= flagFalseRefusal
	}
	pass.writesByAccount = c.groupByAccount(func(accounts accountRange, add func(AccountIndex, int)) {
		for index := range c.writes.length {
			c.visitPostings(c.writes.get(index), func(account AccountIndex, _ int64) {
				if accounts.contains(account) {
					add(account, index+1)
				}
			})
		}
	})
	pass.readsByAccount = c.groupByAccount(func(accounts accountRange, add func(AccountIndex, int)) {
		for index := range c.reads.length {
			if account := c.reads.get(index).account; accounts.contains(account) {
				add(account, index)
			}
		}
	})
	pass.followUps = c.groupFollowUps()
	pass.runSteps((c.writes.length+partyBatchSize-1)/partyBatchSize, (*checkPass).checkPartyBatch)
	pass.runSteps(len(c.openings), func(worker *checkPass, index int) { worker.checkAccount(AccountIndex(index)) })
	pass.runSteps(len(c.accountSets), func(worker *checkPass, index int) { worker.checkAccountSet(&c.accountSets[index]) })
	for index := range c.listings {
		pass.checkListing(&c.listings[index])
	}
	pass.runSteps(len(c.options.Regions), (*checkPass).checkAuditCounts)

	var counts [ClassFalseRefusal + 1]int
	for index := range c.writes.length {
		if write := c.writes.get(index); write.getKind() != pb.PaymentKind_opening && write.flags&flagLaterPart == 0 {
			counts[c.GetClass(WriteIndex(index+1))]++
		}
	}
	return Report{
		ViolationCount: pass.found.getTotalCount(), ViolationCountByRule: pass.found.counts, Violations: pass.found.examples,
		ConfirmedCount: counts[ClassConfirmed], JustifiedRefusalCount: counts[ClassJustifiedRefusal],
		FalseRefusalCount: counts[ClassFalseRefusal], UnknownCount: counts[ClassUnknown],
	}
}

// checkPass is the state of one call of Check.
type checkPass struct {
	*Checker
	found                           violationList
	writesByAccount, readsByAccount accountGroups
	timeline                        timeline
	sweep                           sweep
	readOrders                      [maxRegionCount]readOrder
	followUps                       map[WriteIndex][]WriteIndex
	// falseRefusals holds the writes to flag once no worker reads the record.
	falseRefusals []WriteIndex
	// prefetchSum keeps the compiler from removing loads whose only purpose is that their cache misses overlap.
	prefetchSum time.Duration
}

// runSteps calls step for each index below stepCount. Each worker takes every nth index, since busy accounts are
// adjacent. A step may change only its worker, whose findings are merged in a fixed order.
func (p *checkPass) runSteps(stepCount int, step func(worker *checkPass, index int)) {
	workers := make([]*checkPass, p.getWorkerCount())
	for index := range workers {
		workers[index] = &checkPass{
			Checker: p.Checker, writesByAccount: p.writesByAccount, readsByAccount: p.readsByAccount, followUps: p.followUps,
			found: newViolationList(),
		}
	}
	runConcurrently(len(workers), func(first int) {
		for index := first; index < stepCount; index += len(workers) {
			step(workers[first], index)
		}
	})
	for _, worker := range workers {
		p.found.merge(worker.found)
		for _, index := range worker.falseRefusals {
			p.getWrite(p.getFirstPart(index)).flags |= flagFalseRefusal
		}
	}
}

// accountGroups lists record indexes per account, in ascending order.
type accountGroups struct{ starts, indexes []uint32 }

// groupByAccount is a counting sort. It calls enumerateRange twice for each worker's range of accounts.
func (c *Checker) groupByAccount(enumerateRange func(accounts accountRange, add func(account AccountIndex, index int))) accountGroups {
	enumerate := func(add func(AccountIndex, int)) {
		c.divideAccounts(func(accounts accountRange) { enumerateRange(accounts, add) })
	}
	accountCount := len(c.openings)
	starts := make([]uint32, accountCount+2)
	enumerate(func(account AccountIndex, _ int) { starts[account+2]++ })
	for index := 1; index < len(starts); index++ {
		starts[index] += starts[index-1]
	}
	indexes := make([]uint32, starts[accountCount+1])
	enumerate(func(account AccountIndex, index int) {
		indexes[starts[account+1]] = uint32(index)
		starts[account+1]++
	})
	return accountGroups{starts, indexes}
}

func (g accountGroups) get(account AccountIndex) []uint32 {
	return g.indexes[g.starts[account]:g.starts[account+1]]
}

func (p *checkPass) checkPartyBatch(batch int) {
	first, end := batch*partyBatchSize, min((batch+1)*partyBatchSize, p.writes.length)
	openings := make([]WriteIndex, 0, 2*partyBatchSize)
	for index := first; index < end; index++ {
		p.visitPostings(p.writes.get(index), func(account AccountIndex, _ int64) { openings = append(openings, p.openings[account]) })
	}
	for _, opening := range openings {
		p.prefetchSum += p.getWrite(max(opening, 1)).answeredAt
	}
	for index := first; index < end; index++ {
		p.checkParties(WriteIndex(index + 1))
	}
}

// checkParties checks a payment's outcome against the existence and currencies of its accounts.
func (p *checkPass) checkParties(index WriteIndex) {
	write := p.getWrite(index)
	if write.getKind() == pb.PaymentKind_opening {
		if write.outcome.isRefusal() {
			p.reportFalseRefusal(index, "an opening has no reason to be refused")
		}
		return
	}
	if related := p.terms[index].Related; related != 0 {
		p.checkFollowUp(index, related)
	} else if write.outcome == HoldClosed && write.getKind() == pb.PaymentKind_hold {
		if !p.mayFollowVoid(index) {
			p.reportFalseRefusal(index, "no void with allow_missing can have preceded it")
		}
	} else if (write.outcome >= HoldNotFound && write.outcome <= AmountExceedsPayment) || write.outcome == AmountBelowCaptured || write.outcome == PayeeMismatch {
		p.reportFalseRefusal(index, "it follows no hold or payment")
	}
	allOpenBefore, allOpened, sameCurrency := true, true, true
	payerOpening := p.getOpening(write.account)
	p.visitPostings(write, func(account AccountIndex, _ int64) {
		opening := p.getOpening(account)
		allOpenBefore = allOpenBefore && p.isOpenBefore(account, write.sentAt)
		allOpened = allOpened && opening != nil && opening.sentAt <= write.answeredAt
		sameCurrency = sameCurrency && (opening == nil || payerOpening == nil || opening.argument == payerOpening.argument)
	})
	switch {
	case write.flags&flagOtherLegRefused != 0:
	case write.outcome == Confirmed && (!allOpened || !sameCurrency):
		p.found.addViolation(RuleValidAnswer, "%s: an account does not exist or has another currency", p.describeWrite(index))
	case write.outcome == AccountNotFound && allOpenBefore:
		p.reportFalseRefusal(index, "its accounts were open before the request")
	case write.outcome == CurrencyMismatch && sameCurrency:
		p.reportFalseRefusal(index, "its accounts have one currency")
	case (write.outcome == InsufficientFunds || write.outcome == RightsUnavailable) && !p.mayNeedFunds(index):
		p.reportFalseRefusal(index, "it needs no funds")
	}
}

func (p *checkPass) reportFalseRefusal(index WriteIndex, evidence string) {
	p.falseRefusals = append(p.falseRefusals, index)
	p.found.addViolation(RuleFalseRefusal, "%s: %s", p.describeWrite(index), evidence)
}

func (c *Checker) getRepeats(index WriteIndex) []repeatRecord {
	if c.getWrite(index).flags&flagRepeated == 0 {
		return nil
	}
	start := sort.Search(len(c.repeats), func(position int) bool { return c.repeats[position].write >= index })
	end := start
	for end < len(c.repeats) && c.repeats[end].write == index {
		end++
	}
	return c.repeats[start:end]
}

// getVisibleTime returns the time after which every read in region must include the write.
func (c *Checker) getVisibleTime(index WriteIndex, region int) (at time.Duration, visible bool) {
	write := c.getWrite(index)
	if write.outcome == Confirmed && (int(write.owner) == region || int(write.region) == region) {
		return write.answeredAt, true
	}
	for _, repeat := range c.getRepeats(index) {
		if int(repeat.region) == region && (!visible || repeat.answeredAt < at) {
			at, visible = repeat.answeredAt, true
		}
	}
	return at, visible
}

// getAmount returns the change that a write makes to an account's balance if it is confirmed.
func (c *Checker) getAmount(write *writeRecord, account AccountIndex) (total int64) {
	c.visitPostings(write, func(postingAccount AccountIndex, amount int64) {
		if postingAccount == account {
			total += amount
		}
	})
	return total
}

// checkListing requires each listed entry to be a write that can have happened, and each visible write to be listed.
func (p *checkPass) checkListing(listing *listingRecord) {
	accountID, region := p.options.GetAccountID(listing.account), p.options.Regions[listing.attempt.Region]
	matchCount := 0
	for _, rawIndex := range p.writesByAccount.get(listing.account) {
		index := WriteIndex(rawIndex)
		write := p.getWrite(index)
		expected := p.getAmount(write, listing.account)
		amount, listed := listing.amounts[getEntryKey(write.idHash, p.options.GetAccountID(write.account))]
		if listed {
			matchCount++
			if amount != expected || write.outcome.isRefusal() || write.sentAt > listing.attempt.AnsweredAt {
				p.found.addViolation(RuleHistory, "entries of %s in %s have amount %d for %s", accountID, region, amount,
					p.describeWrite(index))
			}
			continue
		}
		visibleAt, visible := p.getVisibleTime(index, listing.attempt.Region)
		if expected != 0 && (visible && visibleAt < listing.attempt.SentAt || p.getFirstPart(index) == listing.attempt.Token) {
			p.found.addViolation(RuleHistory, "entries of %s in %s at %v lack %s", accountID, region, listing.attempt.SentAt,
				p.describeWrite(index))
		}
	}
	if matchCount < len(listing.amounts) {
		p.found.addViolation(RuleHistory, "entries of %s in %s include %d that no client sent", accountID, region,
			len(listing.amounts)-matchCount)
	}
}

// checkAuditCounts requires each audit of a region to count the payments that were visible there before it was sent.
func (p *checkPass) checkAuditCounts(region int) {
	audits := slices.DeleteFunc(slices.Clone(p.audits), func(audit auditRecord) bool { return audit.attempt.Region != region })
	if len(audits) == 0 {
		return
	}
	slices.SortFunc(audits, func(a, b auditRecord) int { return cmp.Compare(a.attempt.SentAt, b.attempt.SentAt) })
	increments := make([]uint64, len(audits)+1)
	for index := range p.writes.length {
		if at, visible := p.getVisibleTime(WriteIndex(index+1), region); visible && p.writes.get(index).isCounted() {
			increments[sort.Search(len(audits), func(position int) bool { return audits[position].attempt.SentAt > at })]++
		}
	}
	var minimum uint64
	for index, audit := range audits {
		if minimum += increments[index]; audit.paymentCount < minimum {
			p.found.addViolation(RuleAuditCount, "audit in %s at %v has payment_count %d, expected at least %d",
				p.options.Regions[region], audit.attempt.SentAt, audit.paymentCount, minimum)
		}
	}
}
