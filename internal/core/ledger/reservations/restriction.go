package reservations

import (
	"cmp"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// A restriction is a freeze or a closure. It refuses new reservations, but a decision can still use an earlier one. The restriction is
// unsettled on the shard until those have ended.

// ObserveRestriction marks the reservations of account with the timestamp of a restriction that the shard has applied.
func (t *Table) ObserveRestriction(account postings.AccountKey, timestamp cut.Timestamp) {
	if !t.HasAccount(account) {
		return
	}
	for id, stored := range t.byID {
		if id.account != account {
			continue
		}
		if stored.RestrictionTimestamp == 0 {
			t.restrictedCount++
		}
		stored.RestrictionTimestamp = min(cmp.Or(stored.RestrictionTimestamp, timestamp), timestamp)
	}
}

// FindUnsettledTimestamp returns the lowest timestamp of an unsettled restriction, or 0 if there is none.
func (t *Table) FindUnsettledTimestamp() (lowest cut.Timestamp) {
	if t.restrictedCount == 0 {
		return 0
	}
	for _, stored := range t.byID {
		if timestamp := stored.RestrictionTimestamp; timestamp != 0 {
			lowest = min(cmp.Or(lowest, timestamp), timestamp)
		}
	}
	return lowest
}

// IsUnsettled reports whether account has an unsettled restriction.
func (t *Table) IsUnsettled(account postings.AccountKey) bool {
	if t.restrictedCount == 0 || !t.HasAccount(account) {
		return false
	}
	for id, stored := range t.byID {
		if id.account == account && stored.RestrictionTimestamp != 0 {
			return true
		}
	}
	return false
}
