package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/version"
)

// These tests have one hold of payer for farPayee, named "hold".

func newAdjustment(name string, amount int64, timeout time.Duration) Write {
	return newWrite(postings.KindAdjustment, payer, name, amount, postings.AppendAdjustmentDetail(nil, "hold", timeout))
}

func newExcessCapture(name string, amount int64, options postings.HoldOptions) Write {
	return newWrite(postings.KindCapture, payer, name, amount, postings.AppendCaptureDetail(nil, "hold", options|postings.AllowExcess, nil))
}

// newSplitCapture pays amount to payeeID, and a fee of 3 to feePayeeID.
func newSplitCapture(name, payeeID, feePayeeID string, amount int64, options postings.HoldOptions) Write {
	payees := []*pb.Payee{{To: payeeID, Amount: amount}, {To: feePayeeID, Amount: 3}}
	return newWrite(postings.KindCapture, payer, name, amount+3, postings.AppendCaptureDetail(nil, "hold", options, payees))
}

func newEarlyVoid(name string) Write {
	return newWrite(postings.KindVoid, payer, name, 0, postings.AppendVoidDetail(nil, "hold", postings.AllowMissing))
}

func newHeldCluster(t *testing.T) *testCluster {
	c := newOpenedCluster(t)
	c.requireConfirmed(us, newHold(payer, "hold", farPayee, 100))
	return c
}

func (c *testCluster) requireHold(region int, expected string) {
	c.t.Helper()
	var hold Hold
	found, err := c.getReplica(region, payer).Index.FindHold([]byte(payer), us, []byte("hold"), &hold)
	require.NoError(c.t, err)
	require.True(c.t, found)
	last := hold.Last.GetProgress()
	require.Equal(c.t, expected, fmt.Sprintf("%v: amount %d, captured %d, excess %d, remaining %d",
		hold.GetState(), hold.GetAmount(), hold.GetCaptured(), last.Totals.Excess, last.Remaining))
}

func (c *testCluster) advanceAndExpire(duration time.Duration) {
	c.now += cut.Timestamp(duration)
	c.expireHolds(us, 10)
}

func TestAdjustmentSetsTheTotalIncludingCaptures(t *testing.T) {
	c := newHeldCluster(t)
	c.requireConfirmed(us, newCapture(payer, "first", "hold", 40, true), newAdjustment("raise", 300, 0))
	c.requireBalance(us, payer, 960, 260)
	c.requireOutcome(us, newAdjustment("too-low", 39, 0), pb.Reason_amount_below_captured)
	c.requireConfirmed(us, newAdjustment("lower", 50, 0), newAdjustment("raise", 300, 0))
	require.Equal(t, Conflict, c.applyWrites(us, newAdjustment("raise", 300, time.Hour))[0].Outcome)
	c.requireOutcome(us, newCapture(payer, "too-high", "hold", 11, true), pb.Reason_amount_exceeds_hold)
	c.describeAccounts()
	c.requireHold(eu, "open: amount 50, captured 40, excess 0, remaining 10")

	c.requireConfirmed(us, newAdjustment("close", 40, time.Hour))
	c.requireOutcome(us, newAdjustment("reopen", 41, 0), pb.Reason_hold_closed)
	c.requireBalance(us, payer, 960, 0)
	require.Zero(t, c.getReplica(us, payer).Holds.CountOpenHolds())
}

func TestOnlyTheDrawnPartIsADebit(t *testing.T) {
	for _, newDraw := range []func(name string, amount int64) Write{
		func(name string, amount int64) Write { return newAdjustment(name, amount, 0) },
		func(name string, amount int64) Write { return newExcessCapture(name, amount, postings.KeepOpen) },
	} {
		c := newHeldCluster(t)
		unfunded := newDraw("unfunded", 1001)
		result := c.applyWrites(us, unfunded)[0]
		require.Equal(t, ShareTooSmall, result.Outcome)
		require.EqualValues(t, 100, result.PaidAmount)
		unfunded.Refusal = pb.Reason_insufficient_funds
		c.requireOutcome(us, unfunded, pb.Reason_insufficient_funds)
		var refusal postings.Record
		_, err := c.getReplica(us, payer).Index.FindPayment([]byte(payer), us, []byte("unfunded"), &refusal)
		require.NoError(t, err)
		require.Equal(t, new(int64(1000)), refusal.GetAmountLimit())

		c.requireConfirmed(us, newWrite(postings.KindFreeze, payer, "freeze", 0, nil))
		c.requireOutcome(us, newDraw("frozen", 101), pb.Reason_account_frozen)
		c.requireBalance(us, payer, 1000, 100)
		c.requireConfirmed(us, newDraw("covered", 100))
	}
}

func TestAdjustmentMovesTheDeadline(t *testing.T) {
	for _, timeout := range []time.Duration{testHoldTimeout / 4, 4 * testHoldTimeout} {
		c := newHeldCluster(t)
		result := c.requireOutcome(us, newAdjustment("extend", 100, timeout), pb.Reason_none)
		require.Equal(t, result.Timestamp+cut.Timestamp(timeout), result.HoldDeadline)
		require.Zero(t, c.requireOutcome(us, newAdjustment("raise", 120, 0), pb.Reason_none).HoldDeadline)
		c.restartReplica(us, 0)
		c.advanceAndExpire(timeout - time.Second)
		c.requireBalance(us, payer, 1000, 120)
		c.replaceReplica(us, 0)
		c.advanceAndExpire(2 * time.Second)
		c.requireBalance(us, payer, 1000, 0)
		require.Zero(t, c.getReplica(us, payer).Holds.CountOpenHolds())
		c.requireOutcome(us, newAdjustment("late", 100, time.Hour), pb.Reason_hold_expired)
	}
}

func TestExcessCaptureFollowsAnExpiryButNoVoidOrFinalCapture(t *testing.T) {
	c := newHeldCluster(t)
	c.requireConfirmed(us, newCapture(payer, "first", "hold", 30, true))
	c.now += cut.Timestamp(2 * testHoldTimeout)
	c.requireConfirmed(us, newExcessCapture("late", 900, postings.KeepOpen), newExcessCapture("last", 70, 0))
	c.requireOutcome(us, newExcessCapture("again", 1, 0), pb.Reason_hold_closed)
	require.Equal(t, []string{payer + ": balance 0, held 0", farPayee + ": balance 1100, held 0"}, c.describeAccounts(payer, farPayee))
	c.requireHold(eu, "captured: amount 100, captured 1000, excess 970, remaining 0")

	c = newHeldCluster(t)
	c.requireConfirmed(us, newVoid(payer, "void", "hold"))
	c.requireOutcome(us, newExcessCapture("voided", 1, 0), pb.Reason_hold_closed)
}

func TestSplitCaptureChecksItsPayees(t *testing.T) {
	c := newHeldCluster(t)
	euros := newWrite(postings.KindOpening, "us.euros", "", 0, postings.AppendOpeningDetail(nil, 1, nil))
	c.requireConfirmed(us, euros)
	c.requireOutcome(us, newSplitCapture("other", nearPayee, "us.euros", 50, 0), pb.Reason_payee_mismatch)
	c.requireOutcome(us, newSplitCapture("absent", farPayee, "us.absent", 50, 0), pb.Reason_account_not_found)
	c.requireOutcome(us, newSplitCapture("currency", farPayee, "us.euros", 50, 0), pb.Reason_currency_mismatch)
	c.requireOutcome(us, newSplitCapture("sum", farPayee, nearPayee, 98, 0), pb.Reason_amount_exceeds_hold)
	c.requireConfirmed(us, newSplitCapture("fee", farPayee, nearPayee, 50, 0))
	c.requireBalance(us, payer, 947, 0)
	c.requireBalance(us, farPayee, 150, 0)
	c.requireBalance(us, nearPayee, 3, 0)
}

func TestVoidOfAMissingHoldRefusesIt(t *testing.T) {
	c, hold := newOpenedCluster(t), newHold(payer, "hold", farPayee, 100)
	c.requireConfirmed(us, newEarlyVoid("void"), newEarlyVoid("second-void"))
	c.restartReplica(us, 0)
	first := c.requireOutcome(us, hold, pb.Reason_hold_closed)
	require.Equal(t, first, c.requireOutcome(us, hold, pb.Reason_hold_closed))
	require.Equal(t, Conflict, c.applyWrites(us, newHold(payer, "hold", farPayee, 101))[0].Outcome)
	c.requireOutcome(us, newExcessCapture("capture", 1, 0), pb.Reason_hold_not_found)
	require.Equal(t, []string{payer + ": balance 1000, held 0"}, c.describeAccounts(payer))
}

func TestCardOptionsNeedVersion4(t *testing.T) {
	for _, write := range []Write{
		newAdjustment("a", 1, 0), newExcessCapture("b", 1, 0), newSplitCapture("c", farPayee, nearPayee, 1, 0), newEarlyVoid("d"),
	} {
		require.Equal(t, version.V4, GetCommandVersion(AppendWrite(nil, &write)), write.PaymentName)
	}
}

func TestReplayedExtensionReopensAHoldThatExpiredWithoutIt(t *testing.T) {
	c := newHeldCluster(t)
	answered := c.loseWrites(newAdjustment("raise", 150, 0), newCapture(payer, "first", "hold", 120, true), newAdjustment("extend", 200, time.Hour))
	c.advanceAndExpire(2 * testHoldTimeout)
	c.requireReplay(pb.ReplayOutcome_applied, answered[0])
	c.requireHold(us, "expired: amount 150, captured 0, excess 0, remaining 0")
	c.requireReplay(pb.ReplayOutcome_applied, answered[1:]...)
	c.requireHold(us, "open: amount 200, captured 120, excess 0, remaining 80")
	c.advanceAndExpire(time.Hour)
	require.Equal(t, []string{payer + ": balance 880, held 0"}, c.describeAccounts(payer))
}

func TestReplayedAdjustmentKeepsTheTotalOfALaterOne(t *testing.T) {
	c := newHeldCluster(t)
	answered := c.loseWrites(newAdjustment("extend", 500, time.Hour), newAdjustment("lower", 70, 0))
	c.requireReplay(pb.ReplayOutcome_applied, answered[1], answered[0])
	c.advanceAndExpire(2 * testHoldTimeout)
	c.requireHold(us, "open: amount 70, captured 0, excess 0, remaining 70")
}

func TestReconciliationKeepsAnUnrecordedExtension(t *testing.T) {
	c := newOpenedCluster(t)
	hold := c.loseWrites(newHold(payer, "hold", farPayee, 100))[0]
	hold.Answer.HoldDeadline = hold.Answer.Timestamp + cut.Timestamp(testHoldTimeout)
	c.requireReplay(pb.ReplayOutcome_applied, hold)
	c.requireConfirmed(us, newAdjustment("extend", 100, time.Hour))
	c.advanceAndExpire(2 * testHoldTimeout)
	c.requireReplay(pb.ReplayOutcome_skipped, newReconciliation(hold, 100))
	c.requireBalance(us, payer, 1000, 100)
}

func TestReplayedVoidMayOvertakeItsHold(t *testing.T) {
	c := newOpenedCluster(t)
	answered := c.loseWrites(newHold(payer, "hold", farPayee, 100), newCapture(payer, "first", "hold", 30, true), newEarlyVoid("void"))
	c.requireReplay(pb.ReplayOutcome_applied, answered[2])
	c.requireReplay(pb.ReplayOutcome_recorded, answered[0])
	c.requireReplay(pb.ReplayOutcome_applied, answered[1])
	c.requireReplay(pb.ReplayOutcome_skipped, answered...)
	require.Equal(t, []string{payer + ": balance 970, held 0"}, c.describeAccounts(payer))
}

// The restore must leave no deadline of the hold behind, wherever the summary starts and ends.
func TestSummaryMayHideAnyPartOfAnAdjustedHold(t *testing.T) {
	writes := []Write{
		newHold(payer, "hold", farPayee, 100), newAdjustment("first", 150, time.Hour), newCapture(payer, "capture", "hold", 20, true),
		newAdjustment("second", 90, 2*time.Hour), newAdjustment("third", 120, 3*time.Hour),
	}
	for start := range writes {
		for end := start + 1; end <= len(writes); end++ {
			t.Run(fmt.Sprintf("%d to %d", start, end), func(t *testing.T) {
				c := newOpenedCluster(t)
				answered := c.executeWrites(writes[:start]...)
				c.replicate()
				answered = append(answered, c.executeWrites(writes[start:end]...)...)
				c.grantRights(us, payer, 1)
				c.applyCut(us)
				ends := c.getStreamLengths()
				answered = append(answered, c.executeWrites(writes[end:]...)...)
				c.restoreFromNets(c.sendAsNetsUntil(ends), 0)
				require.Zero(t, c.getReplica(us, payer).Holds.CountOpenHolds())
				c.requireBalance(us, payer, 980, 0)

				for _, write := range answered {
					require.Contains(t, []pb.ReplayOutcome{pb.ReplayOutcome_skipped, pb.ReplayOutcome_recorded}, c.replayWrite(write))
				}
				reconciliation := newReconciliation(answered[0], 100)
				answer := reconciliation.Answer
				answer.HoldAmount, answer.HoldTimeout, answer.HoldStart = 120, uint64(3*time.Hour), answered[4].Answer.Timestamp
				c.requireReplay(pb.ReplayOutcome_applied, reconciliation)
				c.advanceAndExpire(150 * time.Minute)
				c.requireHold(us, "open: amount 120, captured 20, excess 0, remaining 100")
			})
		}
	}
}

// A lookup probes the sequence numbers 1, 2 and 4. The restore's void takes 1, and a surviving capture has 4.
func TestReplayedCaptureDoesNotExposeAFollowUpBehindASummary(t *testing.T) {
	c := newHeldCluster(t)
	c.replicate()
	summarized := c.executeWrites(newAdjustment("first", 110, 0), newAdjustment("second", 120, 0), newAdjustment("third", 130, 0))
	c.grantRights(us, payer, 1)
	c.applyCut(us)
	ends := c.getStreamLengths()
	c.requireConfirmed(us, newCapture(payer, "surviving", "hold", 10, true))
	nets := c.sendAsNetsUntil(ends)
	lost := newCapture(payer, "lost", "hold", 20, true)
	lost.Answer = &Answer{Timestamp: c.now + 1}
	c.restoreFromNets(nets, 0)
	c.requireReplay(pb.ReplayOutcome_recorded, summarized...)
	c.requireReplay(pb.ReplayOutcome_applied, lost)
	c.requireOutcome(us, newCapture(payer, "next", "hold", 1, false), pb.Reason_hold_closed)
	c.requireBalance(us, payer, 970, 0)
}
