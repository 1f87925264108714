package borrow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// There are more keys than hashes, so deleted and remaining keys share bits of the filter.
func TestAccountMapKeepsItemsWhoseHashWasShared(t *testing.T) {
	const keyCount = 3 << filterBits
	var items accountMap[postings.AccountKey]
	for key := range postings.AccountKey(keyCount) {
		items.addItem(key, &key)
	}
	for key := postings.AccountKey(0); key < keyCount; key += 2 {
		items.deleteItem(key)
	}
	for key := postings.AccountKey(1); key < keyCount; key += 2 {
		require.Nil(t, items.getItem(key-1))
		require.Equal(t, &key, items.getItem(key))
		items.deleteItem(key)
	}
	require.Zero(t, items.isOccupied)
}
