package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// The repairs of a restore are dated inside its lost period, and so is the end of a summary of those.
func TestSummaryThatEndsInAnEarlierLostPeriodIsRecorded(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseSteps([]*pb.Operation{newDeposit(ledgertest.Payer, "a-deposit-whose-record-has-room-for-the-digest", 5)}, holdLoss{})
	f.addLostPeriod()
	f.Replicate()
	f.summarizeReplay()
	f.lostPeriods[0].Until = f.GetReplica(ledgertest.US, ledgertest.Payer).History.GetSummaryTimestamp(ledgertest.US)
	require.Empty(t, f.replayRecord())
	require.False(t, f.isRestricted())
	f.RequireBalance(ledgertest.US, ledgertest.Payer, 1005, 0)
}
