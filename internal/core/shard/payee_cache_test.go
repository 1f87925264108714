package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
)

func TestDamagedCacheEntryIsAMiss(t *testing.T) {
	expected := ledger.Payee{Shard: 3, Key: 16, Currency: 2}
	for _, damaged := range []ledger.Payee{{Shard: 2, Key: 16, Currency: 2}, {Shard: 3, Key: 48, Currency: 2}, {Shard: 3, Key: 16, Currency: 3}} {
		var cache payeeCache
		cache.add("us.alice", expected)
		cached := cache.recent["us.alice"]
		cache.recent["us.alicd"] = cached
		_, found := cache.find("us.alicd")
		require.False(t, found)

		cached.Payee = damaged
		cache.recent["us.alice"] = cached
		_, found = cache.find("us.alice")
		require.False(t, found)

		cache.add("us.alice", expected)
		payee, _ := cache.find("us.alice")
		require.Equal(t, expected, payee)
	}
}

// A hit in the older generation is added to the recent one, with a new checksum.
func TestDamagedEntryOfTheOlderGenerationIsNotPromoted(t *testing.T) {
	expected := ledger.Payee{Shard: 3, Key: 16, Currency: 2}
	var cache payeeCache
	cache.add("us.alice", expected)
	cache.add("us.bob", expected)
	cache.recent, cache.older = map[string]cachedPayee{}, cache.recent
	damaged := cache.older["us.alice"]
	damaged.Key ^= 1 << 5
	cache.older["us.alice"] = damaged

	_, found := cache.find("us.alice")
	require.False(t, found)
	require.NotContains(t, cache.recent, "us.alice")
	payee, _ := cache.find("us.bob")
	require.Equal(t, expected, payee)
	require.Contains(t, cache.recent, "us.bob")
}
