package ledger_test

import (
	"testing"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func newReconciliation(hold ledger.Write, remaining int64) ledger.Write {
	hold.Answer = new(*hold.Answer)
	hold.Answer.ReconcilesHold, hold.Answer.HoldRemaining = true, remaining
	hold.Answer.HoldAmount, hold.Answer.HoldTimeout, hold.Answer.HoldStart = hold.Amount, hold.GetHoldTimeout(), hold.Answer.Timestamp
	return hold
}

func TestReplayedHoldKeepsItsDeadline(t *testing.T) {
	for _, isOverdue := range []bool{false, true} {
		c := NewOpenedCluster(t)
		hold := c.LoseWrites(NewHold(Payer, "hold", FarPayee, 50))[0]
		hold.Answer.HoldDeadline = hold.Answer.Timestamp + cut.Timestamp(HoldTimeout)
		if c.Now += cut.Timestamp(HoldTimeout / 2); isOverdue {
			c.Now += cut.Timestamp(HoldTimeout)
		}
		c.RequireReplay(pb.ReplayOutcome_applied, hold)
		if isOverdue {
			c.RequireReplay(pb.ReplayOutcome_applied, newReconciliation(hold, 50))
		} else {
			c.RequireReplay(pb.ReplayOutcome_skipped, newReconciliation(hold, 50))
			c.RequireBalance(US, Payer, 1000, 50)
			c.Now += cut.Timestamp(HoldTimeout * 3 / 4)
		}
		c.RequireOutcome(US, NewCapture(Payer, "late", "hold", 50, false), pb.Reason_hold_expired)
	}
}

func TestHoldThatExpiresDuringItsReplayStaysExpired(t *testing.T) {
	c := NewOpenedCluster(t)
	lost := c.LoseWrites(NewHold(Payer, "hold", FarPayee, 50), NewCapture(Payer, "partial", "hold", 20, true))
	c.RequireReplay(pb.ReplayOutcome_applied, lost[0])
	c.Now += cut.Timestamp(2 * HoldTimeout)
	c.ExpireHolds(US, 10)
	c.RequireBalance(US, Payer, 1000, 0)
	c.RequireReplay(pb.ReplayOutcome_applied, lost[1])
	c.RequireBalance(US, Payer, 980, 0)
	c.RequireOutcome(US, NewCapture(Payer, "late", "hold", 10, false), pb.Reason_hold_expired)
}

func TestSummarizedHoldIsReservedAgain(t *testing.T) {
	for _, survivingCount := range []int{0, 2} {
		c := NewOpenedCluster(t)
		writes := []ledger.Write{
			NewHold(Payer, "hold", FarPayee, 50), NewCapture(Payer, "first-capture", "hold", 5, true), NewCapture(Payer, "second-capture", "hold", 15, true),
		}
		answered := c.ExecuteWrites(writes[:survivingCount]...)
		answered = append(answered, c.SummarizeWrites(writes[survivingCount:]...)...)
		c.ReplayWrite(answered[0])
		reconciliation := newReconciliation(answered[0], 30)
		c.RequireReplay(pb.ReplayOutcome_ambiguous, reconciliation)
		c.RequireReplay(pb.ReplayOutcome_recorded, answered[max(1, survivingCount):]...)
		c.RequireReplay(pb.ReplayOutcome_applied, reconciliation)
		c.RestartReplica(US, 0)
		c.RequireReplay(pb.ReplayOutcome_skipped, append(answered, reconciliation)...)
		c.DescribeAccounts()
		c.RequireBalance(EU, Payer, 980, 30)
		c.RequireOutcome(US, NewCapture(Payer, "excess", "hold", 31, true), pb.Reason_amount_exceeds_hold)
		c.RequireConfirmed(US, writes[0], NewCapture(Payer, "last", "hold", 10, false))
		c.RequireReplay(pb.ReplayOutcome_skipped, reconciliation)
		c.RequireBalance(US, Payer, 970, 0)
	}
}

// The last transfer survives through its credit, and the restore takes the whole balance for it.
func loseWritesBeforeTransfer(t *testing.T, wait cut.Timestamp, writes ...ledger.Write) (*Cluster, []ledger.Write) {
	c := NewOpenedCluster(t)
	lengths := StreamLengths{c.GetStreamLengths()[0], WholeStream}
	answered := c.ExecuteWrites(writes...)
	c.Now += wait
	c.ExpireHolds(US, 10)
	answered = append(answered, c.ExecuteWrites(NewTransfer(Payer, "last", FarPayee, 1000))...)
	c.RestoreRegion(lengths)
	c.RestartReplica(US, 0)
	return c, answered
}

func TestReplayIsFundedAheadOfAReconstructedDebit(t *testing.T) {
	c, answered := loseWritesBeforeTransfer(t, 0, NewHold(Payer, "hold", FarPayee, 1000), NewVoid(Payer, "void", "hold"))
	excess, later := NewWrite(postings.KindWithdrawal, Payer, "excess", 1001, nil), NewWrite(postings.KindWithdrawal, Payer, "later", 1, nil)
	excess.Answer, later.Answer = answered[0].Answer, &ledger.Answer{Timestamp: answered[2].Answer.Timestamp + 1}
	c.RequireReplay(pb.ReplayOutcome_unfunded, excess, later)
	c.RequireReplay(pb.ReplayOutcome_applied, answered...)
	c.RequireBalance(US, Payer, 0, 0)
}

func TestUnpaidAdvanceProvesAnExpiry(t *testing.T) {
	c, answered := loseWritesBeforeTransfer(t, cut.Timestamp(2*HoldTimeout), NewHold(Payer, "hold", FarPayee, 1000))
	c.RequireReplay(pb.ReplayOutcome_applied, append(answered, newReconciliation(answered[0], 0))...)
	c.RequireBalance(US, Payer, 0, 0)
	c.RequireOutcome(US, NewCapture(Payer, "late", "hold", 1000, false), pb.Reason_hold_expired)
}

func TestSummarizedHoldStaysClosedIfItsExpirySurvives(t *testing.T) {
	c := NewOpenedCluster(t)
	c.Replicate()
	answered := c.ExecuteWrites(NewHold(Payer, "hold", FarPayee, 50), NewCapture(Payer, "summarized-capture", "hold", 5, true))
	netChanges := c.SendAsNetChanges()
	c.Now += cut.Timestamp(2 * HoldTimeout)
	c.ExpireHolds(US, 10)
	c.RestoreFromNetChanges(netChanges, 0)
	c.RequireReplay(pb.ReplayOutcome_recorded, answered...)
	c.RestartReplica(US, 0)
	c.RequireReplay(pb.ReplayOutcome_skipped, newReconciliation(answered[0], 45))
	c.RequireBalance(US, Payer, 995, 0)
}

// The leader's first proposal may precede a credit, and lack more than an advance can cover. Its next one is the refusal.
func TestReplayGetsAnAdvanceInsteadOfARefusal(t *testing.T) {
	for _, refusal := range []pb.Reason{pb.Reason_insufficient_funds, pb.Reason_rights_unavailable} {
		c, answered := loseWritesBeforeTransfer(t, 0, NewHold(Payer, "hold", FarPayee, 1000), NewVoid(Payer, "void", "hold"))
		answered[0].Refusal = refusal
		c.RequireReplay(pb.ReplayOutcome_applied, answered...)
		c.RequireBalance(US, Payer, 0, 0)
	}
}
