package audit

import (
	"maps"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// Rewind sums the postings after a cut-off in a prefix of the arrival log, which an audit at that time must undo. The log
// only grows, so a Rewind stays valid, and serves later audits at the same time too.
//
// Postings at or before one timestamp are a consistent state: a credit has its debit's timestamp, and a debit follows its funding.
type Rewind struct {
	auditor *Auditor
	cutOff  cut.Timestamp
	// shards selects the accounts that r sums.
	shards ids.ShardMap
	// examinedCount arrivals have been scanned or skipped.
	examinedCount uint64
	// totals and balanceSums are negated.
	totals       totals
	balanceSums  map[money.Currency]money.Sum
	openingCount uint64
	workingSet   archive.WorkingSet
}

// StartRewind returns a Rewind to cutOff that has examined at most arrivalCount arrivals.
func (a *Auditor) StartRewind(cutOff cut.Timestamp, arrivalCount uint64) *Rewind {
	return &Rewind{
		auditor: a, cutOff: cutOff, shards: a.accounts.GetShardMap(), examinedCount: min(a.history.FindTimeFloor(cutOff), arrivalCount),
		totals: totals{inflows: map[money.Currency]money.Sum{}}, balanceSums: map[money.Currency]money.Sum{},
		workingSet: archive.NewScanWorkingSet(),
	}
}

// CanServe reports whether r is for cutOff, and snapshot covers every posting that r has examined and kept.
func (r *Rewind) CanServe(cutOff cut.Timestamp, snapshot *Snapshot) bool {
	isCovered := r.auditor.history.GetFloorOf(&snapshot.Cut) >= cutOff
	return r.cutOff == cutOff && r.shards == r.auditor.accounts.GetShardMap() && (isCovered || r.examinedCount <= snapshot.Floor)
}

// RunStep examines arrivals up to snapshot.Floor, for about as long as Audit.RunStep. Once it has reached that, it returns
// the audit of the postings in snapshot that are at or before the cut-off. That requires CanServe and a complete history.
func (r *Rewind) RunStep(snapshot Snapshot, budget int) (*Audit, error) {
	if r.examinedCount < snapshot.Floor {
		return nil, r.auditor.history.GetArchive().RunAttempt(&r.workingSet, func() error {
			return r.auditor.history.ScanArrivals(r.examinedCount, min(snapshot.Floor-r.examinedCount, uint64(budget/recordReadCost+1)), r.examineRecord)
		})
	}
	snapshot.Floor = r.examinedCount
	for origin := range snapshot.Cut {
		snapshot.Cut[origin] = min(snapshot.Cut[origin], r.cutOff)
	}
	audit := r.auditor.StartAudit(snapshot)
	audit.balances.BalanceSums, audit.undoneOpeningCount = maps.Clone(r.balanceSums), r.openingCount
	audit.totals.paymentCount += r.totals.paymentCount
	audit.totals.historyDigest += r.totals.historyDigest
	for currency, inflow := range r.totals.inflows {
		audit.totals.inflows[currency] = audit.totals.inflows[currency].Add(inflow)
	}
	return audit, nil
}

func (r *Rewind) examineRecord(record *postings.Record) error {
	if r.examinedCount++; record.IsRefused() || record.Timestamp <= r.cutOff || r.auditor.accounts.IsForeign(record.Account) {
		return nil
	}
	currency := r.auditor.accounts.GetCurrency(record.Account)
	r.totals.Add(record, currency, -1)
	r.balanceSums[currency] = r.balanceSums[currency].AddAmount(-record.GetBalanceChange())
	if record.Kind == postings.KindOpening {
		r.openingCount++
	}
	return nil
}
