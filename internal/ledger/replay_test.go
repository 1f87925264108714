package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/walltime"
)

// executeWrites returns writes with the answers that us gives them.
func (c *testCluster) executeWrites(writes ...Write) (answered []Write) {
	for _, write := range writes {
		result := c.applyWrites(us, write)[0]
		require.Equal(c.t, Decided, result.Outcome)
		write.Answer = &Answer{Refusal: result.Refusal, Timestamp: result.Timestamp}
		answered = append(answered, write)
	}
	return answered
}

func (c *testCluster) replayWrite(write Write) pb.ReplayOutcome {
	source := c.getReplica(us, string(write.AccountID))
	var hold Hold
	if found, _ := source.Index.FindHold(write.AccountID, us, write.GetRelatedName(), &hold); found && write.Kind == postings.KindCapture && !write.IsSplitCapture() {
		target := c.getReplica(us, hold.GetPayees()[0].To)
		key := c.getKey(us, hold.GetPayees()[0].To)
		write.Payees = []Payee{{Shard: target.options.Shard, Key: key, Currency: target.Accounts.GetCurrency(key)}}
	}
	result := c.applyWrites(us, write)[0]
	if result.Outcome == ShareTooSmall {
		write.Refusal = pb.Reason_insufficient_funds // The leader proposes this once no region can lend.
		result = c.applyWrites(us, write)[0]
	}
	if result.Outcome == Conflict {
		return pb.ReplayOutcome_conflict
	}
	return result.Replay
}

func (c *testCluster) requireReplay(expected pb.ReplayOutcome, writes ...Write) {
	c.t.Helper()
	for _, write := range writes {
		require.Equal(c.t, expected.String(), c.replayWrite(write).String(), "write %q", write.PaymentName)
	}
}

// loseWrites restores us without anything that it posts for writes, and returns them with their answers.
func (c *testCluster) loseWrites(writes ...Write) []Write {
	lengths := c.getStreamLengths()
	answered := c.executeWrites(writes...)
	c.restoreRegion(lengths)
	return answered
}

// summarizeWrites restores us with only summaries of writes, and returns them with their answers.
func (c *testCluster) summarizeWrites(writes ...Write) []Write {
	c.replicate()
	answered := c.executeWrites(writes...)
	c.grantRights(us, payer, 1)
	c.restoreFromNets(c.sendAsNets(), 0)
	return answered
}

func newOpenedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.requireConfirmed(us, listOpenings()...)
	return c
}

func TestReplayReproducesTheLostState(t *testing.T) {
	// The hold of a capture that takes the whole balance needs an advance, which only a replay gets.
	cases, hold := listRepeatedWrites(), newHold(payer, "hold", farPayee, 50)
	cases["whole balance"] = []Write{hold, newCapture(payer, "first", "hold", 20, true), newExcessCapture("rest", 980, 0)}
	cases["whole balance with a fee"] = []Write{hold, newSplitCapture("all", farPayee, nearPayee, 997, postings.AllowExcess)}
	for name, payments := range cases {
		writes := append(listOpenings(), payments...)
		for index := range 2 * len(writes) {
			survivingCount, losesBothShards := index/2, index%2 == 1
			t.Run(fmt.Sprintf("%s/%d/%v", name, survivingCount, losesBothShards), func(t *testing.T) {
				c := newTestCluster(t)
				answered := c.executeWrites(writes[:survivingCount]...)
				lengths := c.getStreamLengths()
				if !losesBothShards {
					lengths[1] = wholeStream
				}
				answered = append(answered, c.executeWrites(writes[survivingCount:]...)...)
				c.restoreRegion(lengths)
				c.restartReplica(us, 0)
				for _, write := range answered {
					require.Contains(t, []pb.ReplayOutcome{pb.ReplayOutcome_skipped, pb.ReplayOutcome_applied}, c.replayWrite(write))
				}
				c.requireReplay(pb.ReplayOutcome_skipped, answered...)
				c.requireConfirmed(us, writes...)

				reference := newTestCluster(t)
				reference.requireConfirmed(us, writes...)
				require.Equal(t, reference.describeAccounts(payer, nearPayee, farPayee), c.describeAccounts(payer, nearPayee, farPayee))
			})
		}
	}
}

func TestReplayOfSummarizedWritesHasNoEffect(t *testing.T) {
	c := newOpenedCluster(t)
	// The time in this ID is after the period, as when a region restarts while it is cut off.
	_, lateName := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(c.now)).Add(time.Minute), func() uint64 { return 1 }))
	writes := []Write{
		newTransfer(payer, "plain", farPayee, 100), newTransfer(payer, lateName, farPayee, 100),
		newHold(payer, "hold", farPayee, 50), newCapture(payer, "capture", "hold", 20, true), newVoid(payer, "void", "hold"),
	}
	answered := c.summarizeWrites(writes...)
	require.EqualValues(t, 3, c.getReplica(us, payer).Restores.CountUnreplayedPayments())
	c.requireReplay(pb.ReplayOutcome_recorded, answered...)
	for range 2 {
		c.restartReplica(us, 0)
		require.Zero(t, c.getReplica(us, payer).Restores.CountUnreplayedPayments())
		c.requireReplay(pb.ReplayOutcome_skipped, answered...)
		for index, write := range writes {
			require.Equal(t, answered[index].Answer.Timestamp, c.requireOutcome(us, write, pb.Reason_none).Timestamp)
		}
		c.describeAccounts()
		c.requireBalance(eu, payer, 780, 0)
		c.restoreRegion(streamLengths{wholeStream, wholeStream})
	}
	require.Equal(t, Conflict, c.applyWrites(us, newTransfer(payer, "plain", farPayee, 101))[0].Outcome)
}

func TestOldIDIsRejectedOnlyWhilePaymentsAreUnreplayed(t *testing.T) {
	c := newOpenedCluster(t)
	answered := c.summarizeWrites(newTransfer(payer, c.mintName(), farPayee, 100), newTransfer(payer, c.mintName(), farPayee, 100))
	c.now += cut.Timestamp(time.Minute)
	unsent := newWrite(postings.KindDeposit, payer, c.mintName(), 5, nil)
	lost := c.loseWrites(newWrite(postings.KindDeposit, payer, c.mintName(), 7, nil))
	c.now += cut.Timestamp(time.Second)

	require.Equal(t, Summarized, c.applyWrites(us, unsent)[0].Outcome)
	c.requireConfirmed(us, newWrite(postings.KindDeposit, payer, c.mintName(), 1, nil))
	c.requireReplay(pb.ReplayOutcome_applied, lost...)
	c.requireReplay(pb.ReplayOutcome_recorded, answered...)
	c.requireConfirmed(us, unsent)
	c.requireBalance(us, payer, 813, 0)
}

func TestLostDepositRightAfterASummaryIsApplied(t *testing.T) {
	c := newOpenedCluster(t)
	c.summarizeWrites(newTransfer(payer, "a", farPayee, 100), newTransfer(payer, "b", farPayee, 100))
	deposit := newWrite(postings.KindDeposit, payer, c.mintName(), 7, nil)
	deposit.Answer = &Answer{Timestamp: c.getReplica(us, payer).History.GetSummaryTimestamp(us) + 1}
	c.requireReplay(pb.ReplayOutcome_applied, deposit)
	c.requireBalance(us, payer, 807, 0)
}

func TestSummarizedRefundsCountTowardTheLimit(t *testing.T) {
	c := newOpenedCluster(t)
	c.requireConfirmed(us, newTransfer(farPayee, "sale", payer, 100))
	newSaleRefund := func(name string, amount int64) Write { return newRefund(payer, name, farPayee, "sale", 100, amount) }
	c.requireConfirmed(us, newSaleRefund("r1", 10), newSaleRefund("r2", 10))
	c.replicate()
	answered := c.executeWrites(newSaleRefund("summarized-refund-3", 30))
	nets := c.sendAsNets()
	c.requireConfirmed(us, newSaleRefund("r4", 20))
	c.restoreFromNets(nets, 0)
	c.requireReplay(pb.ReplayOutcome_recorded, answered...)
	c.restartReplica(us, 0)
	c.requireOutcome(us, newSaleRefund("r5", 31), pb.Reason_amount_exceeds_payment)
	c.requireConfirmed(us, newSaleRefund("r6", 30))

	c = newOpenedCluster(t)
	c.requireConfirmed(us, newTransfer(farPayee, "sale", payer, 100))
	c.requireReplay(pb.ReplayOutcome_recorded, c.summarizeWrites(newSaleRefund("r1", 100))...)
	c.requireOutcome(us, newSaleRefund("r2", 100), pb.Reason_amount_exceeds_payment)
}

func TestReplayedUnfreezeLiftsOnlyWhatItLifted(t *testing.T) {
	c := newOpenedCluster(t)
	c.requireConfirmed(us, newWrite(postings.KindFreeze, payer, "review", 0, nil))
	c.replicate()
	c.requireConfirmed(eu, newWrite(postings.KindFreeze, payer, "sanctions", 0, nil))
	lost := c.loseWrites(newWrite(postings.KindUnfreeze, payer, "unfreeze", 0, nil), newTransfer(payer, "a", farPayee, 30))
	c.replicate()

	lost[0].Answer.Bound = BoundUpper
	c.requireReplay(pb.ReplayOutcome_ambiguous, lost[0])
	lost[0].Answer.Bound, lost[0].Answer.LiftedFreezes = BoundExact, []postings.Freeze{{Origin: us, Name: "review"}}
	c.requireReplay(pb.ReplayOutcome_applied, lost...)
	freezes, err := c.getReplica(us, payer).Freezes.ListFreezes(c.getKey(us, payer))
	require.NoError(t, err)
	require.Len(t, freezes, 1)
	require.Equal(t, "sanctions", freezes[0].Name)
	c.requireBalance(us, payer, 970, 0)
}

func TestUnfundedReplayLeavesNoRecord(t *testing.T) {
	c := newOpenedCluster(t)
	lost := c.loseWrites(newWrite(postings.KindDeposit, payer, "deposit", 500, nil), newWrite(postings.KindWithdrawal, payer, "withdrawal", 1500, nil))
	c.requireReplay(pb.ReplayOutcome_unfunded, lost[1])
	c.requireReplay(pb.ReplayOutcome_applied, lost...)
	c.requireBalance(us, payer, 0, 0)
}

func TestReplayedRefusalStaysRefused(t *testing.T) {
	c := newOpenedCluster(t)
	withdrawal := newWrite(postings.KindWithdrawal, payer, "withdrawal", 1500, nil)
	withdrawal.Refusal = pb.Reason_insufficient_funds
	lost := c.loseWrites(withdrawal)
	c.requireConfirmed(us, newWrite(postings.KindDeposit, payer, "deposit", 500, nil))
	c.requireReplay(pb.ReplayOutcome_recorded, lost...)
	c.requireOutcome(us, withdrawal, pb.Reason_insufficient_funds)
	lost[0].Answer.Refusal = pb.Reason_none
	c.requireReplay(pb.ReplayOutcome_conflict, lost...)
}

func TestReplayedCaptureOutlivesItsHold(t *testing.T) {
	c := newOpenedCluster(t)
	c.requireConfirmed(us, newHold(payer, "hold", farPayee, 50))
	lost := c.loseWrites(newCapture(payer, "first", "hold", 10, true), newCapture(payer, "second", "hold", 20, true), newVoid(payer, "v", "hold"))
	c.now += cut.Timestamp(2 * testHoldTimeout)
	c.expireHolds(us, 10)
	c.requireReplay(pb.ReplayOutcome_applied, lost[0])
	// The credit of the second capture survives a further restore, and the capture itself does not.
	lengths := streamLengths{c.getStreamLengths()[0], wholeStream}
	c.requireReplay(pb.ReplayOutcome_applied, lost[1])
	c.restoreRegion(lengths)
	c.requireReplay(pb.ReplayOutcome_applied, lost[1])
	c.requireReplay(pb.ReplayOutcome_recorded, lost[2])
	c.requireReplay(pb.ReplayOutcome_skipped, lost...)
	c.describeAccounts()
	c.requireBalance(eu, payer, 970, 0)
	c.requireBalance(eu, farPayee, 130, 0)
	c.requireOutcome(us, newCapture(payer, "third", "hold", 1, true), pb.Reason_hold_closed)
}

func TestReplayThatASummaryMayIncludeIsAmbiguous(t *testing.T) {
	c := newOpenedCluster(t)
	lost := c.loseWrites(newTransfer(payer, "replayed", farPayee, 30), newTransfer(payer, "unreplayed", farPayee, 7))
	c.replicate()
	c.requireReplay(pb.ReplayOutcome_applied, lost[0])
	answered := c.executeWrites(newTransfer(payer, "summarized", farPayee, 100))
	c.restoreFromNets(c.sendAsNets(), 0)
	lost[0].Answer.Bound, answered[0].Answer.Bound, answered[0].Answer.Timestamp = BoundLower, BoundUpper, c.now+1
	c.requireReplay(pb.ReplayOutcome_ambiguous, lost[0], answered[0])
	c.requireBalance(us, payer, 870, 0)
}

func TestReplayedWriteThatASecondRestoreSummarizesIsAmbiguous(t *testing.T) {
	c := newOpenedCluster(t)
	lost := c.loseWrites(newTransfer(payer, "replayed", farPayee, 30))
	c.requireReplay(pb.ReplayOutcome_ambiguous, c.summarizeReplays(lost...)...)
	c.requireBalance(us, payer, 970, 0)

	// The rest of a partial write is not among the summary's payments.
	c = newOpenedCluster(t)
	lengths := streamLengths{c.getStreamLengths()[0], wholeStream}
	partial := c.executeWrites(newSplitTransfer(7, 11))
	c.restoreRegion(lengths)
	c.requireReplay(pb.ReplayOutcome_ambiguous, c.summarizeReplays(partial...)...)
	require.Equal(t, Summarized, c.applyWrites(us, newSplitTransfer(7, 11))[0].Outcome)
	c.requireBalance(us, payer, 982, 0)
}

// summarizeReplays applies the replays of writes, restores us with only summaries of those, and returns writes.
func (c *testCluster) summarizeReplays(writes ...Write) []Write {
	c.replicate()
	c.requireReplay(pb.ReplayOutcome_applied, writes...)
	c.restoreFromNets(c.sendAsNets(), 0)
	return writes
}

func TestReplayWithoutARestoreIsInvalid(t *testing.T) {
	deposit := newWrite(postings.KindDeposit, payer, "deposit", 5, nil)
	deposit.Answer = &Answer{Timestamp: 1}
	newOpenedCluster(t).requireReplay(pb.ReplayOutcome_invalid, deposit)
}

func TestConfirmedRepeatFixesTheBody(t *testing.T) {
	original := newTransfer(payer, "a", farPayee, 30)
	c := loseShardDuring(t, original)
	c.requireConfirmed(us, original)
	other := newWrite(postings.KindDebit, payer, "a", 530, postings.AppendPayeeList(nil, []*pb.Payee{{To: farPayee, Amount: 30}, {To: nearPayee, Amount: 500}}))
	require.Equal(t, Conflict, c.applyWrites(us, other)[0].Outcome)
	c.requireConfirmed(us, original)
}

func TestCompletedHoldIsPostponed(t *testing.T) {
	for _, name := range []string{"new", "hold"} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.now = cut.Timestamp(500_000 * time.Hour)
			c.requireConfirmed(us, listOpenings()...)
			lengths := streamLengths{c.getStreamLengths()[0], wholeStream}
			c.requireConfirmed(us, newHold(payer, "hold", farPayee, 50), newCapture(payer, "first", "hold", 30, true))
			c.restoreRegion(lengths)
			target := c.replicas[us][ids.GetShard(payer, testShardCount)]
			c.applyEntry(target, AppendTime(nil, walltime.Reading{Timestamp: c.now, Elapsed: time.Millisecond}))
			c.requireConfirmed(us, newHold(payer, name, farPayee, 50))
			c.now += cut.Timestamp(time.Hour) // The downtime, which the region learns at the heal.
			c.applyEntry(target, AppendTime(nil, walltime.Reading{Timestamp: c.now, Agreed: c.now}))
			result := c.applyWrites(us, newCapture(payer, "second", name, 1, true))[0]
			require.Equal(t, pb.Reason_none.String(), result.Refusal.String())
		})
	}
}

func TestReplayedRefusalExpiresItsHold(t *testing.T) {
	c := newOpenedCluster(t)
	lengths := c.getStreamLengths()
	hold := c.executeWrites(newHold(payer, "hold", farPayee, 50))[0]
	c.now += cut.Timestamp(2 * testHoldTimeout)
	refusal := c.executeWrites(newCapture(payer, "late", "hold", 50, false))[0]
	require.Equal(t, pb.Reason_hold_expired, refusal.Answer.Refusal)
	c.restoreRegion(lengths)
	c.requireReplay(pb.ReplayOutcome_unfunded, refusal)
	c.requireReplay(pb.ReplayOutcome_applied, hold)
	c.requireReplay(pb.ReplayOutcome_recorded, refusal)
	c.requireBalance(us, payer, 1000, 0)
	c.requireOutcome(us, newCapture(payer, "later", "hold", 50, false), pb.Reason_hold_expired)
}
