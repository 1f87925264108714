package backup

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// ledgerPeers implements Peers with the ledgers of a test cluster.
type ledgerPeers struct{ *ledgertest.Cluster }

func (p ledgerPeers) ReadChunk(region int, request *pb.ReadStreamRequest) ([]byte, error) {
	store, origin := &p.Replicas[region][request.Shard].History, int(request.Origin)
	data, isNetted, err := store.ReadNetChange(origin, request.Offset, request.GetNetChangePosition(), math.MaxInt32)
	switch {
	case request.NetChangePosition != nil:
		return data, err
	case isNetted:
		return nil, err
	default:
		return store.ReadStream(origin, request.Offset, math.MaxInt32)
	}
}

func (p ledgerPeers) FetchStream(archive *Archive, from StreamCopy) (StreamEnd, error) {
	end := StreamEnd{Offset: p.Replicas[from.Region][from.Shard].History.GetStreamEnd(from.Origin).Offset}
	return end, archive.Extend(from.Shard, from.Origin, func(offset uint64) ([]byte, error) { return p.ReadChunk(from.Region, from.NewRequest(offset)) })
}

func TestBackfillDuringARestoreChangesTheStreamBounds(t *testing.T) {
	c := ledgertest.NewOpenedCluster(t)
	c.Replicate()
	for range 20 {
		c.RequireConfirmed(ledgertest.US, ledgertest.NewWrite(postings.KindDeposit, ledgertest.Payer, c.MintName(), 5, nil))
	}
	start := c.SendAsNetChanges()[0].RangeStart
	cluster := configtest.NewCluster(ledgertest.ShardCount, 3, 3, "us", "eu")
	archive, err := Open(t.TempDir(), cluster, true)
	require.NoError(t, err)
	defer archive.Close()
	planner := &Planner{Regions: []int{ledgertest.US}, Builder: &LocalBuilder{
		Gatherer: Gatherer{Archive: archive, Peers: ledgerPeers{c}, PeerRegions: []int{ledgertest.EU}}, Cluster: cluster,
	}}
	gatherBounds := func() []stream.Cursor {
		_, err := planner.GatherStreams()
		require.NoError(t, err)
		return planner.ListStreamBounds()
	}
	bounds := gatherBounds()
	size := planner.Gathered.GetSize()
	require.Equal(t, bounds, gatherBounds())

	records := c.ReadStream(ledgertest.US, 0)[start.Offset:]
	c.ApplyEntry(c.Replicas[ledgertest.EU][0], ledger.AppendBackfill(nil, ledgertest.US, stream.Batch{Start: start, Records: records[:stream.GetRecordSize(records)]}))
	require.NotEqual(t, bounds, gatherBounds())
	require.Equal(t, size, planner.Gathered.GetSize())
}

func TestEarlierBackupFillsAGapUnlessARestoreHasReplacedIt(t *testing.T) {
	c := ledgertest.NewOpenedCluster(t)
	c.Replicate()
	for range 20 {
		c.RequireConfirmed(ledgertest.US, ledgertest.NewWrite(postings.KindDeposit, ledgertest.Payer, c.MintName(), 5, nil))
	}
	c.SendAsNetChanges()
	cluster := configtest.NewCluster(ledgertest.ShardCount, 3, 3, "us", "eu")
	cluster.ClusterVersion = version.V5
	openArchive := func() *Archive {
		archive, err := Open(t.TempDir(), cluster, true)
		require.NoError(t, err)
		t.Cleanup(func() { _ = archive.Close() })
		return archive
	}
	source := openArchive()
	source.RecordRestores(cluster)
	for shard := range source.Shards {
		require.NoError(t, source.Extend(shard, ledgertest.US, newSource(c.ReadStream(ledgertest.US, shard))))
	}
	gatherStreams := func(cluster *config.Cluster, sources ...*Archive) *Planner {
		planner := &Planner{Regions: []int{ledgertest.US}, PeerRegions: []int{ledgertest.EU}, Builder: &LocalBuilder{
			Gatherer: Gatherer{Archive: openArchive(), Peers: ledgerPeers{c}, PeerRegions: []int{ledgertest.EU}, Sources: sources}, Cluster: cluster,
		}}
		_, err := planner.GatherStreams()
		require.NoError(t, err)
		return planner
	}
	for _, firstSources := range [][]*Archive{{source}, nil} {
		fence, err := gatherStreams(cluster, firstSources...).NewFence(cluster, time.Now())
		require.NoError(t, err)
		require.Equal(t, firstSources == nil, gatherStreams(fence.NewRestoreSuccessor(config.RestoreOpen, ledgertest.US), source).hasReplacement)
	}
}

// A deposit with a short name is about as long as its summary.
func TestRebuiltShardHasTheDigestThatItsReplacementLacks(t *testing.T) {
	c := ledgertest.NewOpenedCluster(t)
	var deposits []ledger.Write
	for index := range 40 {
		accountID := ledgertest.FindIDOnShard(fmt.Sprint("us.", index, "-"), 0)
		c.RequireConfirmed(ledgertest.US, ledgertest.NewOpening(accountID, 0))
		deposits = append(deposits, ledgertest.NewWrite(postings.KindDeposit, accountID, fmt.Sprint(index), 1, nil))
	}
	c.Replicate()
	c.RequireConfirmed(ledgertest.US, deposits...)
	c.SendAsNetChangesUntil(c.GetStreamLengths())
	cluster := configtest.NewCluster(ledgertest.ShardCount, 3, 3, "us", "eu")
	archive, err := Open(t.TempDir(), cluster, true)
	require.NoError(t, err)
	defer archive.Close()
	builder := &LocalBuilder{
		Gatherer: Gatherer{Archive: archive, Peers: ledgerPeers{c}, PeerRegions: []int{ledgertest.EU}}, Cluster: cluster,
		OpenScratch: func() (storage.FS, error) { return memfs.New(), nil },
	}
	planner := &Planner{Regions: []int{ledgertest.US}, PeerRegions: []int{ledgertest.EU}, Builder: builder}
	_, err = planner.GatherStreams()
	require.NoError(t, err)
	require.NotNil(t, planner.shards[0].ReplacementStarts[0].DigestPosting)
	fence, err := planner.NewFence(cluster, time.Now())
	require.NoError(t, err)
	require.NoError(t, planner.replayRegion(planner.newRegionPlan(fence, ledgertest.US, time.Now()), rebuild.RoundCount))
	restores := &builder.replays[0].Ledger.Restores
	require.True(t, restores.MayHideName(&deposits[0].PaymentName, 0))
	require.False(t, restores.MayHideName(new(postings.NewName([]byte("new"))), 0))
}
