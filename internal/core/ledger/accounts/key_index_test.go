package accounts

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestKeyIndexFindsEveryKeyAcrossGrowthAndCollisions(t *testing.T) {
	const keyCount = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	var index keyIndex
	hashes := make([]uint32, keyCount)
	for key := range hashes {
		// One key in 100 has one of three hashes, among them 0.
		if hashes[key] = random.Uint32(); key%100 == 0 {
			hashes[key] = uint32(key % 3)
		}
		index.insert(hashes[key], postings.AccountKey(key))
	}
	require.Equal(t, keyCount, index.count)
	for expected, hash := range hashes {
		key, found := index.find(hash, func(key postings.AccountKey) bool { return key == postings.AccountKey(expected) })
		require.True(t, found)
		require.Equal(t, postings.AccountKey(expected), key)
		_, found = index.find(hash, func(postings.AccountKey) bool { return false })
		require.False(t, found)
	}
}
