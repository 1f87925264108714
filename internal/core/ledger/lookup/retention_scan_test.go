package lookup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/archive/archivetest"
)

const earlyHoldCount = 300

// archiveEarlyHolds returns a cluster whose first segment in US has earlyHoldCount holds of 10. The first is raised to 20, of which 3 are captured.
func archiveEarlyHolds(t *testing.T) *ArchivingCluster {
	return archiveEarlyHoldsAtVersion(t, version.Latest)
}

func newUnarchivedCluster(t *testing.T, number version.Number) *ArchivingCluster {
	c := &ArchivingCluster{Cluster: NewClusterAtVersion(t, number), T: t}
	c.RequireConfirmed(US, NewOpening(Alice, 100, 50), NewOpening(Bob))
	c.Stores[US] = archivetest.NewStore()
	c.ClearCache(US)
	return c
}

func archiveEarlyHoldsAtVersion(t *testing.T, number version.Number) *ArchivingCluster {
	c := newUnarchivedCluster(t, number)
	c.RequireResult(NewDeposit("funds", 100_000))
	for index := range earlyHoldCount {
		c.RequireConfirmed(US, NewHold(Alice, fmt.Sprint("hold-", index), Bob, 10))
	}
	c.RequireConfirmed(US, NewCapture(Alice, "first", "hold-0", 1, true),
		NewWrite(postings.KindAdjustment, Alice, "raise", 20, postings.AppendAdjustmentDetail(nil, "hold-0", HoldTimeout)),
		NewCapture(Alice, "second", "hold-0", 2, true))
	AddDeposits(c, 100)
	c.ArchiveHistory(US)
	c.ClearCache(US)
	return c
}

// dropRetainedHolds leaves the replica as d572b19 would, which deleted the holds from before the first seal without retaining them.
func dropRetainedHolds(c *ArchivingCluster) {
	c.GetShard(US).Index.RetainedHolds = lookup.RetainedHolds{}
}

func expireHolds(t *testing.T, c *ArchivingCluster) {
	c.Now += uint64(HoldTimeout)
	target := c.GetShard(US)
	entry, _, err := target.AppendDueExpiries(c.StartEntry(), c.Now, 512, target.History.GetArchiveProgress().Horizon)
	require.NoError(t, archive.IgnoreMiss(err))
	c.ApplyEntry(target, entry)
}

func runRetentionScan(t *testing.T, c *ArchivingCluster) {
	for target := c.GetShard(US); target.Index.HasRetentionStep(); {
		require.NoError(t, c.RepeatAfterMisses(func() error {
			_, err := target.Index.RunRetentionStep(target.Holds.OpenHolds)
			return err
		}))
	}
}

func TestHoldsFromBeforeTheFirstSealAreRetained(t *testing.T) {
	c := archiveEarlyHolds(t)
	target := c.GetShard(US)
	dropRetainedHolds(c)
	runRetentionScan(t, c)
	c.ClearCache(US)
	c.Stores[US].IsDown = true
	require.Equal(t, pb.Reason_amount_exceeds_hold, c.RequireResult(NewCapture(Alice, "too-much", "hold-0", 18, true)).Refusal)
	require.Equal(t, pb.Reason_none, c.RequireResult(NewCapture(Alice, "third", "hold-0", 16, true)).Refusal)
	expireHolds(t, c)
	require.Zero(t, c.GetAccount(US, Alice).Held)
	require.Zero(t, target.Index.CountRetainedEntries())
}

func TestHoldsAreInTheImageBeforeTheirSegmentIsDeleted(t *testing.T) {
	c := archiveEarlyHolds(t)
	c.Stores[US].IsDown = true
	c.RestartReplica(US, c.GetShard(US).GetShard())
	expireHolds(t, c)
	require.Zero(t, c.GetAccount(US, Alice).Held)
}

func TestDeletionDoesNotWaitForHoldsThatAreDeletedAlready(t *testing.T) {
	c := archiveEarlyHolds(t)
	dropRetainedHolds(c)
	target := c.GetShard(US)
	isPassOver, err := target.Index.RunRetentionStep(target.Holds.OpenHolds)
	require.NoError(t, err)
	require.True(t, isPassOver && target.Index.RetainedHolds.IsScanned())

	for target.Index.HasRetentionStep() {
		require.True(t, target.Index.RetainedHolds.IsImaged())
		require.NoError(t, c.RepeatAfterMisses(func() error {
			_, err := target.Index.RunRetentionStep(target.Holds.OpenHolds)
			return err
		}))
	}
	require.False(t, target.Index.RetainedHolds.IsImaged(), "the fetched holds need an image")
}

func TestDeletionDoesNotWaitForDeletedHoldsWithALocalExtension(t *testing.T) {
	c := archiveEarlyHolds(t)
	c.RequireResult(NewWrite(postings.KindAdjustment, Alice, "extend", 10, postings.AppendAdjustmentDetail(nil, "hold-1", HoldTimeout)))
	c.ClearCache(US)
	dropRetainedHolds(c)
	target := c.GetShard(US)
	isPassOver, err := target.Index.RunRetentionStep(target.Holds.OpenHolds)
	require.NoError(t, err)
	require.True(t, isPassOver && target.Index.RetainedHolds.IsScanned())

	runRetentionScan(t, c)
	c.ClearCache(US)
	c.Stores[US].IsDown = true
	expireHolds(t, c)
	require.Zero(t, c.GetAccount(US, Alice).Held)
}

func TestEarlyHoldWithManyFollowUpsIsRetained(t *testing.T) {
	const captureCount = 1100
	c := &ArchivingCluster{Cluster: NewFundedCluster(t), T: t}
	c.Stores[US] = archivetest.NewStore()
	c.ClearCache(US)
	c.RequireConfirmed(US, NewDeposit("funds", 100_000), NewHold(Alice, "hold", Bob, 5000))
	addCaptures := func(prefix string, count int) {
		for index := range count {
			require.Zero(t, c.RequireResult(NewCapture(Alice, fmt.Sprint(prefix, index), "hold", 1, true)).Refusal)
		}
	}
	addCaptures("first-", 37)
	c.RequireConfirmed(US, NewWrite(postings.KindAdjustment, Alice, "extend", 5000, postings.AppendAdjustmentDetail(nil, "hold", HoldTimeout)))
	addCaptures("second-", captureCount)
	c.ArchiveHistory(US)
	c.ClearCache(US)
	c.Stores[US].IsDown = true
	require.Equal(t, pb.Reason_amount_exceeds_hold, c.RequireResult(NewCapture(Alice, "too-much", "hold", 5000-37-captureCount+1, true)).Refusal)
	expireHolds(t, c)
	require.Zero(t, c.GetAccount(US, Alice).Held)
}

func TestHoldsThatAreNotRetainedExpireWhileTheStoreIsDown(t *testing.T) {
	c := archiveEarlyHolds(t)
	dropRetainedHolds(c)
	c.Stores[US].IsDown = true
	expireHolds(t, c)
	require.Zero(t, c.GetShard(US).Holds.CountOpenHolds())
}

func TestRestatedHoldExpiresWhileTheStoreIsDown(t *testing.T) {
	for name, test := range map[string]struct{ isBeforeFirstSeal, isAdjusted bool }{
		"after the first seal": {false, false}, "after the first seal, adjusted": {false, true},
		"before the first seal": {true, false}, "before the first seal, adjusted": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := &ArchivingCluster{Cluster: NewFundedCluster(t), T: t}
			hold := c.ExecuteWrites(NewHold(Alice, "hold", Bob, 40))[0]
			c.Replicate()
			c.ExecuteWrites(NewDeposit("summarized", 1))
			c.RestoreFromNetChanges(c.SendAsNetChanges(), 0)
			target := c.GetShard(US)
			require.Zero(t, target.Holds.CountOpenHolds())
			c.Stores[US] = archivetest.NewStore()
			if c.ClearCache(US); !test.isBeforeFirstSeal {
				c.ArchiveHistory(US)
			}
			answer := hold.Answer
			answer.ReconcilesHold, answer.Settlement, answer.HoldRemaining = true, new(ledger.Settlement), hold.Amount
			answer.HoldAmount, answer.HoldTimeout, answer.HoldStart = hold.Amount, hold.GetHoldTimeout(), answer.Timestamp
			require.Equal(t, pb.ReplayOutcome_applied, c.RequireResult(hold).Replay)
			if test.isAdjusted {
				adjustment := NewWrite(postings.KindAdjustment, Alice, "extend", 40, postings.AppendAdjustmentDetail(nil, "hold", HoldTimeout))
				require.Zero(t, c.RequireResult(adjustment).Refusal)
			}
			require.Zero(t, c.RequireResult(NewCapture(Alice, "first", "hold", 3, true)).Refusal)
			AddDeposits(c, 100)
			if c.ArchiveHistory(US); test.isBeforeFirstSeal {
				runRetentionScan(t, c)
			}
			require.Equal(t, pb.Reason_amount_exceeds_hold, c.RequireResult(NewCapture(Alice, "excess", "hold", 38, true)).Refusal)
			require.Zero(t, c.RequireResult(NewCapture(Alice, "second", "hold", 5, true)).Refusal)
			AddDeposits(c, 100)
			c.ArchiveHistory(US)
			require.Equal(t, 1, target.Holds.CountOpenHolds())

			c.ClearCache(US)
			c.Stores[US].IsDown = true
			expireHolds(t, c)
			require.Zero(t, c.GetAccount(US, Alice).Held)
			require.Zero(t, target.Index.CountRetainedEntries())
		})
	}
}

// A reconciliation without a Settlement, as below cluster version 5, posts no restatement.
func TestHoldReopenedWithoutARestatementExpiresWhileTheStoreIsDown(t *testing.T) {
	c := &ArchivingCluster{Cluster: NewFundedCluster(t), T: t}
	hold := c.ExecuteWrites(NewHold(Alice, "hold", Bob, 40))[0]
	c.Replicate()
	summarized := c.ExecuteWrites(NewDeposit("summarized", 1))[0]
	c.RestoreFromNetChanges(c.SendAsNetChanges(), 0)
	c.ReplayWrite(summarized)
	c.Stores[US] = archivetest.NewStore()
	c.ClearCache(US)
	answer := hold.Answer
	answer.ReconcilesHold, answer.HoldRemaining = true, hold.Amount
	answer.HoldAmount, answer.HoldTimeout, answer.HoldStart = hold.Amount, hold.GetHoldTimeout(), answer.Timestamp
	require.Equal(t, pb.ReplayOutcome_applied, c.RequireResult(hold).Replay)
	AddDeposits(c, 100)
	c.ArchiveHistory(US)
	require.Equal(t, 1, c.GetShard(US).Holds.CountOpenHolds())
	c.ClearCache(US)
	c.Stores[US].IsDown = true
	expireHolds(t, c)
	require.Zero(t, c.GetShard(US).Holds.CountOpenHolds())
}
