package netchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

func TestUnmovedRangeDoesNotReadTheArchive(t *testing.T) {
	c := NewArchivingCluster(t)
	AddDeposits(c, 1)
	start := c.GetShard(US).History.GetNetChangeLimit(US)
	builder, err := c.GetShard(US).NetChanges.NewBuilder(US, start, BufferLength)
	require.NoError(t, err)
	AddDeposits(c, 100)
	c.ArchiveHistory(US)
	require.Greater(t, c.GetShard(US).History.GetLocalStart(US), start)

	c.ClearCache(US)
	require.NoError(t, builder.MoveStart(start))
	require.NoError(t, builder.MoveEnd(start))
	require.False(t, c.Stores[US].RunRound(), "the store has got a request")
}
