package ledger_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

// addedRegion is the index of a region that joins a Cluster.
const addedRegion = RegionCount

func computeFingerprint(l *ledger.Ledger) uint64 {
	_, hash := l.ComputeFingerprint(0)
	return hash
}

// restartWithAddedRegion restarts the shard of Alice in us with a configuration that has addedRegion.
func restartWithAddedRegion(c *ArchivingCluster) {
	target := c.GetShard(US)
	target.Options.InitialRegionCount, target.Options.RegionCount = RegionCount, RegionCount+1
	c.RestartReplica(US, target.GetShard())
}

func TestLargerConfigurationChangesNoReplicatedState(t *testing.T) {
	var fingerprints []uint64
	for _, isRestarted := range []bool{false, true} {
		c := NewArchivingCluster(t)
		if AddDeposits(c, 50); isRestarted {
			restartWithAddedRegion(c)
		}
		c.GrantRights(US, Alice, 10)
		c.Replicate()
		c.ArchiveHistory(US)
		fingerprints = append(fingerprints, computeFingerprint(c.GetShard(US).Ledger))
	}
	require.Equal(t, fingerprints[0], fingerprints[1])
}

func TestStoredDataSurvivesAddedRegion(t *testing.T) {
	c := NewArchivingCluster(t)
	original := c.RequireResult(NewDeposit("original", 1))
	AddDeposits(c, 100)
	c.ArchiveHistory(US)
	restartWithAddedRegion(c)
	target, key := c.GetShard(US), c.GetKey(US, Alice)
	c.ApplyEntry(target, target.AppendMissingLayout(nil, new(config.NewLifecycles(target.History.CountOrigins()))))
	require.Empty(t, target.AppendMissingLayout(nil, new(config.NewLifecycles(target.History.CountOrigins()))))

	// The added region deposits 7, and gets a grant of 5.
	var records stream.Backlog
	next := *target.History.GetCut()
	next.Number, next.Vector[addedRegion] = next.Number+1, c.Now
	deposit := postings.Posting{Kind: postings.KindDeposit, Timestamp: c.Now, Account: key, Amount: 7, PaymentName: postings.NewName([]byte("added"))}
	records.Append(deposit.AppendTo(nil))
	records.Append(postings.AppendMarker(nil, &next, addedRegion, RegionCount))
	entry := ledger.AppendSizedCut(ledger.AppendReplicate(c.StartEntry(), addedRegion, records.Batch), &next, RegionCount+1)
	c.ApplyEntry(target, ledger.AppendGrant(entry, key, []int64{addedRegion: 5}, 0))
	for range 2 {
		AddDeposits(c, 100)
		c.ArchiveHistory(US)
	}

	expectedFingerprint := computeFingerprint(target.Ledger)
	for _, recoverReplica := range []func(region, shard int){c.RestartReplica, c.ReplaceReplica} {
		recoverReplica(US, target.GetShard())
		c.ClearCache(US)
		c.FinishBackgroundWork(US)
		require.Equal(t, expectedFingerprint, computeFingerprint(c.GetShard(US).Ledger))
		require.Equal(t, money.NewSum(12), c.GetAccount(US, Alice).Shares[addedRegion])
		var found postings.Record
		for name, expected := range map[string]postings.SortKey{"original": {Timestamp: original.Timestamp}, "added": {Timestamp: deposit.Timestamp, Origin: addedRegion}} {
			require.NoError(t, c.RepeatAfterMisses(func() error {
				_, err := c.GetShard(US).Index.FindPayment([]byte(Alice), expected.Origin, []byte(name), &found)
				return err
			}))
			require.Equal(t, expected.Timestamp, found.Timestamp, name)
		}
		page := c.ReadStatement(US, listing.StatementQuery{Account: key, PostingCount: c.GetShard(US).Accounts.GetPostingCount(key), End: math.MaxUint64, Limit: 1000})
		require.Len(t, page.Records, 303)
		require.Equal(t, money.NewSum(458), page.Closing)
	}
}

func TestLayoutMustFitConfiguration(t *testing.T) {
	c := NewArchivingCluster(t)
	smallerOptions := c.GetShard(US).Options
	restartWithAddedRegion(c)
	target := c.GetShard(US)
	entry := target.AppendMissingLayout(nil, new(config.NewLifecycles(target.History.CountOrigins())))
	require.ErrorIs(t, OpenReplica(t, smallerOptions, memfs.New(), nil, nil).Apply(entry), history.ErrRegionAdded)
	sizedCut := ledger.AppendSizedCut(nil, &cut.Cut{Number: 1}, RegionCount+1)
	require.ErrorIs(t, OpenReplica(t, target.Options, memfs.New(), nil, nil).Apply(sizedCut), codec.ErrMalformed)

	c.ApplyEntry(target, entry)
	c.ApplyEntry(target, ledger.AppendLayout(nil, smallerOptions.GetLayout()))
	require.Equal(t, RegionCount+1, target.History.CountRegions())
	_, err := ledger.Open(smallerOptions, target.EncodeState(), nil)
	require.ErrorIs(t, err, history.ErrRegionAdded)
	require.ErrorContains(t, target.RaiseLayout(&wire.Layout{ShardCount: 1, InitialShardCount: 1, RegionCount: 2, InitialRegionCount: 2}), "created with 1 shards")
}

func TestMarkerStatesItsRegions(t *testing.T) {
	marker := cut.Cut{Number: 1, Vector: cut.Vector{5}}
	decoded, err := postings.DecodeMarker(postings.AppendMarker(nil, &marker, 0, 2), 3)
	require.NoError(t, err)
	require.Equal(t, marker, decoded)
	marker.Vector[2] = 4
	_, err = postings.DecodeMarker(postings.AppendMarker(nil, &marker, 0, 2), 2)
	require.ErrorContains(t, err, "more than 2 regions")
}

func TestNetChangeCrossesConfigurations(t *testing.T) {
	resizeShard := func(s *Shard) {
		s.Options.InitialRegionCount, s.Options.RegionCount = ShardRegionCount, ShardRegionCount+2
		s.Restart()
	}
	decodeNetChange := func(encoded *netchange.NetChange) *netchange.NetChange {
		decoded := new(netchange.NetChange)
		require.NoError(t, decoded.Extend(encoded.Records))
		return decoded
	}
	// The origin and the last receiver have the initial configuration, and the relay a larger one.
	origin, relay, receiver := NewOrigin(t, 1), NewShard(t, 1), NewShard(t, 2)
	resizeShard(relay)
	origin.PostRandomly(300)
	source := origin.Shard
	for _, target := range []*Shard{relay, receiver} {
		netChange := decodeNetChange(source.BuildNetChange(0))
		require.Equal(t, 2*source.Options.RegionCount, netChange.ColumnCount)
		resumed, err := target.NetChanges.NewBuilderFrom(0, netChange, BufferLength)
		require.NoError(t, err)
		expectedSums, err := netChange.SumCells(2 * ShardRegionCount)
		require.NoError(t, err)
		sums, err := decodeNetChange(EncodeNetChange(t, resumed)).SumCells(2 * ShardRegionCount)
		require.NoError(t, err)
		require.NotEmpty(t, expectedSums)
		for cell, sum := range expectedSums {
			require.Equal(t, sum, sums[cell])
		}

		target.StageNetChange(netChange, 1000)
		timestamp := origin.PostRandomly(20)
		target.ReceiveRecords(origin.Shard)
		target.ApplyNextCut(timestamp, 0)
		target.RequireSameAccounts(origin)
		source = target
	}
}

func TestLogTableKeepsIndexesOfEarlierRegions(t *testing.T) {
	logs := history.LogTable{InitialRegionCount: 2, MaxRegionCount: 4}
	for index, name := range []string{
		"stream-0", "stream-1", "arrivals", "backfill-0", "nets-0", "backfill-1", "nets-1", "catalog", "subtotals",
		"stream-2", "backfill-2", "nets-2", "stream-3", "backfill-3", "nets-3",
	} {
		require.Equal(t, "shard-7."+name, logs.GetFileName(7, index))
		require.Equal(t, index, logs.GetIndex(logs.DescribeIndex(index)))
	}
}
