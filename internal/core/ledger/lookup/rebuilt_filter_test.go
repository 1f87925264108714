package lookup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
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
		require.Equal(c.T, ledger.Result{Outcome: ledger.Matched, MatchedRegion: EU}, c.RequireResult(newRepeat(name)))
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
