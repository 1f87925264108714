package ledger

import "woodhaven.example/escrowdb/internal/ledger/postings"

// GetShare returns one region's live share of an account, capped at the largest amount.
func (l *Ledger) GetShare(key postings.AccountKey, region int) int64 {
	l.foldAccount(key)
	return l.accounts.getShare(key, l.accounts.getRow(key), region).Clamp()
}
