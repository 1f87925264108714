// Package audit keeps a shard's totals, and derives its accounts at an earlier cut or time.
package audit

import (
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// Auditor keeps a shard's running totals, and derives the state at an earlier cut or time.
type Auditor struct {
	accounts *accounts.Table
	history  *history.Store
	Totals   totals
}

// NewAuditor returns an auditor whose totals are yet to be restored.
func NewAuditor(table *accounts.Table, store *history.Store) Auditor {
	return Auditor{accounts: table, history: store}
}

// totals summarises a set of postings for the audit.
type totals struct {
	inflows       map[money.Currency]money.Sum
	paymentCount  uint64
	historyDigest uint64
}

// Add includes record in the totals if sign is 1, and excludes it if sign is -1.
func (t *totals) Add(record *postings.Record, currency money.Currency, sign int64) {
	if record.IsExternal() {
		t.inflows[currency] = t.inflows[currency].AddAmount(sign * record.GetBalanceChange())
	}
	if record.IsPayment() {
		t.paymentCount += uint64(sign)
	} else if record.IsSummary() {
		t.paymentCount += uint64(postings.AddSummaryTotals(t.inflows, &record.Posting, sign))
	}
	t.AddToDigest(record, sign)
}

func (t *totals) AddToDigest(record *postings.Record, sign int64) {
	if record.Kind != postings.KindGrant && record.Kind != postings.KindHint {
		t.historyDigest += uint64(sign) * postings.MixHash(record.Timestamp, uint64(record.StreamHash)<<8|uint64(record.Origin))
	}
}

// EncodeState stores t in state.
func (t *totals) EncodeState(state *wire.LedgerState) {
	state.PaymentCount, state.HistoryDigest = t.paymentCount, t.historyDigest
	for _, currency := range slices.Sorted(maps.Keys(t.inflows)) {
		inflow := t.inflows[currency]
		state.Inflows = append(state.Inflows, &wire.Inflow{Currency: uint32(currency), High: inflow.High, Low: inflow.Low})
	}
}

// RestoreState is the inverse of encodeState.
func (t *totals) RestoreState(state *wire.LedgerState) {
	*t = totals{inflows: map[money.Currency]money.Sum{}, paymentCount: state.PaymentCount, historyDigest: state.HistoryDigest}
	for _, inflow := range state.Inflows {
		t.inflows[money.Currency(inflow.Currency)] = money.Sum{High: inflow.High, Low: inflow.Low}
	}
}

// AddNetChangeTotals adds the payment count and the inflows of an applied net change.
func (a *Auditor) AddNetChangeTotals(netChange *netchange.NetChange) error {
	a.Totals.paymentCount += uint64(netChange.Totals.PaymentCount)
	for key, inflow := range netChange.Totals.Inflows {
		currency := money.Currency(key)
		if key >= netchange.AccountInflow {
			if !a.accounts.HasAccount(postings.AccountKey(key)) {
				return fmt.Errorf("%w: a net change has an inflow to unknown account %d", postings.ErrInvariant, postings.AccountKey(key))
			}
			currency = a.accounts.GetCurrency(postings.AccountKey(key))
		}
		a.Totals.inflows[currency] = a.Totals.inflows[currency].Add(inflow)
	}
	return nil
}

// GetHistoryDigest returns the digest of the live history. Grants do not change it.
func (a *Auditor) GetHistoryDigest() uint64 { return a.Totals.historyDigest }
