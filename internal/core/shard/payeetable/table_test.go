package payeetable

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func newTestTable(seed uint64) *Table { return NewTable(rand.New(rand.NewPCG(seed, 0))) }

func formatID(index int) string { return "us.account-" + strconv.FormatInt(int64(index), 36) }

func appendAccount(accounts []byte, accountID string, currency money.Currency) []byte {
	return append(append(binary.LittleEndian.AppendUint16(accounts, uint16(currency)), byte(len(accountID))), accountID...)
}

func TestTableFindsExactlyItsAccounts(t *testing.T) {
	const accountCount = 300_000
	// The keys cross a multiple of 1<<keySuffixBits, and use their highest bit.
	const firstKey = postings.AccountKey(1<<31 + 1<<keySuffixBits - 1000<<4 + 3)
	table := newTestTable(1)
	var accounts []byte
	for index := range accountCount {
		accounts = appendAccount(accounts, formatID(index), money.Currency(index%7))
	}
	count, _ := table.insertAccounts(accounts, firstKey)
	require.Equal(t, accountCount, count)
	require.Equal(t, accountCount, table.CountEntries())
	require.Less(t, table.GetSize(), 18*accountCount)

	for index, expectedKey := 0, firstKey; index < accountCount; index, expectedKey = index+1, expectedKey.GetSuccessor() {
		if key, currency, found := table.FindAccount(formatID(index)); !found || key != expectedKey || int(currency) != index%7 {
			t.Fatalf("account %d: got key %d, currency %d, found %t; expected key %d", index, key, currency, found, expectedKey)
		}
		if _, _, found := table.FindAccount(formatID(accountCount + index)); found {
			t.Fatalf("account %d is found, but was not inserted", accountCount+index)
		}
	}
	require.Zero(t, testing.AllocsPerRun(10, func() { table.FindAccount("us.an-account-id-that-is-longer-than-a-stack-buffer") }))
}

func TestMatchNeedsEveryStoredBit(t *testing.T) {
	table := newTestTable(1)
	target := table.hashID([]byte("us.alice"))
	for bit := range 80 {
		other := target
		if bit < 64 {
			other.hash ^= 1 << bit
		} else {
			other.tag ^= 1 << (bit - 64)
		}
		table.insertEntries([]entry{{fingerprint: other}})
	}
	_, _, found := table.FindAccount("us.alice")
	require.False(t, found)
	require.NotEqual(t, target, newTestTable(2).hashID([]byte("us.alice")), "the hash must depend on the key")
}

func TestAccountsBeyondClassLimitAreOmitted(t *testing.T) {
	table := newTestTable(1)
	var accounts []byte
	for index := range maxClassCount + 2 {
		accounts = appendAccount(accounts, formatID(index), money.Currency(index%(maxClassCount+1)))
	}
	table.insertAccounts(accounts, 0)
	_, _, found := table.FindAccount(formatID(maxClassCount))
	require.False(t, found)
	key, currency, found := table.FindAccount(formatID(maxClassCount + 1))
	require.True(t, found)
	require.Equal(t, postings.AccountKey((maxClassCount+1)<<4), key)
	require.Zero(t, currency)
}

func FuzzInsertAccounts(f *testing.F) {
	page := appendAccount(appendAccount(nil, "us.alice", 1), "us.bob", 2)
	f.Add(page, uint32(0))
	f.Add(page[:len(page)-1], uint32(17))
	f.Fuzz(func(t *testing.T, accounts []byte, start uint32) {
		table := newTestTable(1)
		count, end := table.insertAccounts(accounts, postings.AccountKey(start))
		require.LessOrEqual(t, table.CountEntries(), count)
		require.Equal(t, start+uint32(count)<<4, uint32(end))
	})
}

// BenchmarkTable fills a table page by page, and then looks up random accounts. Run it with -benchtime 1x.
func BenchmarkTable(b *testing.B) {
	for _, accountCount := range []int{1_000_000, 10_000_000, 30_000_000} {
		b.Run(fmt.Sprint(accountCount), func(b *testing.B) {
			for b.Loop() {
				measureLookups(b, measureFill(b, accountCount))
			}
		})
	}
}

func measureFill(b *testing.B, accountCount int) *Table {
	table, key := newTestTable(1), postings.AccountKey(0)
	var accounts []byte
	var durations []time.Duration
	var total time.Duration
	for first := 0; first < accountCount; first += pageAccountCount {
		accounts = accounts[:0]
		for index := first; index < min(accountCount, first+pageAccountCount); index++ {
			accounts = appendAccount(accounts, formatID(index), 1)
		}
		startTime := time.Now()
		_, key = table.insertAccounts(accounts, key)
		durations = append(durations, time.Since(startTime))
		total += durations[len(durations)-1]
	}
	slices.Sort(durations)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(total)/float64(accountCount), "ns/insert")
	b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-us/page")
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-us/page")
	b.ReportMetric(float64(table.GetSize())/float64(accountCount), "B/entry")
	b.ReportMetric(float64(memory.HeapInuse)/float64(accountCount), "heap-B/entry")
	return table
}

func measureLookups(b *testing.B, table *Table) {
	random, accountIDs := rand.New(rand.NewPCG(1, 1)), make([]string, 1<<20)
	for _, unit := range []string{"ns/lookup", "ns/prefetched-lookup"} {
		for index := range accountIDs {
			accountIDs[index] = formatID(random.IntN(table.CountEntries()))
		}
		startTime := time.Now()
		for batch := range slices.Chunk(accountIDs, accounts.PrefetchBatchSize) {
			if unit != "ns/lookup" {
				table.PrefetchAccounts(batch)
			}
			for _, accountID := range batch {
				if _, _, found := table.FindAccount(accountID); !found {
					b.Fatalf("account %q is not found", accountID)
				}
			}
		}
		b.ReportMetric(float64(time.Since(startTime))/float64(len(accountIDs)), unit)
	}
}

func TestFlippedBitCausesAMissInsteadOfAWrongPayee(t *testing.T) {
	table, expectedKey := newTestTable(1), postings.AccountKey(0x120)
	table.insertAccounts(appendAccount(appendAccount(nil, "us.alice", 1), "us.bob", 2), expectedKey)
	target := table.hashString("us.alice")
	p := &table.partitions[target.partitionIndex]
	value, class := &p.buckets[p.getHomeIndex(target.hash)].values[0], &table.classes[0]
	for bit := range 32 {
		for _, flipBit := range []func(){
			func() { *value ^= 1 << bit }, func() { class.keyPrefix ^= 1 << (bit % (32 - keySuffixBits)) }, func() { class.currency ^= 1 << (bit % 16) },
		} {
			flipBit()
			key, currency, found := table.FindAccount("us.alice")
			require.False(t, found, "bit %d: got key %d and currency %d", bit, key, currency)
			flipBit()
		}
	}
	key, _, found := table.FindAccount("us.alice")
	require.True(t, found)
	require.Equal(t, expectedKey, key)

	*value ^= 1 << 31
	for range 10 {
		table.growPartition(target.partitionIndex)
	}
	_, _, found = table.FindAccount("us.alice")
	require.False(t, found, "a growth must not make the damaged entry valid")
}

func TestSliceGrowsEvenly(t *testing.T) {
	table, random := newTestTable(1), rand.New(rand.NewPCG(2, 0))
	table.setSlice(hashSlice{depth: segmentBits})
	for count := 1; count <= 1_250_000; count++ {
		table.insertEntries([]entry{{fingerprint: fingerprint{hash: random.Uint64(), partitionIndex: uint16(count % (1 << keyedPartitionBits))}}})
		if count > 1_000_000 && 2*table.GetSize() > 35*count {
			t.Fatalf("%d entries take %d bytes, expected at most 17.5 each", count, table.GetSize())
		}
	}
}
