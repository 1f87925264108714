package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// The account has 100 in the share of eu, whose restore reconstructs a debit of 60. A lost hold of us precedes that.
func TestDebitReconstructedInAnotherRegionFundsAnEarlierReplay(t *testing.T) {
	for amount, expected := range map[int64]pb.ReplayOutcome{100: pb.ReplayOutcome_applied, 101: pb.ReplayOutcome_unfunded} {
		c := NewCluster(t)
		c.RequireConfirmed(US, NewOpening(Payer, 0, 100), NewOpening(FarPayee, 0))
		c.Replicate()
		c.GetReplica(US, Payer).Restores.EnableReplay(time.Unix(0, 0))
		hold := NewHold(Payer, "hold", FarPayee, amount)
		hold.Answer, hold.Refusal = &ledger.Answer{Timestamp: c.Now + 1}, pb.Reason_rights_unavailable
		c.Now += 10
		debit := NewTransfer(Payer, "order", FarPayee, 60).Posting
		debit.Role, debit.Account, debit.AccountID, debit.Timestamp = postings.RolePartial, c.GetKey(EU, Payer), nil, c.Now
		require.NoError(t, c.GetReplica(EU, Payer).AppendPosting(&debit))
		c.Replicate()
		require.Equal(t, expected, c.ApplyWrites(US, hold)[0].Replay, "a hold of %d", amount)
	}
}
