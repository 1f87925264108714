package lookup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

func newRepeat(name string) ledger.Write {
	write := NewDeposit(name, 1)
	write.MatchAnyRegion = true
	return write
}

// archiveWithoutForeignKeys confirms deposits in eu, which both regions then archive like cluster version 4.
func archiveWithoutForeignKeys(t *testing.T) *ArchivingCluster {
	c := NewArchivingCluster(t)
	for index := range 2100 { // More than one step reads.
		c.RequireConfirmed(EU, NewDeposit(fmt.Sprint("rrn-", index), 1))
	}
	c.Replicate()
	c.OmitsForeignPayments = true
	c.ArchiveHistory(US)
	c.ArchiveHistory(EU)
	return c
}

func requireMatchesOfEU(c *ArchivingCluster) {
	for _, name := range []string{"rrn-0", "rrn-2099"} {
		result := c.RequireResult(newRepeat(name))
		require.NotZero(c.T, result.Timestamp)
		require.Equal(c.T, ledger.Result{Outcome: ledger.Matched, MatchedRegion: EU, Timestamp: result.Timestamp}, result)
	}
	result := c.RequireResult(newRepeat("new"))
	require.True(c.T, result.IsConfirmed())
}

func TestRepeatOfAWriteThatTheFilterOmitsIsMatchedByItsOwner(t *testing.T) {
	c := archiveWithoutForeignKeys(t)
	c.GetShard(US).Index.SetPeerFinder(func(*wire.KeyQuery, func([]*wire.FoundPosting, error)) {})
	require.Error(t, c.GetShard(US).CollectEvidence(new(newRepeat("rrn-0")), 2), "a write must not be decided without the owner's answer")
	c.ConnectPeer()
	requireMatchesOfEU(c)
}

func TestRebuiltFilterHasTheOmittedWrites(t *testing.T) {
	c := archiveWithoutForeignKeys(t)
	c.ClearCache(US)
	for target := c.GetShard(US); target.Index.HasRebuildStep(); require.NoError(t, target.Scheduler.RunAll()) {
		require.NoError(t, c.RepeatAfterMisses(target.Index.RunRebuildStep))
	}
	c.RestartReplica(US, c.GetShard(US).GetShard())
	require.Equal(t, 2, c.GetShard(US).Index.CountRebuiltSegments())
	requireMatchesOfEU(c)
}

// Either half may rebuild a damaged segment that both share.
func TestSegmentHasTheSameBytesAfterASplit(t *testing.T) {
	c := NewArchivingCluster(t)
	target := c.GetShard(US)
	for index := range 20 {
		accountID := FindIDOnShard(fmt.Sprint("us.customer-", index, "-"), target.GetShard())
		c.RequireConfirmed(US, NewOpening(accountID, 1))
		c.RequireOutcome(US, NewWrite(postings.KindCapture, accountID, "refused", 1, postings.AppendCaptureDetail(nil, "absent", 0, nil)), pb.Reason_hold_not_found)
	}
	c.ApplyEntry(target, ledger.AppendSeal(c.StartEntry(), 1))
	buildSegment := func() (content []byte) {
		builder := target.Index.NewSegmentBuilder(1)
		for builder.Objects.HasWideFilterKeys = true; !builder.IsFinished(); {
			_, data, err := builder.RunStep()
			require.NoError(t, err)
			content = append(content, data...)
		}
		return content
	}
	expected, accountCount := buildSegment(), target.Accounts.CountAccounts()
	target.Accounts.SetShard(ids.ShardMap{InitialCount: ShardCount, Count: 2 * ShardCount}, target.GetShard())
	for target.Accounts.NeedsCompaction() {
		target.Accounts.ContinueCompaction()
	}
	require.Less(t, target.Accounts.CountAccounts(), accountCount)
	require.Equal(t, expected, buildSegment())
}
