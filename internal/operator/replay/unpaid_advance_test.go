package replay

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

// The withdrawal precedes the reconstructed transfer, so it gets an advance in place of the deposit that the record lacks.
func TestWriteWhoseFundingTheRecordLacksIsListed(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseSteps([]*pb.Operation{
		newDeposit(ledgertest.Payer, "salary", 500), newWithdrawal("rent", 600), newTransfer(ledgertest.Payer, "order", ledgertest.FarPayee, 900),
	}, holdLoss{keepsCredits: true})
	record := append([]string(nil), f.record...)
	f.dropLines("salary")
	require.Equal(t, []string{"unpaid_advance " + ledgertest.Payer}, f.replayRecord())
	require.EqualValues(t, 500, f.GetReplica(ledgertest.US, ledgertest.Payer).Restores.GetDebt(f.GetKey(ledgertest.US, ledgertest.Payer)))
	f.record = record
	require.Empty(t, f.replayRecord())
}

func TestAdvanceOfTheRestoreIsListedWithoutALineOfItsAccount(t *testing.T) {
	f := newLedgerFixture(t)
	f.loseFunding()
	f.record = nil
	require.Equal(t, []string{"unpaid_advance " + ledgertest.Payer}, f.replayRecord())
}

func TestReplayDoesNotNeedAnOpenRegionWithoutALine(t *testing.T) {
	cluster := testCluster.Clone()
	cluster.Regions[0].Restore.Count, cluster.Regions[1].Restore.Count = 1, 1
	_, err := Run(t.Context(), cluster, []int{0, 1}, parseLines(t, formatLine("deposit", "us.d", 1, formatConfirmation(1))),
		func(_ context.Context, region int, writes []*pb.AnsweredWrite) ([]*pb.ReplayResult, error) {
			require.Zero(t, region)
			if replayed := writes[0].ReplayedRegions; replayed != nil {
				require.Equal(t, []string{"us"}, replayed.Names)
				return []*pb.ReplayResult{{Outcome: pb.ReplayOutcome_unanswered}}, nil
			}
			return []*pb.ReplayResult{{Outcome: pb.ReplayOutcome_applied}}, nil
		})
	require.NoError(t, err)
}
