package replay

import (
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
