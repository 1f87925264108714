package ledger

// GetShare returns one region's live share of an account, capped at the largest amount.
func (l *Ledger) GetShare(key AccountKey, region int) int64 {
	l.foldAccount(key)
	return l.accounts.getShare(key, l.accounts.getRow(key), region).Clamp()
}
