package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/walltime"
)

func TestReplayReproducesTheLostState(t *testing.T) {
	// The hold of a capture that takes the whole balance needs an advance, which only a replay gets.
	cases, hold := ListRepeatedWrites(), NewHold(Payer, "hold", FarPayee, 50)
	cases["whole balance"] = []ledger.Write{hold, NewCapture(Payer, "first", "hold", 20, true), NewExcessCapture("rest", 980, 0)}
	cases["whole balance with a fee"] = []ledger.Write{hold, NewSplitCapture("all", FarPayee, NearPayee, 997, postings.AllowExcess)}
	for name, payments := range cases {
		writes := append(ListOpenings(), payments...)
		for index := range 2 * len(writes) {
			survivingCount, losesBothShards := index/2, index%2 == 1
			t.Run(fmt.Sprintf("%s/%d/%v", name, survivingCount, losesBothShards), func(t *testing.T) {
				c := NewCluster(t)
				answered := c.ExecuteWrites(writes[:survivingCount]...)
				lengths := c.GetStreamLengths()
				if !losesBothShards {
					lengths[1] = WholeStream
				}
				answered = append(answered, c.ExecuteWrites(writes[survivingCount:]...)...)
				c.RestoreRegion(lengths)
				c.RestartReplica(US, 0)
				for _, write := range answered {
					require.Contains(t, []pb.ReplayOutcome{pb.ReplayOutcome_skipped, pb.ReplayOutcome_applied}, c.ReplayWrite(write))
				}
				c.RequireReplay(pb.ReplayOutcome_skipped, answered...)
				c.RequireConfirmed(US, writes...)

				reference := NewCluster(t)
				reference.RequireConfirmed(US, writes...)
				require.Equal(t, reference.DescribeAccounts(Payer, NearPayee, FarPayee), c.DescribeAccounts(Payer, NearPayee, FarPayee))
			})
		}
	}
}

func TestReplayOfSummarizedWritesHasNoEffect(t *testing.T) {
	c := NewOpenedCluster(t)
	// The time in this ID is after the period, as when a region restarts while it is cut off.
	_, lateName := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(c.Now)).Add(time.Minute), func() uint64 { return 1 }))
	writes := []ledger.Write{
		NewTransfer(Payer, "plain", FarPayee, 100), NewTransfer(Payer, lateName, FarPayee, 100),
		NewHold(Payer, "hold", FarPayee, 50), NewCapture(Payer, "capture", "hold", 20, true), NewVoid(Payer, "void", "hold"),
	}
	answered := c.SummarizeWrites(writes...)
	require.EqualValues(t, 3, c.GetReplica(US, Payer).Restores.CountUnreplayedPayments())
	c.RequireReplay(pb.ReplayOutcome_recorded, answered...)
	for range 2 {
		c.RestartReplica(US, 0)
		require.Zero(t, c.GetReplica(US, Payer).Restores.CountUnreplayedPayments())
		c.RequireReplay(pb.ReplayOutcome_skipped, answered...)
		for index, write := range writes {
			require.Equal(t, answered[index].Answer.Timestamp, c.RequireOutcome(US, write, pb.Reason_none).Timestamp)
		}
		c.DescribeAccounts()
		c.RequireBalance(EU, Payer, 780, 0)
		c.RestoreRegion(StreamLengths{WholeStream, WholeStream})
	}
	require.Equal(t, ledger.Conflict, c.ApplyWrites(US, NewTransfer(Payer, "plain", FarPayee, 101))[0].Outcome)
}

// A net change of version.V4 has no postings.NameDigest, which would prove the old ID new.
func TestOldIDIsRejectedOnlyWhilePaymentsAreUnreplayed(t *testing.T) {
	c := NewClusterAtVersion(t, version.V4)
	c.RequireConfirmed(US, ListOpenings()...)
	answered := c.SummarizeWrites(NewTransfer(Payer, c.MintName(), FarPayee, 100), NewTransfer(Payer, c.MintName(), FarPayee, 100))
	c.Now += cut.Timestamp(time.Minute)
	unsent := NewWrite(postings.KindDeposit, Payer, c.MintName(), 5, nil)
	lost := c.LoseWrites(NewWrite(postings.KindDeposit, Payer, c.MintName(), 7, nil))
	c.Now += cut.Timestamp(time.Second)

	require.Equal(t, ledger.Summarized, c.ApplyWrites(US, unsent)[0].Outcome)
	c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Payer, c.MintName(), 1, nil))
	c.RequireReplay(pb.ReplayOutcome_applied, lost...)
	c.RequireReplay(pb.ReplayOutcome_recorded, answered...)
	c.RequireConfirmed(US, unsent)
	c.RequireBalance(US, Payer, 813, 0)
}

func TestUnreplayedUUIDv7AndULIDDoNotPayTwice(t *testing.T) {
	c := NewOpenedCluster(t)
	c.Now = cut.Timestamp(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).UnixNano())
	for _, write := range c.SummarizeWrites(
		NewTransfer(Payer, "017f22e2-79b0-7cc3-98c4-dc0c0c07398f", FarPayee, 100), NewTransfer(Payer, "01ARZ3NDEKTSV4RRFFQ69G5FAV", FarPayee, 100),
	) {
		write.Answer = nil
		require.Equal(t, ledger.Summarized, c.ApplyWrites(US, write)[0].Outcome, write.PaymentName.String())
	}
	c.RequireConfirmed(US, NewTransfer(Payer, "00000000000000000000000042", FarPayee, 1))
	c.RequireBalance(US, Payer, 799, 0)
}

func TestLostDepositRightAfterASummaryIsApplied(t *testing.T) {
	c := NewOpenedCluster(t)
	c.SummarizeWrites(NewTransfer(Payer, "a", FarPayee, 100), NewTransfer(Payer, "b", FarPayee, 100))
	deposit := NewWrite(postings.KindDeposit, Payer, c.MintName(), 7, nil)
	deposit.Answer = &ledger.Answer{Timestamp: c.GetReplica(US, Payer).History.GetSummaryTimestamp(US) + 1}
	c.RequireReplay(pb.ReplayOutcome_applied, deposit)
	c.RequireBalance(US, Payer, 807, 0)
}

func TestSummarizedRefundsCountTowardTheLimit(t *testing.T) {
	c := NewOpenedCluster(t)
	c.RequireConfirmed(US, NewTransfer(FarPayee, "sale", Payer, 100))
	newSaleRefund := func(name string, amount int64) ledger.Write {
		return NewRefund(Payer, name, FarPayee, "sale", 100, amount)
	}
	c.RequireConfirmed(US, newSaleRefund("r1", 10), newSaleRefund("r2", 10))
	c.Replicate()
	answered := c.ExecuteWrites(newSaleRefund("summarized-refund-3", 30))
	netChanges := c.SendAsNetChanges()
	c.RequireConfirmed(US, newSaleRefund("r4", 20))
	c.RestoreFromNetChanges(netChanges, 0)
	c.RequireReplay(pb.ReplayOutcome_recorded, answered...)
	c.RestartReplica(US, 0)
	c.RequireOutcome(US, newSaleRefund("r5", 31), pb.Reason_amount_exceeds_payment)
	c.RequireConfirmed(US, newSaleRefund("r6", 30))

	c = NewOpenedCluster(t)
	c.RequireConfirmed(US, NewTransfer(FarPayee, "sale", Payer, 100))
	c.RequireReplay(pb.ReplayOutcome_recorded, c.SummarizeWrites(newSaleRefund("r1", 100))...)
	c.RequireOutcome(US, newSaleRefund("r2", 100), pb.Reason_amount_exceeds_payment)
}

func TestReplayedUnfreezeLiftsOnlyWhatItLifted(t *testing.T) {
	c := NewOpenedCluster(t)
	c.RequireConfirmed(US, NewWrite(postings.KindFreeze, Payer, "review", 0, nil))
	c.Replicate()
	c.RequireConfirmed(EU, NewWrite(postings.KindFreeze, Payer, "sanctions", 0, nil))
	lost := c.LoseWrites(NewWrite(postings.KindUnfreeze, Payer, "unfreeze", 0, nil), NewTransfer(Payer, "a", FarPayee, 30))
	c.Replicate()

	lost[0].Answer.Bound = ledger.BoundUpper
	c.RequireReplay(pb.ReplayOutcome_ambiguous, lost[0])
	lost[0].Answer.Bound, lost[0].Answer.LiftedFreezes = ledger.BoundExact, []postings.Freeze{{Origin: US, Name: "review"}}
	c.RequireReplay(pb.ReplayOutcome_applied, lost...)
	freezes, err := c.GetReplica(US, Payer).Freezes.ListFreezes(c.GetKey(US, Payer))
	require.NoError(t, err)
	require.Len(t, freezes, 1)
	require.Equal(t, "sanctions", freezes[0].Name)
	c.RequireBalance(US, Payer, 970, 0)
}

func TestReplayedUnfreezeListsAFreezeThatAnotherRegionHasLifted(t *testing.T) {
	c := NewOpenedCluster(t)
	c.RequireConfirmed(US, NewWrite(postings.KindFreeze, Payer, "review", 0, nil))
	c.Replicate()
	c.RequireConfirmed(EU, NewWrite(postings.KindUnfreeze, Payer, "concurrent", 0, nil))
	lost := c.LoseWrites(NewWrite(postings.KindUnfreeze, Payer, "unfreeze", 0, nil))[0]
	c.Replicate()
	lost.Answer.LiftedFreezes = []postings.Freeze{{Origin: US, Name: "review"}}
	c.RequireReplay(pb.ReplayOutcome_applied, lost)
	var record postings.Record
	_, err := c.GetReplica(US, Payer).Index.FindPayment([]byte(Payer), US, []byte("unfreeze"), &record)
	require.NoError(t, err)
	require.Len(t, record.GetLiftedFreezes(), 1)
	require.False(t, c.GetAccount(US, Payer).Frozen)
}

func TestUnfundedReplayLeavesNoRecord(t *testing.T) {
	c := NewOpenedCluster(t)
	lost := c.LoseWrites(NewWrite(postings.KindDeposit, Payer, "deposit", 500, nil), NewWrite(postings.KindWithdrawal, Payer, "withdrawal", 1500, nil))
	c.RequireReplay(pb.ReplayOutcome_unfunded, lost[1])
	c.RequireReplay(pb.ReplayOutcome_applied, lost...)
	c.RequireBalance(US, Payer, 0, 0)
}

func TestReplayedRefusalStaysRefused(t *testing.T) {
	c := NewOpenedCluster(t)
	withdrawal := NewWrite(postings.KindWithdrawal, Payer, "withdrawal", 1500, nil)
	withdrawal.Refusal = pb.Reason_insufficient_funds
	lost := c.LoseWrites(withdrawal)
	c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Payer, "deposit", 500, nil))
	c.RequireReplay(pb.ReplayOutcome_recorded, lost...)
	c.RequireOutcome(US, withdrawal, pb.Reason_insufficient_funds)
	lost[0].Answer.Refusal = pb.Reason_none
	c.RequireReplay(pb.ReplayOutcome_conflict, lost...)
}

func TestReplayedCaptureOutlivesItsHold(t *testing.T) {
	c := NewOpenedCluster(t)
	c.RequireConfirmed(US, NewHold(Payer, "hold", FarPayee, 50))
	lost := c.LoseWrites(NewCapture(Payer, "first", "hold", 10, true), NewCapture(Payer, "second", "hold", 20, true), NewVoid(Payer, "v", "hold"))
	c.Now += cut.Timestamp(2 * HoldTimeout)
	c.ExpireHolds(US, 10)
	c.RequireReplay(pb.ReplayOutcome_applied, lost[0])
	// The credit of the second capture survives a further restore, and the capture itself does not.
	lengths := StreamLengths{c.GetStreamLengths()[0], WholeStream}
	c.RequireReplay(pb.ReplayOutcome_applied, lost[1])
	c.RestoreRegion(lengths)
	c.RequireReplay(pb.ReplayOutcome_applied, lost[1])
	c.RequireReplay(pb.ReplayOutcome_applied, lost[2])
	c.RequireReplay(pb.ReplayOutcome_skipped, lost...)
	c.DescribeAccounts()
	c.RequireBalance(EU, Payer, 970, 0)
	c.RequireBalance(EU, FarPayee, 130, 0)
	c.RequireOutcome(US, NewCapture(Payer, "third", "hold", 1, true), pb.Reason_hold_closed)
}

func TestReplayThatASummaryMayIncludeIsAmbiguous(t *testing.T) {
	c := NewOpenedCluster(t)
	lost := c.LoseWrites(NewTransfer(Payer, "replayed", FarPayee, 30), NewTransfer(Payer, "unreplayed", FarPayee, 7))
	c.Replicate()
	c.RequireReplay(pb.ReplayOutcome_applied, lost[0])
	answered := c.ExecuteWrites(NewTransfer(Payer, "summarized", FarPayee, 100))
	c.RestoreFromNetChanges(c.SendAsNetChanges(), 0)
	lost[0].Answer.Bound, answered[0].Answer.Bound, answered[0].Answer.Timestamp = ledger.BoundLower, ledger.BoundUpper, c.Now+1
	c.RequireReplay(pb.ReplayOutcome_ambiguous, lost[0], answered[0])
	c.RequireBalance(US, Payer, 870, 0)
}

func TestReplayedWriteThatASecondRestoreSummarizesIsAmbiguous(t *testing.T) {
	c := NewOpenedCluster(t)
	lost := c.LoseWrites(NewTransfer(Payer, "replayed", FarPayee, 30))
	c.RequireReplay(pb.ReplayOutcome_ambiguous, c.SummarizeReplays(lost...)...)
	c.RequireBalance(US, Payer, 970, 0)

	// The rest of a partial write is not among the summary's payments.
	c = NewOpenedCluster(t)
	lengths := StreamLengths{c.GetStreamLengths()[0], WholeStream}
	partial := c.ExecuteWrites(NewSplitTransfer(7, 11))
	c.RestoreRegion(lengths)
	c.RequireReplay(pb.ReplayOutcome_ambiguous, c.SummarizeReplays(partial...)...)
	require.Equal(t, ledger.Summarized, c.ApplyWrites(US, NewSplitTransfer(7, 11))[0].Outcome)
	c.RequireBalance(US, Payer, 982, 0)
}

func TestReplayWithoutARestoreIsInvalid(t *testing.T) {
	deposit := NewWrite(postings.KindDeposit, Payer, "deposit", 5, nil)
	deposit.Answer = &ledger.Answer{Timestamp: 1}
	NewOpenedCluster(t).RequireReplay(pb.ReplayOutcome_invalid, deposit)
}

func TestConfirmedRepeatFixesTheBody(t *testing.T) {
	original := NewTransfer(Payer, "a", FarPayee, 30)
	c := LoseShardDuring(t, original)
	c.RequireConfirmed(US, original)
	other := NewWrite(postings.KindDebit, Payer, "a", 530,
		postings.AppendPayeeList(nil, []*pb.Payee{{To: FarPayee, Amount: 30}, {To: NearPayee, Amount: 500}}))
	require.Equal(t, ledger.Conflict, c.ApplyWrites(US, other)[0].Outcome)
	c.RequireConfirmed(US, original)
}

func TestRetryOfAFinalCaptureEndsAHoldThatHasExpiredMeanwhile(t *testing.T) {
	c, capture := newHeldCluster(t), NewCapture(Payer, "final", "hold", 60, false)
	lengths := StreamLengths{c.GetStreamLengths()[0], WholeStream}
	c.RequireConfirmed(US, capture)
	c.RestoreRegion(lengths)
	advanceAndExpire(c, 2*HoldTimeout)
	c.RequireConfirmed(US, capture)
	c.RequireOutcome(US, NewExcessCapture("late", 700, 0), pb.Reason_hold_closed)
}

func TestCompletedHoldIsPostponed(t *testing.T) {
	for _, name := range []string{"new", "hold"} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Now = cut.Timestamp(500_000 * time.Hour)
			c.RequireConfirmed(US, ListOpenings()...)
			lengths := StreamLengths{c.GetStreamLengths()[0], WholeStream}
			c.RequireConfirmed(US, NewHold(Payer, "hold", FarPayee, 50), NewCapture(Payer, "first", "hold", 30, true))
			c.RestoreRegion(lengths)
			target := c.Replicas[US][ids.GetShard(Payer, ShardCount)]
			c.ApplyEntry(target, ledger.AppendTime(nil, walltime.Reading{Timestamp: c.Now, Elapsed: time.Millisecond}))
			c.RequireConfirmed(US, NewHold(Payer, name, FarPayee, 50))
			c.Now += cut.Timestamp(time.Hour) // The downtime, which the region learns at the heal.
			c.ApplyEntry(target, ledger.AppendTime(nil, walltime.Reading{Timestamp: c.Now, Agreed: c.Now}))
			result := c.ApplyWrites(US, NewCapture(Payer, "second", name, 1, true))[0]
			require.Equal(t, pb.Reason_none.String(), result.Refusal.String())
		})
	}
}

func TestReplayedRefusalExpiresItsHold(t *testing.T) {
	c := NewOpenedCluster(t)
	lengths := c.GetStreamLengths()
	hold := c.ExecuteWrites(NewHold(Payer, "hold", FarPayee, 50))[0]
	c.Now += cut.Timestamp(2 * HoldTimeout)
	refusal := c.ExecuteWrites(NewCapture(Payer, "late", "hold", 50, false))[0]
	require.Equal(t, pb.Reason_hold_expired, refusal.Answer.Refusal)
	c.RestoreRegion(lengths)
	c.RequireReplay(pb.ReplayOutcome_unfunded, refusal)
	c.RequireReplay(pb.ReplayOutcome_applied, hold)
	c.RequireReplay(pb.ReplayOutcome_recorded, refusal)
	c.RequireBalance(US, Payer, 1000, 0)
	c.RequireOutcome(US, NewCapture(Payer, "later", "hold", 50, false), pb.Reason_hold_expired)
}

func TestReplayedRefusalOfAnUnfreezeLiftsNoFreeze(t *testing.T) {
	c := NewOpenedCluster(t)
	unfreeze := NewWrite(postings.KindUnfreeze, Payer, "unfreeze", 0, postings.AppendUnfreezeDetail(nil, US, "absent"))
	answered := c.SummarizeWrites(unfreeze, NewTransfer(Payer, "a-transfer-whose-record-has-room-for-the-digest", FarPayee, 1))
	require.Equal(t, pb.Reason_freeze_not_found, answered[0].Answer.Refusal)
	c.RequireReplay(pb.ReplayOutcome_recorded, answered...)
	var record postings.Record
	found, err := c.GetReplica(US, Payer).Index.FindPayment([]byte(Payer), US, []byte("unfreeze"), &record)
	require.NoError(t, err)
	require.True(t, found)
	require.Empty(t, record.GetLiftedFreezes())
}
