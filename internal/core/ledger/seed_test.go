package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

func TestSeedGivesTheAccountsAndTheClockButNoHistory(t *testing.T) {
	source, options := ledgertest.OpenFuzzLedger(t), ledgertest.NewFuzzOptions(1)
	options.InitialRegionCount = options.RegionCount
	seeded := ledgertest.OpenReplica(t, options, memfs.New(), ledger.EncodeUnseededState(options), nil)
	header, err := source.NewSeedHeader(1)
	require.NoError(t, err)
	page, err := source.NewSeedPage(history.NewSeedRequest(header, 0))
	require.NoError(t, err)
	for range 2 { // A new leader may propose both again.
		require.NoError(t, seeded.Apply(ledger.AppendSeedPage(ledger.AppendSeedHeader(nil, header), page)))
	}

	key, found := seeded.Accounts.FindAccount([]byte("us.a"))
	require.True(t, found)
	require.Equal(t, source.Accounts.GetAccount(key), seeded.Accounts.GetAccount(key))
	require.False(t, seeded.History.NeedsSeed())
	require.True(t, seeded.History.LacksSeededHistory(0))
	require.GreaterOrEqual(t, seeded.GetClock(), source.History.GetLatest(0), "a time mark would precede backfilled postings")
	require.Positive(t, seeded.GetClock())
}
