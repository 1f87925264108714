package rebuild_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// listRecordEnds returns the offsets from start on at which a copy of the stream of us on shard can end.
func listRecordEnds(c *Cluster, shard int, start uint64) []uint64 {
	ends := []uint64{start}
	for records := c.ReadStream(US, shard)[start:]; len(records) > 0; records = records[stream.GetRecordSize(records):] {
		ends = append(ends, ends[len(ends)-1]+uint64(stream.GetRecordSize(records)))
	}
	return ends
}

// forEachRecordEnd calls check once for each record that write posts on shard, after a restore from the copy that ends there.
func forEachRecordEnd(t *testing.T, shard, recordCount int, prepare func() *Cluster, write ledger.Write, check func(c *Cluster)) {
	for index := 1; index <= recordCount; index++ {
		c := prepare()
		start := c.GetStreamLengths()[shard]
		c.RequireConfirmed(US, write)
		ends, lengths := listRecordEnds(c, shard, start), StreamLengths{WholeStream, WholeStream}
		require.Len(t, ends, 1+recordCount)
		lengths[shard] = ends[index]
		expected := c.ReadStream(US, shard)
		c.RestoreRegion(lengths)
		require.Equal(t, expected, c.ReadStream(US, shard), "the stream after a copy of %d records", index)
		check(c)
	}
}

func newFrozenOpening(accountID string) ledger.Write {
	opening := NewOpening(accountID, 100)
	opening.OpensFrozen, opening.Detail = true, postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), []int64{100}, US)
	return opening
}

func requireFrozen(c *Cluster, accountID string) {
	c.Replicate()
	for region := range RegionCount {
		c.RequireOutcome(region, NewWrite(postings.KindWithdrawal, accountID, "w", 1, nil), pb.Reason_account_frozen)
	}
}

func TestCopyThatEndsInsideAFrozenOpeningKeepsTheFreeze(t *testing.T) {
	forEachRecordEnd(t, 0, 2, func() *Cluster { return NewCluster(t) }, newFrozenOpening(Payer), func(c *Cluster) { requireFrozen(c, Payer) })
}

func TestCopyThatEndsInsideTheCompletionOfAnOpeningKeepsItsFreezeAndRegions(t *testing.T) {
	loseOpening := func() *Cluster {
		c := NewCluster(t)
		c.RequireConfirmed(US, NewOpening(Payer, 100))
		c.RequireConfirmed(US, newFrozenOpening(FarPayee))
		c.RequireConfirmed(US, NewTransfer(Payer, "a", FarPayee, 30))
		c.RestoreRegion(StreamLengths{WholeStream, 0})
		return c
	}
	forEachRecordEnd(t, 1, 3, loseOpening, newFrozenOpening(FarPayee), func(c *Cluster) { requireFrozen(c, FarPayee) })
}

// The cut that brings the payee's opening has a component of eu that is later than the transfer.
func TestCreditToARemoteAccountPrecedesTheCutThatCoversIt(t *testing.T) {
	c, remotePayee := NewCluster(t), FindIDOnShard("eu.payee", 1)
	c.RequireConfirmed(US, NewOpening(Payer, 100))
	c.RequireConfirmed(EU, NewOpening(remotePayee, 0, 5))
	usTime := c.Now
	c.Now += 1_000_000
	next, lost := cut.Cut{Number: 1, Vector: c.ApplyCut(EU)}, c.Replicas[US][1]
	for shard, target := range c.Replicas[US] {
		c.ApplyEntry(target, ledger.AppendReplicate(nil, EU, stream.Batch{Records: c.ReadStream(EU, shard)}))
	}
	c.ApplyEntry(lost, ledger.AppendCut(nil, &next, RegionCount))
	c.Now = usTime
	c.RequireConfirmed(US, NewTransfer(Payer, "a", remotePayee, 30))
	c.ApplyEntry(c.Replicas[US][0], ledger.AppendCut(nil, &next, RegionCount))
	c.ApplyCut(US)
	c.RestoreRegion(StreamLengths{WholeStream, 0})
	c.DescribeAccounts()
	c.RequireBalance(EU, remotePayee, 35, 0)
}
