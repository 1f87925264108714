package accounts

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// BenchmarkPrefetch times one batch of uniformly chosen accounts, in a table that exceeds the caches.
func BenchmarkPrefetch(b *testing.B) {
	const regionCount, accountCount, idLength = 5, 1 << 22, 12
	table, ids := NewTable(0, regionCount), make([]byte, 0, accountCount*idLength)
	for index := range accountCount {
		table.Add(index%regionCount, fmt.Appendf(nil, "%0*d", idLength, index), 1)
		ids = fmt.Appendf(ids, "%0*d", idLength, rand.IntN(accountCount))
	}
	b.Run("ids", func(b *testing.B) {
		var prefetcher Prefetcher
		for start := 0; b.Loop(); prefetcher.Load() {
			for range PrefetchBatchSize {
				prefetcher.Add(&table, ids[start:][:idLength])
				start = (start + idLength) % len(ids)
			}
		}
	})
	b.Run("records", func(b *testing.B) {
		records := make([]postings.Record, PrefetchBatchSize)
		for b.Loop() {
			for index := range records {
				number := rand.IntN(accountCount)
				records[index].Account = postings.NewAccountKey(number%regionCount, number/regionCount)
			}
			table.PrefetchAccounts(records)
		}
	})
}
