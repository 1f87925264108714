package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnmovedRangeDoesNotReadTheArchive(t *testing.T) {
	c := newArchivingCluster(t)
	c.addDeposits(1)
	start := c.getShard(us).History.GetNetLimit(us)
	builder, err := c.getShard(us).NetChanges.NewNetBuilder(us, start, testBufferLength)
	require.NoError(t, err)
	c.addDeposits(100)
	c.archiveHistory(us)
	require.Greater(t, c.getShard(us).History.GetLocalStart(us), start)

	c.clearCache(us)
	require.NoError(t, builder.MoveStart(start))
	require.NoError(t, builder.MoveEnd(start))
	require.False(t, c.stores[us].RunRound(), "the store has got a request")
}
