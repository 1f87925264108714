package rebuild

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// ShardCheck is the result of the checks of a rebuilt shard that need no other shard.
type ShardCheck struct {
	// Surpluses has, by currency, the sum of the balances less the net inflow. Those of a region's shards must cancel out.
	Surpluses map[string]money.Sum
	// Failures describes the invariants that do not hold.
	Failures []string
}

// CheckShard examines a shard after the last round.
func CheckShard(l *ledger.Ledger) (ShardCheck, error) {
	check := ShardCheck{Surpluses: map[string]money.Sum{}}
	snapshot := audit.Snapshot{Cut: l.History.GetCut().Vector, Floor: l.History.GetArrivalCount()}
	snapshot.Cut[l.GetRegion()] = math.MaxUint64
	running := l.Audits.StartAudit(snapshot)
	result, err := running.RunStep(audit.AuditStepSize)
	for result == nil && err == nil {
		result, err = running.RunStep(audit.AuditStepSize)
	}
	if err != nil {
		return check, err
	}
	for _, total := range result.Totals {
		balanceSum, balanceErr := money.ParseSum(total.BalanceSum)
		inflow, inflowErr := money.ParseSum(total.NetInflow)
		if err := cmp.Or(balanceErr, inflowErr); err != nil {
			return check, err
		}
		check.Surpluses[total.Currency] = balanceSum.Add(postings.NegateSum(inflow))
	}
	if key, found := l.Accounts.FindNegativeShare(); found {
		return check, fmt.Errorf("%w: account %q has a negative share", postings.ErrInvariant, l.Accounts.GetAccountID(key))
	}
	unexplained, err := computeUnexplainedHeld(l)
	maps.DeleteFunc(unexplained, func(_ postings.AccountKey, amount money.Sum) bool { return amount == money.Sum{} })
	if len(unexplained) > 0 {
		key := slices.Min(slices.Collect(maps.Keys(unexplained)))
		check.Failures = append(check.Failures, fmt.Sprintf("on shard %d, the held amounts of %d accounts differ from their open holds, that of %q by %v",
			l.GetShard(), len(unexplained), l.Accounts.GetAccountID(key), unexplained[key]))
	}
	return check, err
}

// ListFailures returns the invariants that do not hold in a region, given the check of each of its shards.
func ListFailures(checks []ShardCheck) (failures []string) {
	surpluses := map[string]money.Sum{}
	for _, check := range checks {
		failures = append(failures, check.Failures...)
		for currency, surplus := range check.Surpluses {
			surpluses[currency] = surpluses[currency].Add(surplus)
		}
	}
	for _, currency := range slices.Sorted(maps.Keys(surpluses)) {
		if surpluses[currency] != (money.Sum{}) {
			failures = append(failures, fmt.Sprintf("the balances in %s differ from the net inflow by %v", currency, surpluses[currency]))
		}
	}
	return failures
}

// mergeCut is addCut for a cut of any shard. Shards differ in a cut only if their streams belong to different histories.
func (r *Rebuilder) mergeCut(marker cut.Cut) error {
	index, found := r.findCut(marker.Number)
	if last := r.GetLastCut(); found && r.cuts[index].Vector != marker.Vector || marker.Number > last.Number && !marker.Vector.Covers(&last.Vector) {
		return fmt.Errorf("%w: the shards' streams disagree on cut %d, so their sources belong to different histories", postings.ErrInvariant, marker.Number)
	}
	r.addCut(marker)
	return nil
}
