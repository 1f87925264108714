package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

func TestRetryOfAReopenedHoldHasItsFirstTimestamp(t *testing.T) {
	f, hold, loss := newLedgerFixture(t), newHold(300), holdLoss{summaryEnd: 1, lossStart: 1}
	first := f.loseSteps([]*pb.Operation{hold}, loss)
	require.Empty(t, f.replayRecord())
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 1000, 300)
	require.Equal(t, first.Timestamp, f.executeOperation(hold).Timestamp)

	// The command of d572b19 sends no hold_settlement.
	f = &ledgerFixture{Cluster: ledgertest.NewClusterAtVersion(t, version.V4)}
	first = f.loseSteps([]*pb.Operation{hold}, loss)
	require.Equal(t, pb.ReplayOutcome_recorded, f.replayWrite(&pb.AnsweredWrite{Request: hold, Answer: first}).Outcome)
	require.Equal(t, pb.ReplayOutcome_applied, f.replayWrite(&pb.AnsweredWrite{Request: hold, Answer: first, HoldRemaining: new(int64(300))}).Outcome)
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 1000, 300)
	require.Equal(t, first.Timestamp, f.executeOperation(hold).Timestamp)
	require.Equal(t, pb.Status_confirmed, f.executeOperation(newCapture("capture", 300, 0)).Status)
	require.Equal(t, first.Timestamp, f.executeOperation(hold).Timestamp)
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 700, 0)
}
