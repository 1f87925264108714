package ledger_test

import (
	"testing"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// A withdrawal has taken 60 of the 100 that the lost hold needs.
func TestDebitGetsAnAdvanceOnlyUpToItsReturningAmount(t *testing.T) {
	for returningAmount, expected := range map[int64]pb.ReplayOutcome{60: pb.ReplayOutcome_applied, 59: pb.ReplayOutcome_unfunded, 0: pb.ReplayOutcome_unfunded} {
		c := NewCluster(t)
		c.RequireConfirmed(US, NewOpening(Payer, 100), NewOpening(FarPayee, 0))
		c.Replicate()
		answered := c.LoseWrites(NewHold(Payer, "hold", FarPayee, 100), NewCapture(Payer, "capture", "hold", 40, false))
		c.RequireConfirmed(US, NewWrite(postings.KindWithdrawal, Payer, "cash", 60, nil))
		answered[0].Answer.ReturningAmount = returningAmount
		if c.RequireReplay(expected, answered[0]); expected == pb.ReplayOutcome_unfunded {
			c.RequireBalance(US, Payer, 40, 0)
			continue
		}
		c.RequireReplay(pb.ReplayOutcome_applied, answered[1])
		c.RequireBalance(US, Payer, 0, 0)
		c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Payer, "salary", 5, nil))
		c.RequireBalance(US, Payer, 5, 0)
	}
}
