package ledger

// CountUnreplayedPayments returns the number of payments in this region's summarized periods that no replay has recorded.
func (l *Ledger) CountUnreplayedPayments() (count uint64) {
	for _, period := range l.replay.GetPeriods() {
		count += period.UnreplayedCount
	}
	return count
}
