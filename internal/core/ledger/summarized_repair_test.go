package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// The transfer stands for the repair of an earlier restore, which has the timestamp of the client's answer.
func TestRepairAtTheEndOfASummarizedPeriodIsNotAppliedAgain(t *testing.T) {
	c := NewOpenedCluster(t)
	c.Replicate()
	transfer := NewTransfer(Payer, "repaired", FarPayee, 100)
	timestamp := c.RequireOutcome(US, transfer, pb.Reason_none).Timestamp
	c.RestoreFromNetChanges(c.SendAsNetChanges(), 0)
	require.Equal(t, timestamp, c.GetReplica(US, Payer).History.GetSummaryTimestamp(US))
	transfer.Answer = &ledger.Answer{Timestamp: timestamp, Bound: ledger.BoundLower}
	require.Equal(t, pb.ReplayOutcome_ambiguous, c.ReplayWrite(transfer))
	c.RequireBalance(US, Payer, 900, 0)
}
