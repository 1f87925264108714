package ledger_test

import (
	"testing"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// A withdrawal has taken 60 of the 100 that the lost hold needs.
func TestEndedHoldGetsAnAdvanceOnlyIfItsCapturesAreCovered(t *testing.T) {
	for settlement, expected := range map[*ledger.Settlement]pb.ReplayOutcome{
		{Captured: 40, Closure: postings.ClosureCaptured}: pb.ReplayOutcome_applied,
		{Captured: 41, Closure: postings.ClosureCaptured}: pb.ReplayOutcome_unfunded,
		{Captured: 40, Closure: postings.ClosureNone}:     pb.ReplayOutcome_unfunded,
	} {
		c := NewCluster(t)
		c.RequireConfirmed(US, NewOpening(Payer, 100), NewOpening(FarPayee, 0))
		c.Replicate()
		answered := c.LoseWrites(NewHold(Payer, "hold", FarPayee, 100), NewCapture(Payer, "capture", "hold", 40, false))
		c.RequireConfirmed(US, NewWrite(postings.KindWithdrawal, Payer, "cash", 60, nil))
		hold := answered[0]
		hold.Answer.ReconcilesHold, hold.Answer.Settlement = true, settlement
		if c.RequireReplay(expected, hold); expected == pb.ReplayOutcome_unfunded {
			c.RequireBalance(US, Payer, 40, 0)
			continue
		}
		c.RequireReplay(pb.ReplayOutcome_applied, answered[1])
		c.RequireBalance(US, Payer, 0, 0)
		c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Payer, "salary", 5, nil))
		c.RequireBalance(US, Payer, 5, 0)
	}
}
