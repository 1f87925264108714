package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

func TestEntryIsNotAppliedNearTheLastOffset(t *testing.T) {
	l, entry := NewShard(t, 0), ledger.AppendClock(nil, 1)
	l.History.SetStreamEndOffset(1, 1<<42)
	require.InDelta(t, 0.5, l.History.GetUsedFraction(history.MaxArrivalCount), 1e-9)
	require.NoError(t, l.Apply(entry))
	l.History.SetStreamEndOffset(1, 1<<43-1<<30)
	require.ErrorIs(t, l.Apply(entry), history.ErrHistoryFull)
}
