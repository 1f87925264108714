package ledger

import (
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/wire"
)

// Snapshot names the state at an applied cut.
type Snapshot struct {
	Cut cut.Vector
	// Floor is a number of arrivals that Cut is known to cover. Only later arrivals are examined.
	Floor uint64
}

func (s *Snapshot) covers(record *Record) bool { return record.Timestamp <= s.Cut[record.origin] }

// rewinder derives an account's state in a snapshot, by undoing the uncovered postings at the end of its chain.
type rewinder struct {
	account Account
	// exists is false if the snapshot does not cover the opening.
	exists bool
	next   link
}

func (l *Ledger) startRewind(key AccountKey) rewinder {
	return rewinder{account: l.GetAccount(key), exists: true, next: l.accounts.getRow(key).getNewest()}
}

// continueRewind reads postings while *budget is positive, and reports whether it has finished.
func (l *Ledger) continueRewind(r *rewinder, snapshot *Snapshot, budget *int) (bool, error) {
	for ; uint64(r.next) > snapshot.Floor; *budget -= recordReadCost {
		if *budget <= 0 {
			return false, nil
		}
		var record Record
		if err := l.readRecord(r.next, &record); err != nil {
			return false, err
		}
		if !snapshot.covers(&record) {
			r.exists = r.exists && record.Kind != KindOpening
			record.visitChanges(record.origin, func(region int, share, held int64) {
				r.account.Shares[region] = r.account.Shares[region].AddAmount(-share)
				r.account.Held = r.account.Held.AddAmount(-held)
			})
		}
		r.next = record.previous
	}
	return true, nil
}

// GetAccountAt returns an account's state in snapshot, or false if it did not exist.
func (l *Ledger) GetAccountAt(key AccountKey, snapshot *Snapshot) (Account, bool, error) {
	rewind, budget := l.startRewind(key), math.MaxInt
	_, err := l.continueRewind(&rewind, snapshot, &budget)
	return rewind.account, rewind.exists, err
}

// recordReadCost is the cost of reading one posting, in units of visiting one account.
const recordReadCost = 4

// Audit sums a shard's accounts in a snapshot. It runs in steps, between which the ledger may change.
type Audit struct {
	ledger   *Ledger
	snapshot Snapshot

	// totals started as the live totals. The arrivals from the floor to unexamined are still to be checked.
	totals     totals
	unexamined link

	iterator  accountIterator
	rewinding bool
	key       AccountKey
	rewind    rewinder

	balanceSums map[money.Currency]money.Sum
	// runSum is the sum of the latest consecutive accounts in runCurrency, which balanceSums does not include yet.
	runCurrency   money.Currency
	runSum        money.Sum
	accountCount  uint64
	balanceDigest uint64
}

// StartAudit starts an audit of snapshot.
func (l *Ledger) StartAudit(snapshot Snapshot) *Audit {
	audit := &Audit{
		ledger: l, snapshot: snapshot, totals: l.totals, unexamined: link(l.GetArrivalCount()),
		balanceSums: map[money.Currency]money.Sum{},
	}
	audit.totals.inflows = maps.Clone(l.totals.inflows)
	return audit
}

// RunStep visits about budget accounts. It returns the result once the audit has finished.
func (a *Audit) RunStep(budget int) (*wire.ShardAudit, error) {
	for ; uint64(a.unexamined) > a.snapshot.Floor; a.unexamined-- {
		if budget -= recordReadCost; budget < 0 {
			return nil, nil
		}
		var record Record
		if err := a.ledger.readRecord(a.unexamined, &record); err != nil {
			return nil, err
		}
		if !record.IsRefused() && !a.snapshot.covers(&record) {
			a.totals.add(&record, a.ledger.GetCurrency(record.Account), -1)
		}
	}
	for ; budget > 0; budget-- {
		if !a.rewinding {
			if a.key, a.rewinding = a.iterator.takeNextKey(&a.ledger.accounts); !a.rewinding {
				return a.getResult(), nil
			}
			if account := a.ledger.accounts.getRow(a.key); uint64(account.getNewest()) <= a.snapshot.Floor {
				a.addAccount(a.ledger.getBalance(a.key, account))
				a.rewinding = false
				continue
			}
			a.rewind = a.ledger.startRewind(a.key)
		}
		if finished, err := a.ledger.continueRewind(&a.rewind, &a.snapshot, &budget); !finished {
			return nil, err
		}
		a.rewinding = false
		if a.rewind.exists {
			a.addAccount(a.rewind.account.GetBalance())
		}
	}
	return nil, nil
}

// addAccount leaves the shares out of the digest, since rights may move while balances agree.
func (a *Audit) addAccount(balance money.Sum) {
	account := a.ledger.accounts.getRow(a.key)
	if currency := account.getCurrency(); currency != a.runCurrency {
		a.finishRun()
		a.runCurrency = currency
	}
	a.runSum = a.runSum.Add(balance)
	a.accountCount++
	idHash := xxhash.Sum64(a.ledger.accounts.getID(account))
	a.balanceDigest += mixHash(mixHash(idHash, balance.Low), uint64(balance.High)<<16|uint64(a.runCurrency))
}

func (a *Audit) finishRun() {
	if a.runCurrency != 0 {
		a.balanceSums[a.runCurrency] = a.balanceSums[a.runCurrency].Add(a.runSum)
	}
	a.runSum = money.Sum{}
}

// getBalance is GetAccount(key).GetBalance() without the copy.
func (l *Ledger) getBalance(key AccountKey, account row) (balance money.Sum) {
	l.foldAccount(key)
	for region := range l.origins {
		balance = balance.Add(l.accounts.getShare(key, account, region)).Add(l.accounts.getHeld(key, account, region))
	}
	return balance
}

func (a *Audit) getResult() *wire.ShardAudit {
	a.finishRun()
	result := &wire.ShardAudit{
		AccountCount: a.accountCount, PaymentCount: a.totals.paymentCount,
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
