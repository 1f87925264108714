package ledger

// EstimateMemorySize returns the number of bytes of memory that the accounts and the open holds of a replica of the shard need.
func (l *Ledger) EstimateMemorySize() uint64 {
	return l.Accounts.EstimateMemorySize() + l.Holds.EstimateMemorySize() + l.Index.RetainedHolds.EstimateMemorySize()
}
