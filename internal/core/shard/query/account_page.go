package query

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// A step of a page of accounts examines arrivalsPerAccountStep arrivals, and then accountsPerStep accounts.
	arrivalsPerAccountStep, accountsPerStep = 2048, 4096
	// maxCutOffCount bounds the cached audit.PastBalances of a replica, and so their memory to a third of that of its accounts.
	maxCutOffCount = 4
	// pastBalancesLifetime is how long a cached audit.PastBalances outlasts its last page.
	pastBalancesLifetime = 10 * time.Minute
)

type cachedBalances struct {
	*audit.PastBalances
	useTime time.Duration
	// scanDeadline is the deadline of the last operation that waited for the scan, or 0 once that has reached the end of the log.
	scanDeadline time.Duration
}

// balanceCache holds the most recently used first.
type balanceCache []*cachedBalances

// findBalances returns the entry of cutOff, which it adds if necessary. It returns nil if it would have to evict one whose scan is in progress,
// since no scan might ever finish then.
func (c *balanceCache) findBalances(auditor *audit.Auditor, cutOff cut.Timestamp, now time.Duration) (entry *cachedBalances) {
	index := slices.IndexFunc(*c, func(cached *cachedBalances) bool { return cached.GetCutOff() == cutOff })
	switch {
	case index >= 0:
		entry = (*c)[index]
	case len(*c) < maxCutOffCount:
		index, *c = len(*c), append(*c, nil)
	default:
		for index = len(*c) - 1; (*c)[index].scanDeadline > now; index-- {
			if index == 0 {
				return nil
			}
		}
	}
	if entry == nil {
		entry = &cachedBalances{PastBalances: auditor.StartPastBalances(cutOff)}
	}
	entry.useTime, *c = now, slices.Insert(slices.Delete(*c, index, index+1), 0, entry)
	return entry
}

func (c *balanceCache) dropUnused(now time.Duration) {
	*c = slices.DeleteFunc(*c, func(cached *cachedBalances) bool { return now-cached.useTime >= pastBalancesLifetime })
}

// accountScan is a page of accounts under construction.
type accountScan struct {
	page *wire.AccountPage
	next accounts.Iterator
	// endTime is when the page ends, even if it is empty. The scan of the arrivals continues with the next page.
	endTime time.Duration
}

// IsFinal reports whether no posting at or before cutOff can change the shard's balances any more.
func (r *Reader) IsFinal(cutOff cut.Timestamp) bool { return r.ledger.History.GetCutFloor() >= cutOff }

// ReplyWithAccounts serves READ_ACCOUNTS. It lists the accounts by owner and counter, which is the same order in both halves of a split.
func (r *Reader) ReplyWithAccounts(operation *call.Operation) {
	firstKey := postings.AccountKey(operation.AccountRange.GetFirstKey())
	scan := &accountScan{
		page:    &wire.AccountPage{IsFinal: r.IsFinal(operation.CutOff.GetTimestamp())},
		next:    accounts.Iterator{Owner: firstKey.GetOwner(), Counter: firstKey.GetCounter()},
		endTime: r.turn.Now + (operation.Deadline-r.turn.Now)/2,
	}
	r.queueRead(operation, func() (bool, error) { return r.continueAccountScan(operation, scan) })
}

func (r *Reader) continueAccountScan(operation *call.Operation, scan *accountScan) (hasMore bool, _ error) {
	cutOff := operation.CutOff.GetTimestamp()
	if failure := cmp.Or(checkHistory(r.turn, r.ledger), checkCutOff(r.ledger, cutOff, "time")); failure != nil {
		r.reply(operation, failure)
		return false, nil
	}
	balances := r.balanceCache.findBalances(&r.ledger.Audits, cutOff, r.turn.Now)
	if balances == nil {
		r.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d is computing the balances at %d other times", r.shard, maxCutOffCount)
		return false, nil
	}
	isCurrent, err := balances.ScanArrivals(arrivalsPerAccountStep)
	isAtEnd := false
	if balances.scanDeadline = operation.Deadline; isCurrent {
		balances.scanDeadline, isAtEnd = 0, r.appendAccounts(operation, scan, balances.PastBalances)
	}
	isLate := r.turn.Now >= scan.endTime && archive.IgnoreMiss(err) == nil
	if !isAtEnd && scan.page.AccountCount < operation.PageSize && !isLate {
		return true, err
	}
	if !isAtEnd {
		scan.page.NextKey = new(uint32(postings.NewAccountKey(scan.next.Owner, scan.next.Counter)))
		scan.page.Progress = r.getScanProgress(scan.next)
	}
	r.turn.Counters["listed_accounts"] += uint64(scan.page.AccountCount)
	r.reply(operation, &wire.Response{AccountPage: scan.page})
	return false, nil
}

// appendAccounts examines up to accountsPerStep accounts, and reports whether it has passed the last.
func (r *Reader) appendAccounts(operation *call.Operation, scan *accountScan, balances *audit.PastBalances) (isAtEnd bool) {
	table, page := &r.ledger.Accounts, scan.page
	hashes := ids.HashRange{First: operation.AccountRange.GetFirstHash(), Last: operation.AccountRange.GetLastHash()}
	for count := 0; count < accountsPerStep && page.AccountCount < operation.PageSize; count++ {
		key, found := scan.next.TakeNextKey(table)
		if !found {
			return true
		}
		if table.IsForeign(key) {
			continue
		}
		if accountID := table.GetAccountID(key); hashes.Contains(xxhash.Sum64(accountID)) {
			if balance, exists := balances.GetBalance(key); exists {
				page.AppendAccount(accountID, table.GetCurrency(key), balance)
			}
		}
	}
	return false
}

// getScanProgress returns the fraction of the shard's keys that precede next.
func (r *Reader) getScanProgress(next accounts.Iterator) float64 {
	passedCount, keyCount := next.Counter, 0
	for owner, count := range r.ledger.Accounts.GetCounts() {
		if keyCount += count; owner < next.Owner {
			passedCount += count
		}
	}
	return float64(passedCount) / float64(max(1, keyCount))
}
