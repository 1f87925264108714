package checker

import (
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// finalBalance is the closing balance of a statement that was marked final.
type finalBalance struct {
	end     time.Time
	balance int64
}

// RecordStatement records a statement from the opening, with the entries of all its pages. It checks their order and
// running balances, and that they agree with every earlier final statement of the account that they could contradict.
func (c *Checker) RecordStatement(account AccountIndex, attempt Attempt, statement *pb.Statement) {
	report := func(format string, arguments ...any) {
		arguments = append([]any{statement.GetAccountId(), c.options.Regions[attempt.Region], attempt.SentAt}, arguments...)
		c.violations.addViolation(RuleStatement, "statement of %s in %s at %v: "+format, arguments...)
	}
	var balance int64
	var previous time.Time
	end := statement.GetEndTime().AsTime()
	for _, entry := range statement.GetEntries() {
		at := entry.GetTime().AsTime()
		if balance += entry.GetAmount(); balance < 0 || entry.GetBalance() != strconv.FormatInt(balance, 10) || at.Before(previous) ||
			!at.Before(end) {
			report("entry {%v} is out of order, or its balance is negative or not %d", entry, balance)
		}
		previous = at
	}
	if statement.GetOpeningBalance() != "0" || statement.GetClosingBalance() != strconv.FormatInt(balance, 10) {
		report("the balance goes from %s to %s, expected from 0 to %d", statement.GetOpeningBalance(), statement.GetClosingBalance(), balance)
	}
	if !statement.GetFinal() {
		return
	}
	for _, earlier := range c.finalBalances[account] {
		var sum int64
		for _, entry := range statement.GetEntries() {
			if entry.GetTime().AsTime().Before(earlier.end) {
				sum += entry.GetAmount()
			}
		}
		if !earlier.end.After(end) && sum != earlier.balance {
			report("the balance before %v is %d, and a final statement had %d", earlier.end, sum, earlier.balance)
		}
	}
	c.finalBalances[account] = append(c.finalBalances[account], finalBalance{end, balance})
}

// RecordFeed records a region's whole change feed, read to its end after convergence with no outcome unknown. It must
// list each confirmed write once. With Options.Exclusive, it may list nothing else but one expiry per hold.
func (c *Checker) RecordFeed(region int, changes []*pb.Payment) {
	report := func(problem string, subject any) {
		c.violations.addViolation(RuleFeed, "the feed of %s %s %v", c.options.Regions[region], problem, subject)
	}
	listed, expired := make(map[uint64]*pb.Payment, len(changes)), map[uint64]*pb.Payment{}
	for _, change := range changes {
		if change.GetKind() == pb.PaymentKind_duplicate && len(c.messages) > 0 {
			continue // See CheckRepeats.
		}
		seen, id := listed, change.GetId()
		if change.GetKind() == pb.PaymentKind_hold_expiry {
			seen, id = expired, change.GetRelatedId()
		}
		key := getEntryKey(xxhash.Sum64String(id), change.GetAccountId())
		if seen[key] != nil {
			report("repeats", change)
		}
		seen[key] = change
	}
	confirmedCount := 0
	for index := range c.writes.length {
		write := c.writes.get(index)
		if write.outcome != Confirmed || write.isEmptyLaterPart() {
			continue
		}
		confirmedCount++
		change := listed[getEntryKey(write.idHash, c.options.GetAccountID(write.account))]
		if change.GetKind() != write.getKind() || (change.GetAmount() != write.amount && write.getKind() != pb.PaymentKind_hold_void) {
			report("lacks", c.describeWrite(WriteIndex(index+1)))
		} else if first := c.getWrite(c.getFirstPart(WriteIndex(index + 1))); first != write &&
			!change.GetTime().AsTime().Equal(listed[getEntryKey(first.idHash, c.options.GetAccountID(first.account))].GetTime().AsTime()) {
			report("has another time than in its first part for", c.describeWrite(WriteIndex(index+1)))
		} else if strings.Join(change.GetRightsRegions(), " ") != c.terms[WriteIndex(index+1)].RightsRegions {
			report("has other rights regions for", c.describeWrite(WriteIndex(index+1)))
		}
	}
	if c.options.Exclusive && len(listed) > confirmedCount {
		report("has more writes than were confirmed:", len(listed)-confirmedCount)
	}
}
