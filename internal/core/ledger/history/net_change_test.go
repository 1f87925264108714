package history_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/checkpoint"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// applyNetChangeOfUS makes the shard of alice in eu apply a net change of us, and returns both shards for the backfill.
func applyNetChangeOfUS(c *ArchivingCluster) (origin, receiver *Shard) {
	newShard := func(r *Replica) *Shard {
		return &Shard{Ledger: r.Ledger, T: c.T, Options: r.Options, Scheduler: r.Scheduler}
	}
	origin, receiver = newShard(c.GetShard(US)), newShard(c.GetShard(EU))
	c.ApplyCut(US)
	receiver.StageNetChange(origin.BuildNetChange(receiver.History.GetReceiveCursor(US).Offset), 1000)
	c.ApplyCut(US)
	c.ApplyEntry(c.GetShard(EU), ledger.AppendReplicate(nil, US,
		origin.ReadBatch(receiver.History.GetReceiveCursor(US), origin.History.GetStreamEnd(US), math.MaxInt32)))
	staged, _ := receiver.History.GetStagedNetChange(US)
	c.ApplyEntry(c.GetShard(EU), ledger.AppendCut(nil,
		&cut.Cut{Number: receiver.History.GetCut().Number + 1, Vector: cut.Vector{staged.Marker.Vector[US], c.Now}}, RegionCount))
	require.Positive(c.T, receiver.History.GetMissingHistory(US).Size)
	return origin, receiver
}

func TestReplicaWithoutAnImageReplaysArchivedNetChanges(t *testing.T) {
	c := NewArchivingCluster(t)
	c.Replicate()
	AddDeposits(c, 50)
	for index := range 100 { // A net change carries freezes verbatim.
		c.RequireResult(NewWrite(postings.KindFreeze, Alice, fmt.Sprintf("%064d", index), 0, nil))
	}
	origin, receiver := applyNetChangeOfUS(c)
	for range 5 * history.SubtotalInterval { // These postings precede the backfill in the chain.
		c.RequireConfirmed(EU, NewDeposit(fmt.Sprint(c.Now), 1))
	}
	receiver.ReceiveBackfillBatch(origin, math.MaxInt32)
	c.ArchiveHistory(EU)
	target := c.GetShard(EU)
	require.Positive(t, target.History.GetNetChangeLogStart(US))
	expected := c.GetAccount(EU, Alice)

	target.Files.DiscardImage()
	var files []byte
	target.Files.SyncFiles(func(synced []byte, _ func()) { files = synced })
	require.NoError(t, target.Scheduler.RunAll())
	var err error
	target.Ledger, err = ledger.OpenWithoutReplay(target.Options, target.EncodeState(), files, checkpoint.DamagedFiles{})
	require.NoError(t, err)
	c.FinishBackgroundWork(EU)
	require.Equal(t, expected, c.GetAccount(EU, Alice))

	// The period ends after the deposits of us and before those of eu.
	key, end := c.GetKey(EU, Alice), origin.History.GetLatest(US)+1
	page := c.ReadStatement(EU, listing.StatementQuery{Account: key, PostingCount: target.Accounts.GetPostingCount(key), Start: end, End: end,
		First: postings.SortKey{Timestamp: end}})
	require.Equal(t, money.NewSum(150+50), page.Closing)
}
