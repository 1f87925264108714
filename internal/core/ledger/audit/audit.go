package audit

import (
	"cmp"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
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
func (a *Auditor) GetAccountAt(key postings.AccountKey, snapshot *Snapshot) (accounts.Account, bool, error) {
	account, exists := a.accounts.GetAccount(key), true
	err := a.visitUncovered(key, snapshot, func(record *postings.Record) {
		exists = exists && record.Kind != postings.KindOpening
		record.VisitChanges(record.Origin, func(region int, share, held int64) {
			account.Shares[region] = account.Shares[region].AddAmount(-share)
			account.Held = account.Held.AddAmount(-held)
		})
	})
	return account, exists && err == nil, err
}

// HasLaterAttributeChange reports whether an account's freezes, closure or rights regions have changed after snapshot, and counts its later hints.
// GetAccountAt undoes none of those.
func (a *Auditor) HasLaterAttributeChange(key postings.AccountKey, snapshot *Snapshot) (hasChange bool, hintCount int, _ error) {
	err := a.visitUncovered(key, snapshot, func(record *postings.Record) {
		hasChange = hasChange || record.Kind.ChangesFreezes() || record.Kind == postings.KindRightsChange || record.Kind == postings.KindClosure
		if record.Kind == postings.KindHint {
			hintCount++
		}
	})
	return hasChange, hintCount, err
}

// visitUncovered calls visit with the postings of an account that snapshot does not cover, newest first.
func (a *Auditor) visitUncovered(key postings.AccountKey, snapshot *Snapshot, visit func(record *postings.Record)) error {
	var record postings.Record
	for next := a.accounts.GetRow(key).GetNewest(); uint64(next) > snapshot.Floor; next = record.Previous {
		if err := a.history.ReadRecord(next, &record); err != nil {
			return err
		}
		if !snapshot.covers(&record) {
			visit(&record)
		}
	}
	return nil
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
	next accounts.Iterator
	// workingSet serves the scan if arrivals are deleted before it has reached them.
	workingSet archive.WorkingSet

	balances accounts.BalanceSummer
	// undoneOpeningCount is the number of accounts whose opening a Rewind has undone. The digest ignores a Rewind.
	undoneOpeningCount uint64
}

// StartAudit starts an audit of snapshot.
func (a *Auditor) StartAudit(snapshot Snapshot) *Audit {
	audit := &Audit{
		auditor: a, snapshot: snapshot, totals: a.Totals, startCount: a.history.GetArrivalCount(), accountCounts: a.accounts.GetCounts(),
		examinedCount: min(snapshot.Floor, a.history.GetArrivalCount()),
		balances:      a.accounts.NewSummer(snapshot.Floor), workingSet: archive.NewScanWorkingSet(),
	}
	audit.totals.inflows = maps.Clone(a.Totals.inflows)
	return audit
}

// GetProgress returns the fraction of the accounts that the audit has visited.
func (a *Audit) GetProgress() float64 {
	return float64(a.balances.AccountCount) / float64(max(1, a.auditor.accounts.CountAccounts()))
}

// RunStep visits about budget accounts, and the postings since the last step. It returns the result once the audit has
// finished.
func (a *Audit) RunStep(budget int) (*wire.ShardAudit, error) {
	arrivalCount := a.auditor.history.GetArrivalCount()
	knownCount := cmp.Or(a.knownCount, arrivalCount)
	backlogCount := min(knownCount-a.examinedCount, uint64(budget/recordReadCost+1))
	a.knownCount, budget = arrivalCount, budget-int(backlogCount)*recordReadCost
	err := a.auditor.history.GetArchive().RunAttempt(&a.workingSet, func() error {
		return a.auditor.history.ScanArrivals(a.examinedCount, backlogCount+arrivalCount-knownCount, a.examineRecord)
	})
	if err != nil || a.examinedCount < arrivalCount {
		return nil, err
	}
	for ; a.next.Owner < len(a.accountCounts); a.next = (accounts.Iterator{Owner: a.next.Owner + 1}) {
		for ; a.next.Counter < a.accountCounts[a.next.Owner]; a.next.Counter += accounts.RowsPerChunk {
			if budget <= 0 {
				return nil, nil
			}
			budget -= a.balances.AddChunk(a.next, min(accounts.RowsPerChunk, a.accountCounts[a.next.Owner]-a.next.Counter))
		}
	}
	return a.getResult(), nil
}

func (a *Audit) examineRecord(record *postings.Record) error {
	if a.examinedCount++; record.IsRefused() || a.snapshot.covers(record) {
		return nil
	}
	if a.examinedCount <= a.startCount && !a.auditor.accounts.IsForeign(record.Account) {
		a.totals.Add(record, a.auditor.accounts.GetCurrency(record.Account), -1)
	}
	switch owner, counter := record.Account.GetOwner(), record.Account.GetCounter(); {
	case record.Kind == postings.KindOpening && a.auditor.history.IsBeforeSeed(record):
		// A Rewind may have undone the openings of later accounts, which have arrived earlier.
		a.balances.Corrections[record.Account] = a.balances.Corrections[record.Account].AddAmount(-record.GetBalanceChange())
		if !a.auditor.accounts.IsForeign(record.Account) {
			a.undoneOpeningCount++
		}
	case record.Kind == postings.KindOpening:
		// An owner assigns counters in timestamp order.
		a.accountCounts[owner] = min(a.accountCounts[owner], counter)
	case owner > a.next.Owner || (owner == a.next.Owner && counter >= a.next.Counter):
		a.balances.Corrections[record.Account] = a.balances.Corrections[record.Account].AddAmount(-record.GetBalanceChange())
	}
	return nil
}

func (a *Audit) getResult() *wire.ShardAudit {
	a.balances.FinishRun()
	result := &wire.ShardAudit{
		AccountCount: a.balances.AccountCount - a.undoneOpeningCount, PaymentCount: a.totals.paymentCount,
		BalanceDigest: a.balances.BalanceDigest, HistoryDigest: a.totals.historyDigest,
	}
	for currency, inflow := range a.totals.inflows {
		if _, listed := a.balances.BalanceSums[currency]; !listed && inflow != (money.Sum{}) {
			a.balances.BalanceSums[currency] = money.Sum{}
		}
	}
	for _, currency := range slices.Sorted(maps.Keys(a.balances.BalanceSums)) {
		result.Totals = append(result.Totals, &wire.CurrencySums{
			Currency: currency.String(), BalanceSum: a.balances.BalanceSums[currency].String(), NetInflow: a.totals.inflows[currency].String(),
		})
	}
	return result
}
