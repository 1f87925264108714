package accounts

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func compactTable(table *Table) {
	for table.NeedsCompaction() {
		table.ContinueCompaction()
	}
}

func reloadTable(t *testing.T, table *Table) *Table {
	var image []byte
	var iterator Iterator
	for key, found := iterator.TakeNextKey(table); found; key, found = iterator.TakeNextKey(table) {
		image = table.AppendImageAccount(image, key, table.regionCount)
	}
	loaded := NewTable(table.region, table.regionCount)
	loaded.SetShard(table.ownership.shards, table.ownership.shard)
	for reader := codec.NewReader(image); reader.HasMore(); require.NoError(t, reader.Err()) {
		require.NoError(t, loaded.LoadImageAccount(&reader, int(reader.ReadUint8()), table.regionCount, linkMask))
	}
	for isComplete := false; !isComplete; {
		isComplete = loaded.RebuildKeys(1000)
	}
	return &loaded
}

// sumBalances audits all but the last few accounts of each owner, as an audit does whose cut lacks their openings.
func sumBalances(table *Table, omittedCount int) BalanceSummer {
	summer := table.NewSummer(linkMask)
	for owner, count := range table.counts {
		for first := 0; first < count-omittedCount; first += RowsPerChunk {
			summer.AddChunk(Iterator{owner, first}, min(RowsPerChunk, count-omittedCount-first))
		}
	}
	summer.FinishRun()
	summer.table, summer.runCurrency = nil, 0
	return summer
}

func requireSameAccounts(t *testing.T, expected, actual *Table, omittedCount int) {
	require.Equal(t, sumBalances(expected, omittedCount), sumBalances(actual, omittedCount))
	var iterator Iterator
	for key, found := iterator.TakeNextKey(expected); found; key, found = iterator.TakeNextKey(expected) {
		isSame := expected.IsForeign(key) == actual.IsForeign(key) && stub(expected.GetRow(key)) == stub(actual.GetRow(key))
		if !expected.IsForeign(key) {
			foundKey, _ := actual.FindAccount(expected.getID(key))
			isSame = isSame && foundKey == key && expected.GetAccount(key) == actual.GetAccount(key) &&
				expected.GetPlacement(key, 0).Regions == actual.GetPlacement(key, 0).Regions
		}
		if !isSame {
			t.Fatalf("account %q has the row %x, expected %x", expected.getID(key), actual.GetRow(key), expected.GetRow(key))
		}
	}
}

func TestCompactionChangesNoOwnedAccountAndNoChain(t *testing.T) {
	const regionCount = 3
	random, expected, actual := rand.New(rand.NewPCG(1, 1)), new(NewTable(0, regionCount)), new(NewTable(0, regionCount))
	changeTables := func(openingCount int) {
		for step := range openingCount {
			owner, value := step%2*2, random.Uint64N(1<<40)
			changedKey := postings.NewAccountKey(owner, random.IntN(expected.counts[owner]+1))
			for _, table := range []*Table{expected, actual} {
				key := table.GetNextKey(owner)
				if table.Add(owner, fmt.Appendf(nil, "us.%d", key), money.Currency(1+value%50/49)); value%7 == 0 {
					table.setOpeningRegions(key, postings.NewRegionList([]byte{1, byte(owner)}))
				}
				table.SetNewest(changedKey, table.GetRow(changedKey), postings.Link(value), value/3)
				table.addToCell(changedKey, int(value%(regionCount+1)), money.NewSum(int64(value>>(value%20))))
			}
		}
	}
	changeTables(3 * RowsPerChunk)
	for _, shardCount := range []int{2, 4, 1 << 14} { // The last leaves chunks without a row.
		for _, table := range []*Table{expected, actual} {
			table.SetShard(ids.ShardMap{InitialCount: 1, Count: shardCount}, 1)
		}
		for stepCount := 0; actual.NeedsCompaction(); stepCount++ {
			actual.ContinueCompaction()
			changeTables(100)
			requireSameAccounts(t, expected, actual, stepCount%5)
		}
		require.Less(t, actual.CountAccounts(), expected.CountAccounts()/shardCount+expected.CountAccounts()/10)
		actual = reloadTable(t, actual)
		require.EqualValues(t, sumBalances(expected, 0).AccountCount, actual.CountAccounts())
		changeTables(RowsPerChunk / 2)
		requireSameAccounts(t, expected, actual, 0)
	}
}

// The compacted chunk has more rows than its cache has balances, so their number does not show that the cache is outdated.
func TestAuditOfAChunkThatGrewBeforeItsCompaction(t *testing.T) {
	expected, actual := new(NewTable(0, 1)), new(NewTable(0, 1))
	for _, table := range []*Table{expected, actual} {
		table.SetShard(ids.ShardMap{InitialCount: 1, Count: 2}, 0)
		for index := range 100 {
			if table.Add(0, fmt.Appendf(nil, "us.%d", index), 1); index == 10 {
				sumBalances(table, 0)
			}
		}
	}
	compactTable(actual)
	requireSameAccounts(t, expected, actual, 0)
}

// BenchmarkSplitMemory reports the heap of a shard of five regions after each split, as a percentage of that before the first.
func BenchmarkSplitMemory(b *testing.B) {
	const regionCount, accountCount = 5, 10_000_000
	for b.Loop() {
		before, table := getLiveHeapBytes(), NewTable(0, regionCount)
		for index := range accountCount {
			table.Add(index%regionCount, fmt.Appendf(nil, "%012d", index), 1)
		}
		sumBalances(&table, 0)
		initialSize := getLiveHeapBytes() - before
		for _, shardCount := range []int{2, 4} {
			table.SetShard(ids.ShardMap{InitialCount: 1, Count: shardCount}, 0)
			compactTable(&table)
			sumBalances(&table, 0)
			b.ReportMetric(100*float64(getLiveHeapBytes()-before)/float64(initialSize), fmt.Sprintf("%%/%d-shards", shardCount))
		}
		runtime.KeepAlive(&table)
	}
}
