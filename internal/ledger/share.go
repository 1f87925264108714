package ledger

import "woodhaven.example/escrowdb/internal/ledger/postings"

// GetShare returns one region's live share of an account, capped at the largest amount.
func (t *accountTable) GetShare(key postings.AccountKey, region int) int64 {
	t.foldAccount(key)
	return t.getShare(key, t.getRow(key), region).Clamp()
}
