package ledger

// GetPostingCount returns the number of postings that the shard has applied to an account.
func (l *Ledger) GetPostingCount(key AccountKey) uint64 {
	return l.accounts.getRow(key).getPostingCount()
}

// GetAccountID returns the ID of an account, which the caller must not modify.
func (l *Ledger) GetAccountID(key AccountKey) []byte { return l.accounts.getID(l.accounts.getRow(key)) }

// ReadArrival reads into record the posting that the shard applied at index, which is below GetArrivalCount. The
// order of arrival is the same on all replicas of the shard in this region.
func (l *Ledger) ReadArrival(index uint64, record *Record) error {
	return l.readRecord(link(index+1), record)
}
