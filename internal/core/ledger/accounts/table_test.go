package accounts

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestRebuildKeysSizesTheIndexOnceAndCoversEveryOwner(t *testing.T) {
	const limit = 1000
	table, expected := NewTable(0, 4), map[string]postings.AccountKey{}
	for owner, count := range []int{40_001, 0, 7, 60_000} {
		for counter := range count {
			accountID := fmt.Sprintf("%d.%d", owner, counter)
			_, expected[accountID] = table.addRow(owner, []byte(accountID), 1)
		}
	}
	for previousCount := 0; !table.RebuildKeys(limit); previousCount = table.CountAccounts() {
		require.Less(t, table.CountAccounts()-previousCount, limit+PrefetchBatchSize)
		if table.CountAccounts() > 0 {
			require.Greater(t, len(table.keys.partitions[0].slots), len(expected)/len(table.keys.partitions))
		}
	}
	require.Equal(t, len(expected), table.CountAccounts())
	for accountID, expectedKey := range expected {
		key, found := table.FindAccount([]byte(accountID))
		require.True(t, found, accountID)
		require.Equal(t, expectedKey, key)
	}
}

func TestMemoryEstimateCoversLongIDsAndManyRegions(t *testing.T) {
	const accountCount = 20 * RowsPerChunk
	for _, shape := range []struct{ regionCount, idLength int }{{5, 16}, {5, 120}, {16, 16}} {
		table := NewTable(0, shape.regionCount)
		for counter := range accountCount {
			table.Add(0, fmt.Appendf(nil, "%0*d", shape.idLength, counter), 1)
		}
		size := 0
		for index, rows := range table.rowChunks[0] {
			size += 8*cap(rows) + cap(table.idChunks[0][index])
		}
		for _, partition := range &table.keys.partitions {
			size += 8 * cap(partition.slots)
		}
		require.InEpsilon(t, size, table.EstimateMemorySize(), 0.1, "%+v", shape)
	}
}
