package ledger

// GetSuccessor returns the key that the owner of k assigns after k. The first key of an owner is its index.
func (k AccountKey) GetSuccessor() AccountKey { return k + 1<<ownerBits }

// CountAccountsFrom returns the number of accounts that have the owner of start, and a key of at least start.
func (l *Ledger) CountAccountsFrom(start AccountKey) int {
	return max(0, l.accounts.counts[start.GetOwner()]-start.getCounter())
}
