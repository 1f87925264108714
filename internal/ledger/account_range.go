package ledger

import "woodhaven.example/escrowdb/internal/ledger/postings"

// CountAccountsFrom returns the number of accounts that have the owner of start, and a key of at least start.
func (t *accountTable) CountAccountsFrom(start postings.AccountKey) int {
	return max(0, t.counts[start.GetOwner()]-start.GetCounter())
}
