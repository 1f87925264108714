package lookup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/archive/archivetest"
)

const earlyHoldCount = 300

// archiveEarlyHolds returns a cluster whose first segment in US has earlyHoldCount holds of 10. The first is raised to 20, of which 3 are captured.
func archiveEarlyHolds(t *testing.T) *ArchivingCluster {
	c := &ArchivingCluster{Cluster: NewFundedCluster(t), T: t}
	c.Stores[US] = archivetest.NewStore()
	c.ClearCache(US)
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

func expireHolds(t *testing.T, c *ArchivingCluster) {
	c.Now += uint64(HoldTimeout)
	target := c.GetShard(US)
	entry, err := target.AppendDueExpiries(c.StartEntry(), c.Now, 512, target.History.GetArchiveProgress().Horizon)
	require.NoError(t, archive.IgnoreMiss(err))
	c.ApplyEntry(target, entry)
}

func TestHoldsFromBeforeTheFirstSealAreRetained(t *testing.T) {
	c := archiveEarlyHolds(t)
	target := c.GetShard(US)
	for target.Index.HasRetentionStep() {
		require.NoError(t, c.RepeatAfterMisses(func() error {
			_, err := target.Index.RunRetentionStep(target.Holds.OpenHolds)
			return err
		}))
	}
	c.ClearCache(US)
	c.Stores[US].IsDown = true
	require.Equal(t, pb.Reason_amount_exceeds_hold, c.RequireResult(NewCapture(Alice, "too-much", "hold-0", 18, true)).Refusal)
	require.Equal(t, pb.Reason_none, c.RequireResult(NewCapture(Alice, "third", "hold-0", 16, true)).Refusal)
	expireHolds(t, c)
	require.Zero(t, c.GetAccount(US, Alice).Held)
	require.Zero(t, target.Index.CountRetainedEntries())
}

func TestHoldsThatWaitForTheStoreDelayNoOtherExpiry(t *testing.T) {
	c := archiveEarlyHolds(t)
	c.Stores[US].IsDown = true
	c.RequireResult(NewHold(Alice, "late", Bob, 10))
	require.Equal(t, earlyHoldCount+1, c.GetShard(US).Holds.CountOpenHolds())
	expireHolds(t, c)
	require.Equal(t, earlyHoldCount, c.GetShard(US).Holds.CountOpenHolds())
}
