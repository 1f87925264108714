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
func (a *Auditor) GetAccountAt(key postings.AccountKey, snapshot *Snapshot) (Account, bool, error) {
	account, exists := a.accounts.GetAccount(key), true
	var record postings.Record
	for next := a.accounts.getRow(key).getNewest(); uint64(next) > snapshot.Floor; next = record.Previous {
		if err := a.history.readRecord(next, &record); err != nil {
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

// recordReadCost is the cost of examining one posting, in units of reading one account's row.
const recordReadCost = 32

// AuditStepSize is the budget of an Audit.RunStep that takes under half a millisecond.
const AuditStepSize = 32768

// Audit sums a shard's accounts in a snapshot. It runs in steps, between which the ledger may change.
//
// Each step first scans the new arrivals, which are still in memory, for postings that the snapshot does not cover.
// Following each account's chain instead would take two scattered file reads per posting.
type Audit struct {
	auditor  *Auditor
	snapshot Snapshot

	// totals started as the live totals of startCount arrivals.
	totals     totals
	startCount uint64
	// examinedCount arrivals have been scanned, and the ledger had knownCount at the last step, or 0 before the first.
	examinedCount, knownCount uint64
	// accountCounts is, by owner, the number of accounts in the snapshot, as far as the scan can tell.
	accountCounts [config.MaxRegions]int
	// next is the first account that is not yet visited.
	next accountIterator

	balances balanceSummer
	// undoneOpeningCount is the number of accounts whose opening a Rewind has undone. The digest ignores a Rewind.
	undoneOpeningCount uint64
}

// StartAudit starts an audit of snapshot.
func (a *Auditor) StartAudit(snapshot Snapshot) *Audit {
	audit := &Audit{
		auditor: a, snapshot: snapshot, totals: a.totals, startCount: a.history.GetArrivalCount(), accountCounts: a.accounts.getCounts(),
		examinedCount: min(snapshot.Floor, a.history.GetArrivalCount()),
		balances:      a.accounts.newSummer(snapshot.Floor),
	}
	audit.totals.inflows = maps.Clone(a.totals.inflows)
	return audit
}

// GetProgress returns the fraction of the accounts that the audit has visited.
func (a *Audit) GetProgress() float64 {
	return float64(a.balances.accountCount) / float64(max(1, a.auditor.accounts.CountAccounts()))
}

// RunStep visits about budget accounts, and the postings since the last step. It returns the result once the audit has
// finished.
func (a *Audit) RunStep(budget int) (*wire.ShardAudit, error) {
	arrivalCount := a.auditor.history.GetArrivalCount()
	knownCount := cmp.Or(a.knownCount, arrivalCount)
	backlogCount := min(knownCount-a.examinedCount, uint64(budget/recordReadCost+1))
	a.knownCount, budget = arrivalCount, budget-int(backlogCount)*recordReadCost
	err := a.auditor.history.scanArrivals(a.examinedCount, backlogCount+arrivalCount-knownCount, a.examineRecord)
	if err != nil || a.examinedCount < arrivalCount {
		return nil, err
	}
	for ; a.next.owner < len(a.accountCounts); a.next = (accountIterator{owner: a.next.owner + 1}) {
		for ; a.next.counter < a.accountCounts[a.next.owner]; a.next.counter += rowsPerChunk {
			if budget <= 0 {
				return nil, nil
			}
			budget -= a.balances.addChunk(a.next, min(rowsPerChunk, a.accountCounts[a.next.owner]-a.next.counter))
		}
	}
	return a.getResult(), nil
}

func (a *Audit) examineRecord(record *postings.Record) error {
	if a.examinedCount++; record.IsRefused() || a.snapshot.covers(record) {
		return nil
	}
	if a.examinedCount <= a.startCount {
		a.totals.add(record, a.auditor.accounts.GetCurrency(record.Account), -1)
	}
	switch owner, counter := record.Account.GetOwner(), record.Account.GetCounter(); {
	case record.Kind == postings.KindOpening:
		// An owner assigns counters in timestamp order.
		a.accountCounts[owner] = min(a.accountCounts[owner], counter)
	case owner > a.next.owner || (owner == a.next.owner && counter >= a.next.counter):
		a.balances.corrections[record.Account] = a.balances.corrections[record.Account].AddAmount(-record.GetBalanceChange())
	}
	return nil
}

// getBalance is GetAccount(key).GetBalance() without the copy.
func (t *accountTable) getBalance(key postings.AccountKey, account row) (balance money.Sum) {
	t.foldAccount(key)
	if sum, union := account.sumShares(); union <= math.MaxInt64/config.MaxRegions && account.getHeldMask() == 0 {
		return money.Sum{Low: sum}
	}
	for region := range t.regionCount {
		balance = balance.Add(t.getShare(key, account, region)).Add(t.getHeld(key, account, region))
	}
	return balance
}

func (a *Audit) getResult() *wire.ShardAudit {
	a.balances.finishRun()
	result := &wire.ShardAudit{
		AccountCount: a.balances.accountCount - a.undoneOpeningCount, PaymentCount: a.totals.paymentCount,
		BalanceDigest: a.balances.balanceDigest, HistoryDigest: a.totals.historyDigest,
	}
	for currency, inflow := range a.totals.inflows {
		if _, listed := a.balances.balanceSums[currency]; !listed && inflow != (money.Sum{}) {
			a.balances.balanceSums[currency] = money.Sum{}
		}
	}
	for _, currency := range slices.Sorted(maps.Keys(a.balances.balanceSums)) {
		result.Totals = append(result.Totals, &wire.CurrencySums{
			Currency: currency.String(), BalanceSum: a.balances.balanceSums[currency].String(), NetInflow: a.totals.inflows[currency].String(),
		})
	}
	return result
}

// GetHistoryDigest returns the digest of the live history. Grants do not change it.
func (a *Auditor) GetHistoryDigest() uint64 { return a.totals.historyDigest }
