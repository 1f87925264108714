package ledger_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func newEarlyVoid(name string) ledger.Write {
	return NewWrite(postings.KindVoid, Payer, name, 0, postings.AppendVoidDetail(nil, "hold", postings.AllowMissing))
}

func newHeldCluster(t *testing.T) *Cluster {
	c := NewOpenedCluster(t)
	c.RequireConfirmed(US, NewHold(Payer, "hold", FarPayee, 100))
	return c
}

func requireHold(c *Cluster, region int, expected string) {
	c.T.Helper()
	var hold lookup.Hold
	found, err := c.GetReplica(region, Payer).Index.FindHold([]byte(Payer), US, []byte("hold"), &hold)
	require.NoError(c.T, err)
	require.True(c.T, found)
	last := hold.Last.GetProgress()
	require.Equal(c.T, expected, fmt.Sprintf("%v: amount %d, captured %d, excess %d, remaining %d",
		hold.GetState(), hold.GetAmount(), hold.GetCaptured(), last.Totals.Excess, last.Remaining))
}

func advanceAndExpire(c *Cluster, duration time.Duration) {
	c.Now += cut.Timestamp(duration)
	c.ExpireHolds(US, 10)
}

func TestAdjustmentSetsTheTotalIncludingCaptures(t *testing.T) {
	c := newHeldCluster(t)
	c.RequireConfirmed(US, NewCapture(Payer, "first", "hold", 40, true), NewAdjustment("raise", 300, 0))
	c.RequireBalance(US, Payer, 960, 260)
	c.RequireOutcome(US, NewAdjustment("too-low", 39, 0), pb.Reason_amount_below_captured)
	c.RequireConfirmed(US, NewAdjustment("lower", 50, 0), NewAdjustment("raise", 300, 0))
	require.Equal(t, ledger.Conflict, c.ApplyWrites(US, NewAdjustment("raise", 300, time.Hour))[0].Outcome)
	c.RequireOutcome(US, NewCapture(Payer, "too-high", "hold", 11, true), pb.Reason_amount_exceeds_hold)
	c.DescribeAccounts()
	requireHold(c, EU, "open: amount 50, captured 40, excess 0, remaining 10")

	c.RequireConfirmed(US, NewAdjustment("close", 40, time.Hour))
	c.RequireOutcome(US, NewAdjustment("reopen", 41, 0), pb.Reason_hold_closed)
	c.RequireBalance(US, Payer, 960, 0)
	require.Zero(t, c.GetReplica(US, Payer).Holds.CountOpenHolds())
}

func TestOnlyTheDrawnPartIsADebit(t *testing.T) {
	for _, newDraw := range []func(name string, amount int64) ledger.Write{
		func(name string, amount int64) ledger.Write { return NewAdjustment(name, amount, 0) },
		func(name string, amount int64) ledger.Write { return NewExcessCapture(name, amount, postings.KeepOpen) },
	} {
		c := newHeldCluster(t)
		unfunded := newDraw("unfunded", 1001)
		result := c.ApplyWrites(US, unfunded)[0]
		require.Equal(t, ledger.ShareTooSmall, result.Outcome)
		require.EqualValues(t, 100, result.PaidAmount)
		unfunded.Refusal = pb.Reason_insufficient_funds
		c.RequireOutcome(US, unfunded, pb.Reason_insufficient_funds)
		var refusal postings.Record
		_, err := c.GetReplica(US, Payer).Index.FindPayment([]byte(Payer), US, []byte("unfunded"), &refusal)
		require.NoError(t, err)
		require.Equal(t, new(int64(1000)), refusal.GetAmountLimit())

		c.RequireConfirmed(US, NewWrite(postings.KindFreeze, Payer, "freeze", 0, nil))
		c.RequireOutcome(US, newDraw("frozen", 101), pb.Reason_account_frozen)
		c.RequireBalance(US, Payer, 1000, 100)
		c.RequireConfirmed(US, newDraw("covered", 100))
	}
}

func TestAdjustmentMovesTheDeadline(t *testing.T) {
	for _, timeout := range []time.Duration{HoldTimeout / 4, 4 * HoldTimeout} {
		c := newHeldCluster(t)
		result := c.RequireOutcome(US, NewAdjustment("extend", 100, timeout), pb.Reason_none)
		require.Equal(t, result.Timestamp+cut.Timestamp(timeout), result.HoldDeadline)
		require.Zero(t, c.RequireOutcome(US, NewAdjustment("raise", 120, 0), pb.Reason_none).HoldDeadline)
		c.RestartReplica(US, 0)
		advanceAndExpire(c, timeout-time.Second)
		c.RequireBalance(US, Payer, 1000, 120)
		c.ReplaceReplica(US, 0)
		advanceAndExpire(c, 2*time.Second)
		c.RequireBalance(US, Payer, 1000, 0)
		require.Zero(t, c.GetReplica(US, Payer).Holds.CountOpenHolds())
		c.RequireOutcome(US, NewAdjustment("late", 100, time.Hour), pb.Reason_hold_expired)
	}
}

func TestExcessCaptureFollowsAnExpiryButNoVoidOrFinalCapture(t *testing.T) {
	c := newHeldCluster(t)
	c.RequireConfirmed(US, NewCapture(Payer, "first", "hold", 30, true))
	c.Now += cut.Timestamp(2 * HoldTimeout)
	c.RequireConfirmed(US, NewExcessCapture("late", 900, postings.KeepOpen), NewExcessCapture("last", 70, 0))
	c.RequireOutcome(US, NewExcessCapture("again", 1, 0), pb.Reason_hold_closed)
	require.Equal(t, []string{Payer + ": balance 0, held 0", FarPayee + ": balance 1100, held 0"}, c.DescribeAccounts(Payer, FarPayee))
	requireHold(c, EU, "captured: amount 100, captured 1000, excess 970, remaining 0")

	c = newHeldCluster(t)
	c.RequireConfirmed(US, NewVoid(Payer, "void", "hold"))
	c.RequireOutcome(US, NewExcessCapture("voided", 1, 0), pb.Reason_hold_closed)
}

func TestSplitCaptureChecksItsPayees(t *testing.T) {
	c := newHeldCluster(t)
	euros := NewWrite(postings.KindOpening, "us.euros", "", 0, postings.AppendOpeningDetail(nil, 1, nil))
	c.RequireConfirmed(US, euros)
	c.RequireOutcome(US, NewSplitCapture("other", NearPayee, "us.euros", 50, 0), pb.Reason_payee_mismatch)
	c.RequireOutcome(US, NewSplitCapture("absent", FarPayee, "us.absent", 50, 0), pb.Reason_account_not_found)
	c.RequireOutcome(US, NewSplitCapture("currency", FarPayee, "us.euros", 50, 0), pb.Reason_currency_mismatch)
	c.RequireOutcome(US, NewSplitCapture("sum", FarPayee, NearPayee, 98, 0), pb.Reason_amount_exceeds_hold)
	c.RequireConfirmed(US, NewSplitCapture("fee", FarPayee, NearPayee, 50, 0))
	c.RequireBalance(US, Payer, 947, 0)
	c.RequireBalance(US, FarPayee, 150, 0)
	c.RequireBalance(US, NearPayee, 3, 0)
}

func TestVoidOfAMissingHoldRefusesIt(t *testing.T) {
	c, hold := NewOpenedCluster(t), NewHold(Payer, "hold", FarPayee, 100)
	c.RequireConfirmed(US, newEarlyVoid("void"), newEarlyVoid("second-void"))
	c.RestartReplica(US, 0)
	first := c.RequireOutcome(US, hold, pb.Reason_hold_closed)
	require.Equal(t, first, c.RequireOutcome(US, hold, pb.Reason_hold_closed))
	require.Equal(t, ledger.Conflict, c.ApplyWrites(US, NewHold(Payer, "hold", FarPayee, 101))[0].Outcome)
	c.RequireOutcome(US, NewExcessCapture("capture", 1, 0), pb.Reason_hold_not_found)
	require.Equal(t, []string{Payer + ": balance 1000, held 0"}, c.DescribeAccounts(Payer))
}

func TestOnlyVoidWithAllowMissingEndsAnExpiredOrExhaustedHoldAtVersion4(t *testing.T) {
	for reason, captured := range map[pb.Reason]int64{pb.Reason_hold_expired: 30, pb.Reason_hold_closed: 100} {
		c := NewClusterAtVersion(t, version.V4)
		c.RequireConfirmed(US, ListOpenings()...)
		c.RequireConfirmed(US, NewHold(Payer, "hold", FarPayee, 100), NewCapture(Payer, "first", "hold", captured, true))
		c.Now += cut.Timestamp(2 * HoldTimeout)
		c.RequireOutcome(US, NewVoid(Payer, "plain", "hold"), reason)
		c.RequireConfirmed(US, newEarlyVoid("void"))
		c.RequireOutcome(US, newEarlyVoid("second-void"), pb.Reason_hold_closed)
		c.RequireOutcome(US, NewExcessCapture("late", 1, 0), pb.Reason_hold_closed)
		require.Equal(t, []string{fmt.Sprintf("%s: balance %d, held 0", Payer, 1000-captured)}, c.DescribeAccounts(Payer))
		requireHold(c, EU, fmt.Sprintf("voided: amount 100, captured %d, excess 0, remaining 0", captured))
	}
}

func TestPlainVoidEndsAnExpiredOrExhaustedHold(t *testing.T) {
	for _, captured := range []int64{30, 100} {
		c := newHeldCluster(t)
		c.RequireConfirmed(US, NewCapture(Payer, "first", "hold", captured, true))
		c.Now += cut.Timestamp(2 * HoldTimeout)
		c.RequireConfirmed(US, NewVoid(Payer, "void", "hold"))
		c.RequireOutcome(US, NewExcessCapture("late", 1, 0), pb.Reason_hold_closed)
		c.RequireOutcome(US, NewVoid(Payer, "second-void", "hold"), pb.Reason_hold_closed)
		c.RequireBalance(US, Payer, 1000-captured, 0)
	}
}

func TestReplayedCaptureCannotExceedTheLargestTotal(t *testing.T) {
	c := newHeldCluster(t)
	c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Payer, "deposit", math.MaxInt64, nil))
	lost := c.LoseWrites(NewExcessCapture("lost", 200, postings.KeepOpen))
	c.RequireConfirmed(US, NewExcessCapture("new", math.MaxInt64-1, postings.KeepOpen))
	c.RequireReplay(pb.ReplayOutcome_unfunded, lost...)
	c.RequireBalance(US, Payer, 1001, 0)
}

func TestCapturedTotalCannotExceedTheLargestAmount(t *testing.T) {
	c := newHeldCluster(t)
	c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Payer, "deposit", math.MaxInt64, nil), NewExcessCapture("first", math.MaxInt64-1, postings.KeepOpen))
	c.RequireOutcome(US, NewExcessCapture("above", 2, 0), pb.Reason_amount_exceeds_hold)
	c.RequireConfirmed(US, NewExcessCapture("last", 1, 0))
	requireHold(c, US, fmt.Sprintf("captured: amount 100, captured %d, excess %d, remaining 0", int64(math.MaxInt64), int64(math.MaxInt64-100)))
}

func TestReplayedVoidEndsAHoldThatExpiredWithoutIt(t *testing.T) {
	c := newHeldCluster(t)
	answered := c.LoseWrites(NewVoid(Payer, "void", "hold"))
	advanceAndExpire(c, 2*HoldTimeout)
	c.RequireReplay(pb.ReplayOutcome_applied, answered...)
	c.RequireOutcome(US, NewExcessCapture("late", 1, 0), pb.Reason_hold_closed)
	requireHold(c, US, "voided: amount 100, captured 0, excess 0, remaining 0")
}

func TestSummarizedWriteEndsAHoldThatHadExpiredBefore(t *testing.T) {
	for _, write := range []ledger.Write{newEarlyVoid("void"), NewExcessCapture("final", 20, 0)} {
		c := newHeldCluster(t)
		advanceAndExpire(c, 2*HoldTimeout)
		c.Replicate()
		answered := c.ExecuteWrites(NewWrite(postings.KindDeposit, Payer, "deposit", 5, nil), write)
		c.ApplyCut(US)
		c.RestoreFromNetChanges(c.SendAsNetChangesUntil(c.GetStreamLengths()), 0)
		c.RequireReplay(pb.ReplayOutcome_recorded, answered...)
		c.RequireOutcome(US, NewExcessCapture("late", 1, 0), pb.Reason_hold_closed)
		c.RequireBalance(US, Payer, 1005-write.Amount, 0)
	}
}

func TestReplayedExtensionReopensAHoldThatExpiredWithoutIt(t *testing.T) {
	c := newHeldCluster(t)
	answered := c.LoseWrites(NewAdjustment("raise", 150, 0), NewCapture(Payer, "first", "hold", 120, true), NewAdjustment("extend", 200, time.Hour))
	advanceAndExpire(c, 2*HoldTimeout)
	c.RequireReplay(pb.ReplayOutcome_applied, answered[0])
	requireHold(c, US, "expired: amount 150, captured 0, excess 0, remaining 0")
	c.RequireReplay(pb.ReplayOutcome_applied, answered[1:]...)
	requireHold(c, US, "open: amount 200, captured 120, excess 0, remaining 80")
	advanceAndExpire(c, time.Hour)
	require.Equal(t, []string{Payer + ": balance 880, held 0"}, c.DescribeAccounts(Payer))
}

func TestReplayedAdjustmentKeepsTheTotalOfALaterOne(t *testing.T) {
	c := newHeldCluster(t)
	answered := c.LoseWrites(NewAdjustment("extend", 500, time.Hour), NewAdjustment("lower", 70, 0))
	c.RequireReplay(pb.ReplayOutcome_applied, answered[1], answered[0])
	advanceAndExpire(c, 2*HoldTimeout)
	requireHold(c, US, "open: amount 70, captured 0, excess 0, remaining 70")
}

func TestReconciliationKeepsAnUnrecordedExtension(t *testing.T) {
	c := NewOpenedCluster(t)
	hold := c.LoseWrites(NewHold(Payer, "hold", FarPayee, 100))[0]
	hold.Answer.HoldDeadline = hold.Answer.Timestamp + cut.Timestamp(HoldTimeout)
	c.RequireReplay(pb.ReplayOutcome_applied, hold)
	c.RequireConfirmed(US, NewAdjustment("extend", 100, time.Hour))
	advanceAndExpire(c, 2*HoldTimeout)
	c.RequireReplay(pb.ReplayOutcome_skipped, newReconciliation(hold, 100))
	c.RequireBalance(US, Payer, 1000, 100)
}

func TestReplayedVoidMayOvertakeItsHold(t *testing.T) {
	c := NewOpenedCluster(t)
	answered := c.LoseWrites(NewHold(Payer, "hold", FarPayee, 100), NewCapture(Payer, "first", "hold", 30, true), newEarlyVoid("void"))
	c.RequireReplay(pb.ReplayOutcome_applied, answered[2])
	c.RequireReplay(pb.ReplayOutcome_recorded, answered[0])
	c.RequireReplay(pb.ReplayOutcome_applied, answered[1])
	c.RequireReplay(pb.ReplayOutcome_skipped, answered...)
	require.Equal(t, []string{Payer + ": balance 970, held 0"}, c.DescribeAccounts(Payer))
}

// The restore must leave no deadline of the hold behind, wherever the summary starts and ends.
func TestSummaryMayHideAnyPartOfAnAdjustedHold(t *testing.T) {
	writes := []ledger.Write{
		NewHold(Payer, "hold", FarPayee, 100), NewAdjustment("first", 150, time.Hour), NewCapture(Payer, "capture", "hold", 20, true),
		NewAdjustment("second", 90, 2*time.Hour), NewAdjustment("third", 120, 3*time.Hour),
	}
	for start := range writes {
		for end := start + 1; end <= len(writes); end++ {
			t.Run(fmt.Sprintf("%d to %d", start, end), func(t *testing.T) {
				c := NewOpenedCluster(t)
				answered := c.ExecuteWrites(writes[:start]...)
				c.Replicate()
				answered = append(answered, c.ExecuteWrites(writes[start:end]...)...)
				c.GrantRights(US, Payer, 1)
				c.ApplyCut(US)
				ends := c.GetStreamLengths()
				answered = append(answered, c.ExecuteWrites(writes[end:]...)...)
				c.RestoreFromNetChanges(c.SendAsNetChangesUntil(ends), 0)
				require.Zero(t, c.GetReplica(US, Payer).Holds.CountOpenHolds())
				c.RequireBalance(US, Payer, 980, 0)

				for _, write := range answered {
					require.Contains(t, []pb.ReplayOutcome{pb.ReplayOutcome_skipped, pb.ReplayOutcome_recorded}, c.ReplayWrite(write))
				}
				reconciliation := newReconciliation(answered[0], 100)
				answer := reconciliation.Answer
				answer.HoldAmount, answer.HoldTimeout, answer.HoldStart = 120, uint64(3*time.Hour), answered[4].Answer.Timestamp
				c.RequireReplay(pb.ReplayOutcome_applied, reconciliation)
				advanceAndExpire(c, 150*time.Minute)
				requireHold(c, US, "open: amount 120, captured 20, excess 0, remaining 100")
			})
		}
	}
}

// A lookup probes the sequence numbers 1, 2 and 4. The restore's void takes 1, and a surviving capture has 4.
func TestReplayedCaptureDoesNotExposeAFollowUpBehindASummary(t *testing.T) {
	c := newHeldCluster(t)
	c.Replicate()
	summarized := c.ExecuteWrites(NewAdjustment("first", 110, 0), NewAdjustment("second", 120, 0), NewAdjustment("third", 130, 0))
	c.GrantRights(US, Payer, 1)
	c.ApplyCut(US)
	ends := c.GetStreamLengths()
	c.RequireConfirmed(US, NewCapture(Payer, "surviving", "hold", 10, true))
	netChanges := c.SendAsNetChangesUntil(ends)
	lost := NewCapture(Payer, "lost", "hold", 20, true)
	lost.Answer = &ledger.Answer{Timestamp: c.Now + 1}
	c.RestoreFromNetChanges(netChanges, 0)
	c.RequireReplay(pb.ReplayOutcome_recorded, summarized...)
	c.RequireReplay(pb.ReplayOutcome_applied, lost)
	c.RequireOutcome(US, NewCapture(Payer, "next", "hold", 1, false), pb.Reason_hold_closed)
	c.RequireBalance(US, Payer, 970, 0)
}
