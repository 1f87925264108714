package reservations

import (
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// ObservePosting takes a posting with IsOrdered on an account that has reservations, and returns its postings.Posting.PreviousTimestamp.
func (t *Table) ObservePosting(account postings.AccountKey, timestamp cut.Timestamp) (previous cut.Timestamp) {
	state := t.accounts[account]
	previous, state.latestTimestamp = max(1, state.latestTimestamp), max(state.latestTimestamp, timestamp)
	t.accounts[account] = state
	return previous
}

// GetLatestTimestamp returns the highest timestamp of a posting that the part of a present reservation may precede, or 0.
func (t *Table) GetLatestTimestamp() (latest cut.Timestamp) {
	for _, state := range t.accounts {
		latest = max(latest, state.latestTimestamp)
	}
	return latest
}

// HasOnly reports whether account has exactly one reservation, and that under a payment's name.
func (t *Table) HasOnly(account postings.AccountKey, name *postings.Name) bool {
	return t.accounts[account].reservationCount == 1 && t.Find(account, name) != nil
}

// HasReservationBefore reports whether account has a reservation that was made while the shard's clock was below timestamp.
func (t *Table) HasReservationBefore(account postings.AccountKey, timestamp cut.Timestamp) bool {
	if !t.HasAccount(account) {
		return false
	}
	for id, stored := range t.byID {
		if id.account == account && stored.Timestamp < timestamp {
			return true
		}
	}
	return false
}
