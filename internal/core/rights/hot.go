package rights

import (
	"cmp"
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

const (
	// recentWindow is the index in windowLengths of the window that monitoring reads.
	recentWindow = 1
	// minHotRate is the least number of debits per second of a hot account.
	minHotRate = 0.5
)

// HotAccount is a busy account and its recent demand.
type HotAccount struct {
	Account postings.AccountKey
	// DebitRates estimates each region's debits per second, as their volume over the account's mean debit.
	DebitRates [len(Amounts{})]float64
	totalRate  float64
}

// ListHotAccounts returns up to limit of the accounts that policy finds busiest, in descending order. It changes
// nothing. The baseline policies have no table of busy accounts, and give none.
func ListHotAccounts(policy Policy, limit int) (hottest []HotAccount) {
	p, hasTable := policy.(*demandPolicy)
	if !hasTable {
		return nil
	}
	for _, account := range p.busy.expiries.listAccounts() {
		hot, busy := HotAccount{Account: account}, p.busy.find(account)
		for region := range busy.demand {
			hot.DebitRates[region] = busy.demand[region].getRecentRate(p.Shard.GetProgress(region)) / max(busy.amount.value, 1)
			hot.totalRate += hot.DebitRates[region]
		}
		index, _ := slices.BinarySearchFunc(hottest, hot, func(first, second HotAccount) int {
			return cmp.Or(cmp.Compare(second.totalRate, first.totalRate), cmp.Compare(first.Account, second.Account))
		})
		if hot.totalRate >= minHotRate && index < limit {
			hottest = slices.Insert(hottest[:min(len(hottest), limit-1)], index, hot)
		}
	}
	return hottest
}

// getRecentRate returns the volume per second in the few seconds before progress, without advancing the estimator.
func (e *rateEstimator) getRecentRate(progress cut.Timestamp) float64 {
	w, length := &e.windows[recentWindow], windowLengths[recentWindow]
	decay := math.Exp(-time.Duration(max(progress, e.progress)-e.progress).Seconds() / length)
	return (w.sum + e.pending.sum) * decay / max(w.seconds*decay+(1-decay)*length, windowLengths[0])
}
