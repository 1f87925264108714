package ledger

import (
	"testing"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

func newReconciliation(hold Write, remaining int64) Write {
	hold.Answer = new(*hold.Answer)
	hold.Answer.ReconcilesHold, hold.Answer.HoldRemaining = true, remaining
	hold.Answer.HoldAmount, hold.Answer.HoldTimeout, hold.Answer.HoldStart = hold.Amount, hold.GetHoldTimeout(), hold.Answer.Timestamp
	return hold
}

func TestReplayedHoldKeepsItsDeadline(t *testing.T) {
	for _, isOverdue := range []bool{false, true} {
		c := newOpenedCluster(t)
		hold := c.loseWrites(newHold(payer, "hold", farPayee, 50))[0]
		hold.Answer.HoldDeadline = hold.Answer.Timestamp + cut.Timestamp(testHoldTimeout)
		if c.now += cut.Timestamp(testHoldTimeout / 2); isOverdue {
			c.now += cut.Timestamp(testHoldTimeout)
		}
		c.requireReplay(pb.ReplayOutcome_applied, hold)
		if isOverdue {
			c.requireReplay(pb.ReplayOutcome_applied, newReconciliation(hold, 50))
		} else {
			c.requireReplay(pb.ReplayOutcome_skipped, newReconciliation(hold, 50))
			c.requireBalance(us, payer, 1000, 50)
			c.now += cut.Timestamp(testHoldTimeout * 3 / 4)
		}
		c.requireOutcome(us, newCapture(payer, "late", "hold", 50, false), pb.Reason_hold_expired)
	}
}

func TestSummarizedHoldIsReservedAgain(t *testing.T) {
	for _, survivingCount := range []int{0, 2} {
		c := newOpenedCluster(t)
		writes := []Write{
			newHold(payer, "hold", farPayee, 50), newCapture(payer, "first-capture", "hold", 5, true), newCapture(payer, "second-capture", "hold", 15, true),
		}
		answered := c.executeWrites(writes[:survivingCount]...)
		answered = append(answered, c.summarizeWrites(writes[survivingCount:]...)...)
		c.replayWrite(answered[0])
		reconciliation := newReconciliation(answered[0], 30)
		c.requireReplay(pb.ReplayOutcome_ambiguous, reconciliation)
		c.requireReplay(pb.ReplayOutcome_recorded, answered[max(1, survivingCount):]...)
		c.requireReplay(pb.ReplayOutcome_applied, reconciliation)
		c.restartReplica(us, 0)
		c.requireReplay(pb.ReplayOutcome_skipped, append(answered, reconciliation)...)
		c.describeAccounts()
		c.requireBalance(eu, payer, 980, 30)
		c.requireOutcome(us, newCapture(payer, "excess", "hold", 31, true), pb.Reason_amount_exceeds_hold)
		c.requireConfirmed(us, writes[0], newCapture(payer, "last", "hold", 10, false))
		c.requireReplay(pb.ReplayOutcome_skipped, reconciliation)
		c.requireBalance(us, payer, 970, 0)
	}
}

// The last transfer survives through its credit, and the restore takes the whole balance for it.
func loseWritesBeforeTransfer(t *testing.T, wait cut.Timestamp, writes ...Write) (*testCluster, []Write) {
	c := newOpenedCluster(t)
	lengths := streamLengths{c.getStreamLengths()[0], wholeStream}
	answered := c.executeWrites(writes...)
	c.now += wait
	c.expireHolds(us, 10)
	answered = append(answered, c.executeWrites(newTransfer(payer, "last", farPayee, 1000))...)
	c.restoreRegion(lengths)
	c.restartReplica(us, 0)
	return c, answered
}

func TestReplayIsFundedAheadOfAReconstructedDebit(t *testing.T) {
	c, answered := loseWritesBeforeTransfer(t, 0, newHold(payer, "hold", farPayee, 1000), newVoid(payer, "void", "hold"))
	excess, later := newWrite(postings.KindWithdrawal, payer, "excess", 1001, nil), newWrite(postings.KindWithdrawal, payer, "later", 1, nil)
	excess.Answer, later.Answer = answered[0].Answer, &Answer{Timestamp: answered[2].Answer.Timestamp + 1}
	c.requireReplay(pb.ReplayOutcome_unfunded, excess, later)
	c.requireReplay(pb.ReplayOutcome_applied, answered...)
	c.requireBalance(us, payer, 0, 0)
}

func TestUnpaidAdvanceProvesAnExpiry(t *testing.T) {
	c, answered := loseWritesBeforeTransfer(t, cut.Timestamp(2*testHoldTimeout), newHold(payer, "hold", farPayee, 1000))
	c.requireReplay(pb.ReplayOutcome_applied, append(answered, newReconciliation(answered[0], 0))...)
	c.requireBalance(us, payer, 0, 0)
	c.requireOutcome(us, newCapture(payer, "late", "hold", 1000, false), pb.Reason_hold_expired)
}

func TestSummarizedHoldStaysClosedIfItsExpirySurvives(t *testing.T) {
	c := newOpenedCluster(t)
	c.replicate()
	answered := c.executeWrites(newHold(payer, "hold", farPayee, 50), newCapture(payer, "summarized-capture", "hold", 5, true))
	nets := c.sendAsNets()
	c.now += cut.Timestamp(2 * testHoldTimeout)
	c.expireHolds(us, 10)
	c.restoreFromNets(nets, 0)
	c.requireReplay(pb.ReplayOutcome_recorded, answered...)
	c.restartReplica(us, 0)
	c.requireReplay(pb.ReplayOutcome_skipped, newReconciliation(answered[0], 45))
	c.requireBalance(us, payer, 995, 0)
}

// The leader's first proposal may precede a credit, and lack more than an advance can cover. Its next one is the refusal.
func TestReplayGetsAnAdvanceInsteadOfARefusal(t *testing.T) {
	for _, refusal := range []pb.Reason{pb.Reason_insufficient_funds, pb.Reason_rights_unavailable} {
		c, answered := loseWritesBeforeTransfer(t, 0, newHold(payer, "hold", farPayee, 1000), newVoid(payer, "void", "hold"))
		answered[0].Refusal = refusal
		c.requireReplay(pb.ReplayOutcome_applied, answered...)
		c.requireBalance(us, payer, 0, 0)
	}
}
