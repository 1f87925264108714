package accounts

import (
	"fmt"
	"runtime"
	"testing"
)

func getLiveHeapBytes() uint64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

// BenchmarkAccountMemory reports the heap per account, less its ID, in a shard of five regions.
func BenchmarkAccountMemory(b *testing.B) {
	const regionCount, idLength = 5, 12
	for _, accountCount := range []int{250_000, 1_000_000, 3_000_000, 10_000_000} {
		b.Run(fmt.Sprint(accountCount), func(b *testing.B) {
			for b.Loop() {
				before, table := getLiveHeapBytes(), NewTable(0, regionCount)
				for index := range accountCount {
					table.Add(index%regionCount, fmt.Appendf(nil, "%0*d", idLength, index), 1)
				}
				b.ReportMetric(float64(getLiveHeapBytes()-before)/float64(table.CountAccounts())-idLength, "B/account")
				runtime.KeepAlive(&table)
			}
		})
	}
}
