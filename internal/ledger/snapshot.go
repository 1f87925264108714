package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/wire"
)

// Snapshot names the state at an applied cut.
type Snapshot struct {
	Cut cut.Vector
	// Floor is a number of arrivals that Cut is known to cover. Only later arrivals are examined.
	Floor uint64
}

func (s *Snapshot) covers(record *postings.Record) bool {
	return record.Timestamp <= s.Cut[record.Origin]
}

// GetAccountAt returns an account's state in snapshot, or false if it did not exist. It undoes the uncovered postings at
// the end of the account's chain.
func (l *Ledger) GetAccountAt(key postings.AccountKey, snapshot *Snapshot) (Account, bool, error) {
	account, exists := l.GetAccount(key), true
	var record postings.Record
	for next := l.accounts.getRow(key).getNewest(); uint64(next) > snapshot.Floor; next = record.Previous {
		if err := l.readRecord(next, &record); err != nil {
			return Account{}, false, err
		}
		if !snapshot.covers(&record) {
			exists = exists && record.Kind != postings.KindOpening
			record.VisitChanges(record.Origin, func(region int, share, held int64) {
				account.Shares[region] = account.Shares[region].AddAmount(-share)
				account.Held = account.Held.AddAmount(-held)
			})
		}
	}
	return account, exists, nil
}

// The costs of examining one posting and of hashing one account, in units of reading one account's row.
const (
	recordReadCost = 32
	hashCost       = 8
)

// AuditStepSize is the budget of an Audit.RunStep that takes under half a millisecond.
const AuditStepSize = 32768

// Audit sums a shard's accounts in a snapshot. It runs in steps, between which the ledger may change.
//
// Each step first scans the new arrivals, which are still in memory, for postings that the snapshot does not cover.
// Following each account's chain instead would take two scattered file reads per posting.
type Audit struct {
	ledger   *Ledger
	snapshot Snapshot

	// totals started as the live totals of startCount arrivals.
	totals     totals
	startCount uint64
	// examinedCount arrivals have been scanned, and the ledger had knownCount at the last step, or 0 before the first.
	examinedCount, knownCount uint64
	// corrections undoes the uncovered postings of accounts that are not yet visited.
	corrections map[postings.AccountKey]money.Sum
	// accountCounts is, by owner, the number of accounts in the snapshot, as far as the scan can tell.
	accountCounts [config.MaxRegions]int
	// next is the first account that is not yet visited.
	next accountIterator

	balanceSums map[money.Currency]money.Sum
	// runSum is the sum of the latest consecutive accounts in runCurrency, which balanceSums does not include yet.
	runCurrency   money.Currency
	runSum        money.Sum
	accountCount  uint64
	balanceDigest uint64
	// undoneOpeningCount is the number of accounts whose opening a Rewind has undone. balanceDigest ignores a Rewind.
	undoneOpeningCount uint64
}

// StartAudit starts an audit of snapshot.
func (l *Ledger) StartAudit(snapshot Snapshot) *Audit {
	audit := &Audit{
		ledger: l, snapshot: snapshot, totals: l.totals, startCount: l.GetArrivalCount(), accountCounts: l.accounts.counts,
		examinedCount: min(snapshot.Floor, l.GetArrivalCount()),
		corrections:   map[postings.AccountKey]money.Sum{}, balanceSums: map[money.Currency]money.Sum{},
	}
	audit.totals.inflows = maps.Clone(l.totals.inflows)
	return audit
}

// GetProgress returns the fraction of the accounts that the audit has visited.
func (a *Audit) GetProgress() float64 {
	return float64(a.accountCount) / float64(max(1, a.ledger.CountAccounts()))
}

// RunStep visits about budget accounts, and the postings since the last step. It returns the result once the audit has
// finished.
func (a *Audit) RunStep(budget int) (*wire.ShardAudit, error) {
	arrivalCount := a.ledger.GetArrivalCount()
	knownCount := cmp.Or(a.knownCount, arrivalCount)
	backlogCount := min(knownCount-a.examinedCount, uint64(budget/recordReadCost+1))
	a.knownCount, budget = arrivalCount, budget-int(backlogCount)*recordReadCost
	err := a.ledger.scanArrivals(a.examinedCount, backlogCount+arrivalCount-knownCount, a.examineRecord)
	if err != nil || a.examinedCount < arrivalCount {
		return nil, err
	}
	for ; a.next.owner < len(a.accountCounts); a.next = (accountIterator{owner: a.next.owner + 1}) {
		for ; a.next.counter < a.accountCounts[a.next.owner]; a.next.counter += rowsPerChunk {
			if budget <= 0 {
				return nil, nil
			}
			budget -= a.addChunk(min(rowsPerChunk, a.accountCounts[a.next.owner]-a.next.counter))
		}
	}
	return a.getResult(), nil
}

func (a *Audit) examineRecord(record *postings.Record) error {
	if a.examinedCount++; record.IsRefused() || a.snapshot.covers(record) {
		return nil
	}
	if a.examinedCount <= a.startCount {
		a.totals.add(record, a.ledger.GetCurrency(record.Account), -1)
	}
	switch owner, counter := record.Account.GetOwner(), record.Account.GetCounter(); {
	case record.Kind == postings.KindOpening:
		// An owner assigns counters in timestamp order.
		a.accountCounts[owner] = min(a.accountCounts[owner], counter)
	case owner > a.next.owner || (owner == a.next.owner && counter >= a.next.counter):
		a.corrections[record.Account] = a.corrections[record.Account].AddAmount(-record.GetBalanceChange())
	}
	return nil
}

func (a *Audit) addBalance(currency money.Currency, balance money.Sum) {
	if currency != a.runCurrency {
		a.finishRun()
		a.runCurrency = currency
	}
	a.runSum = a.runSum.Add(balance)
}

func (a *Audit) finishRun() {
	if a.runCurrency != 0 {
		a.balanceSums[a.runCurrency] = a.balanceSums[a.runCurrency].Add(a.runSum)
	}
	a.runSum = money.Sum{}
}

// getBalance is GetAccount(key).GetBalance() without the copy.
func (l *Ledger) getBalance(key postings.AccountKey, account row) (balance money.Sum) {
	l.foldAccount(key)
	if sum, union := account.sumShares(); union <= math.MaxInt64/config.MaxRegions && account.getHeldMask() == 0 {
		return money.Sum{Low: sum}
	}
	for region := range l.origins {
		balance = balance.Add(l.accounts.getShare(key, account, region)).Add(l.accounts.getHeld(key, account, region))
	}
	return balance
}

func (a *Audit) getResult() *wire.ShardAudit {
	a.finishRun()
	result := &wire.ShardAudit{
		AccountCount: a.accountCount - a.undoneOpeningCount, PaymentCount: a.totals.paymentCount,
		BalanceDigest: a.balanceDigest, HistoryDigest: a.totals.historyDigest,
	}
	for currency, inflow := range a.totals.inflows {
		if _, listed := a.balanceSums[currency]; !listed && inflow != (money.Sum{}) {
			a.balanceSums[currency] = money.Sum{}
		}
	}
	for _, currency := range slices.Sorted(maps.Keys(a.balanceSums)) {
		result.Totals = append(result.Totals, &wire.CurrencySums{
			Currency: currency.String(), BalanceSum: a.balanceSums[currency].String(), NetInflow: a.totals.inflows[currency].String(),
		})
	}
	return result
}

// GetHistoryDigest returns the digest of the live history. Grants do not change it.
func (l *Ledger) GetHistoryDigest() uint64 { return l.totals.historyDigest }
