package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
)

// catchUpByNet makes the shard of alice in eu apply a net change of us, and returns both shards for the backfill.
func (c *archivingCluster) catchUpByNet() (origin, receiver *testShard) {
	origin, receiver = &testShard{c.getShard(us).Ledger, c.t, c.getShard(us).scheduler}, &testShard{c.getShard(eu).Ledger, c.t, c.getShard(eu).scheduler}
	c.applyCut(us)
	receiver.stageNet(origin.buildNet(receiver.History.GetReceiveCursor(us).Offset), 1000)
	c.applyCut(us)
	c.applyEntry(c.getShard(eu), AppendReplicate(nil, us, origin.readBatch(receiver.History.GetReceiveCursor(us), origin.History.GetStreamEnd(us), math.MaxInt32)))
	staged, _ := receiver.History.GetStagedNet(us)
	c.applyEntry(c.getShard(eu), AppendCut(nil, &cut.Cut{Number: receiver.History.cut.Number + 1, Vector: cut.Vector{staged.Marker.Vector[us], c.now}}, testRegionCount))
	require.Positive(c.t, receiver.History.GetMissingHistory(us).Size)
	return origin, receiver
}

func TestReplicaWithoutAnImageReplaysArchivedNetChanges(t *testing.T) {
	c := newArchivingCluster(t)
	c.replicate()
	c.addDeposits(50)
	for index := range 100 { // A net change carries freezes verbatim.
		c.requireResult(newWrite(postings.KindFreeze, alice, fmt.Sprintf("%064d", index), 0, nil))
	}
	origin, receiver := c.catchUpByNet()
	for range 5 * subtotalInterval { // These postings precede the backfill in the chain.
		c.requireConfirmed(eu, newDeposit(fmt.Sprint(c.now), 1))
	}
	receiver.receiveBackfillBatch(origin, math.MaxInt32)
	c.archiveHistory(eu)
	target := c.getShard(eu)
	require.Positive(t, target.History.origins[us].nets.file.GetStart())
	expected := c.getAccount(eu, alice)

	target.Files.DiscardImage()
	var files []byte
	target.Files.SyncFiles(func(synced []byte, _ func()) { files = synced })
	require.NoError(t, target.scheduler.RunAll())
	var err error
	target.Ledger, err = OpenWithoutReplay(target.options, target.EncodeState(), files, DamagedFiles{})
	require.NoError(t, err)
	c.finishBackgroundWork(eu)
	require.Equal(t, expected, c.getAccount(eu, alice))

	// The period ends after the deposits of us and before those of eu.
	key, end := c.getKey(eu, alice), origin.History.GetLatest(us)+1
	page := c.readStatement(eu, StatementQuery{Account: key, PostingCount: target.Accounts.GetPostingCount(key), Start: end, End: end, First: postings.SortKey{Timestamp: end}})
	require.Equal(t, money.NewSum(150+50), page.Closing)
}
