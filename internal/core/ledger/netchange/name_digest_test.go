package netchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
)

// A relay adds a stored net change to later postings, and subtracts those that the receiver has.
func TestRelayedNetChangeHasTheNameDigestOfItsRange(t *testing.T) {
	for _, firstVersion := range []version.Number{version.V4, version.V5} {
		origin, relay := NewOrigin(t, 1), NewShard(t, 1)
		require.NoError(t, origin.Apply(ledger.AppendVersion(nil, firstVersion)))
		require.NoError(t, relay.Apply(ledger.AppendVersion(nil, version.V5)))
		catchUpByNetChange(relay, origin)
		relay.ReceiveBackfillBatch(origin.Shard, 2000)
		require.NoError(t, origin.Apply(ledger.AppendVersion(nil, version.V5)))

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
		if firstVersion < version.V5 {
			expected.Names = nil
		}
		require.Equal(t, expected.Names, relayed.Names)
	}
}
