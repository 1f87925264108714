package netchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
)

// A relay adds a stored net change to later postings, and subtracts those that the receiver has. Like a shard that was just rebuilt, neither has
// committed a version.
func TestRelayedNetChangeHasTheNameDigestOfItsRange(t *testing.T) {
	for _, omitsNames := range []bool{true, false} {
		origin, relay := NewOrigin(t, 1), NewShard(t, 1)
		origin.NetChanges.OmitsNames = omitsNames
		catchUpByNetChange(relay, origin)
		relay.ReceiveBackfillBatch(origin.Shard, 2000)
		origin.NetChanges.OmitsNames = false

		start, end := relay.History.GetMissingHistory(0).Start.Offset, relay.History.GetNetChangeLimit(0)
		buildTotals := func(source *netchange.Source) netchange.Totals {
			builder, err := source.NewBuilder(0, 0, BufferLength)
			require.NoError(t, err)
			require.NoError(t, builder.MoveEnd(end))
			require.NoError(t, builder.MoveStart(start))
			var received netchange.NetChange
			require.NoError(t, received.Extend(EncodeNetChange(t, builder).Records))
			return received.Totals
		}
		expected, relayed := buildTotals(&origin.NetChanges), buildTotals(&relay.NetChanges)
		require.Positive(t, expected.PaymentCount)
		require.Equal(t, expected.PaymentCount, expected.Names.PaymentCount)
		if omitsNames {
			expected.Names = nil
		}
		require.Equal(t, expected.Names, relayed.Names)
	}
}
