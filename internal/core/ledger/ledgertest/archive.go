package ledgertest

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/archive/archivetest"
	"woodhaven.example/escrowdb/internal/wire"
)

// ArchivingCluster archives the shard of alice in each region, and stands in for its leader and its uploader.
type ArchivingCluster struct {
	*Cluster
	T      *testing.T
	Stores [RegionCount]*archivetest.Store
	// OmitsForeignPayments is that of the lookup.SegmentBuilder.
	OmitsForeignPayments bool
	// peerCalls have not been answered yet.
	peerCalls []func()
}

// NewArchivingCluster returns a funded cluster that has archived one segment in each region.
func NewArchivingCluster(t *testing.T) *ArchivingCluster {
	c := &ArchivingCluster{Cluster: NewFundedCluster(t), T: t}
	for region := range c.Stores {
		c.Stores[region] = archivetest.NewStore()
		c.ClearCache(region)
		c.ArchiveHistory(region)
	}
	return c
}

// GetShard returns the replica of Alice in region.
func (c *ArchivingCluster) GetShard(region int) *Replica { return c.GetReplica(region, Alice) }

// ClearCache gives the shard an empty archive cache, and resets the round count of its store.
func (c *ArchivingCluster) ClearCache(region int) {
	target := c.GetShard(region)
	target.Options.Archive = archive.NewCache(c.Stores[region], func(string, error) {})
	target.History.Archive.Cache, c.Stores[region].RoundCount = target.Options.Archive, 0
}

// RepeatAfterMisses returns the first result of read that is no miss, or the error of the store.
func (c *ArchivingCluster) RepeatAfterMisses(read func() error) error {
	for {
		err := read()
		miss, isWaiting := archive.FindMiss(err), true
		if miss == nil {
			return err
		}
		for miss.Await(func(fetchErr error) { err, isWaiting = fetchErr, false }); isWaiting; {
			calls := c.peerCalls
			c.peerCalls, c.Now = nil, c.Now+cut.Timestamp(time.Millisecond)
			for _, answerCall := range calls {
				answerCall()
			}
			for region, store := range c.Stores {
				if cache := c.GetShard(region).History.GetArchive(); store != nil && !store.RunRound() {
					cache.Tick(time.Duration(c.Now))
				}
			}
		}
		if err != nil {
			return err
		}
	}
}

// ConnectPeer lets the shard of us ask that of eu.
func (c *ArchivingCluster) ConnectPeer() {
	c.GetShard(US).Index.SetPeerFinder(func(query *wire.KeyQuery, done func([]*wire.FoundPosting, error)) {
		c.peerCalls = append(c.peerCalls, func() {
			var postings []*wire.FoundPosting
			require.True(c.T, c.GetShard(EU).Index.CanFindPostings(query))
			err := c.RepeatAfterMisses(func() (err error) {
				postings, err = c.GetShard(EU).Index.FindPostings(query)
				return err
			})
			done(postings, err)
		})
	})
}

// ArchiveSegment moves all of the shard's history to one more segment, and deletes it.
func (c *ArchivingCluster) ArchiveSegment(region int) {
	c.Now += cut.Timestamp(time.Second)
	target, number := c.GetShard(region), c.GetShard(region).History.GetArchiveProgress().SealedCount
	c.ApplyEntry(target, ledger.AppendSeal(c.StartEntry(), number))
	builder := target.Index.NewSegmentBuilder(1)
	builder.OmitsForeignPayments = c.OmitsForeignPayments
	upload := archive.NewSegmentUpload(c.Stores[region], archive.Location{Shard: target.GetShard(), Number: uint64(number), UploadID: 1})
	for !builder.IsFinished() {
		section, data, err := builder.RunStep()
		require.NoError(c.T, err)
		upload.Append(section, data)
	}
	for upload.Close(); !upload.IsVerified(); {
		require.True(c.T, c.Stores[region].RunRound())
	}
	c.ApplyEntry(target, ledger.AppendHorizon(ledger.AppendCatalog(nil, builder.Objects), number+1))
	c.FinishBackgroundWork(region)
	require.Equal(c.T, number+1, target.History.GetArchiveProgress().DeletedCount)
}

// ArchiveHistory is ArchiveSegment for a cluster that continues to call Replicate.
func (c *ArchivingCluster) ArchiveHistory(region int) {
	c.ArchiveSegment(region)
	target := c.GetShard(region)
	// Replicate cannot wait for the records that the other region lacks.
	require.NoError(c.T, c.RepeatAfterMisses(func() error {
		start := c.GetShard(1 - region).History.GetReceiveCursor(region).Offset
		_, err := stream.ReadRecords(new(target.History.GetSpan(region, start)), start, math.MaxInt32)
		return err
	}))
	c.Now += cut.Timestamp(time.Second)
}

// FinishBackgroundWork replays, fills the filter, retains the open holds, writes an image and deletes.
func (c *ArchivingCluster) FinishBackgroundWork(region int) {
	target := c.GetShard(region)
	needsScan := func() bool {
		return target.Files.IsCurrent() && target.Index.HasRetentionStep() && !target.Index.RetainedHolds.IsScanned()
	}
	for target.Files.HasBackgroundWork() || target.Index.HasFilterStep() || needsScan() {
		step := target.Files.RunBackgroundWork
		if target.Index.HasFilterStep() {
			step = target.Index.RunFilterStep
		} else if needsScan() {
			step = func() error {
				_, err := target.Index.RunRetentionStep(target.Holds.OpenHolds)
				return err
			}
		}
		require.NoError(c.T, c.RepeatAfterMisses(step))
		require.NoError(c.T, target.Scheduler.RunAll())
	}
	target.Files.DeleteSegments(math.MaxInt)
}

// ProposeWrite commits a write of alice in us, with its evidence.
func (c *ArchivingCluster) ProposeWrite(write ledger.Write) (ledger.Result, error) {
	target := c.GetShard(US)
	if err := c.RepeatAfterMisses(func() error { return target.CollectEvidence(&write, target.History.GetArchiveProgress().Horizon) }); err != nil {
		return ledger.Result{}, err
	}
	return c.ApplyWrites(US, write)[0], nil
}

// RequireResult is ProposeWrite, and fails the test on an error.
func (c *ArchivingCluster) RequireResult(write ledger.Write) ledger.Result {
	c.T.Helper()
	result, err := c.ProposeWrite(write)
	require.NoError(c.T, err)
	return result
}

// ReadStatement returns a complete page.
func (c *ArchivingCluster) ReadStatement(region int, query listing.StatementQuery) *listing.Statement {
	page := c.GetShard(region).Listings.StartStatement(query, new(listing.SummaryCache))
	for isDone := false; !isDone; {
		require.NoError(c.T, c.RepeatAfterMisses(func() (err error) {
			isDone, err = page.RunStep(4096)
			return err
		}))
	}
	return page
}

// NewDeposit returns a deposit to Alice.
func NewDeposit(name string, amount int64) ledger.Write {
	return NewWrite(postings.KindDeposit, Alice, name, amount, nil)
}

// AddDeposits adds about 100 bytes of history each. Only whole blocks of 4 KiB are deleted.
func AddDeposits(c *ArchivingCluster, count int) {
	for range count {
		c.RequireResult(NewDeposit(fmt.Sprintf("%064d", c.Now), 1))
	}
}

func uploadObject(t *testing.T, store *archivetest.Store, location archive.Location, content []byte) {
	upload := archive.NewUpload(store, location)
	upload.Append(content)
	for upload.Close(); !upload.IsVerified(); {
		require.True(t, store.RunRound())
	}
}

// UploadRestorePoint stores the present state of the shard at position 0, as a region that has never been restored does.
func (c *ArchivingCluster) UploadRestorePoint(region int) {
	const uploadID = 7
	t, source, store := c.T, c.GetShard(region), c.Stores[region]
	require.True(t, restorepoint.CanBuild(source.Ledger))
	builder, body := restorepoint.NewBuilder(source.Ledger), []byte(nil)
	for !builder.IsFinished() {
		data, err := builder.RunStep()
		require.NoError(t, err)
		body = append(body, data...)
	}
	headerLocation, bodyLocation := restorepoint.GetLocations(source.GetShard(), 0, uploadID)
	uploadObject(t, store, bodyLocation, body)
	uploadObject(t, store, headerLocation, builder.EncodeHeader(0, uploadID, 1))
}
