package netchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// A summary in the second range starts its period at that timestamp.
func TestSecondMissingRangeStartsAtItsOwnMarker(t *testing.T) {
	origin, receiver := NewOrigin(t, 1), NewShard(t, 1)
	require.NoError(t, receiver.Apply(ledger.AppendVersion(nil, version.V5)))
	catchUpByNetChange(receiver, origin)
	marker, firstEnd := origin.History.GetCut().Vector[0], receiver.History.GetMissingHistory(0).End
	catchUpByNetChange(receiver, origin)
	receiver.Restart()
	for receiver.History.GetMissingHistory(0).End == firstEnd {
		receiver.ReceiveBackfillBatch(origin.Shard, 5000)
	}
	require.Equal(t, marker, receiver.History.GetMissingHistory(0).Timestamp)
}
