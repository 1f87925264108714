package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/archive"
	"woodhaven.example/escrowdb/internal/archive/archivetest"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// archivingCluster archives the shard of alice in each region, and stands in for its leader and its uploader.
type archivingCluster struct {
	*testCluster
	t      *testing.T
	stores [testRegionCount]*archivetest.Store
	// peerCalls have not been answered yet.
	peerCalls []func()
}

func newArchivingCluster(t *testing.T) *archivingCluster {
	c := &archivingCluster{testCluster: newFundedCluster(t), t: t}
	for region := range c.stores {
		c.stores[region] = archivetest.NewStore()
		c.clearCache(region)
		c.archiveHistory(region)
	}
	return c
}

func (c *archivingCluster) getShard(region int) *testReplica { return c.getReplica(region, alice) }

func (c *archivingCluster) clearCache(region int) {
	target := c.getShard(region)
	target.options.Archive = archive.NewCache(c.stores[region], func(string, error) {})
	target.History.archive.cache, c.stores[region].RoundCount = target.options.Archive, 0
}

// repeatAfterMisses returns the first result of read that is no miss, or the error of the store.
func (c *archivingCluster) repeatAfterMisses(read func() error) error {
	for {
		err := read()
		miss, isWaiting := archive.FindMiss(err), true
		if miss == nil {
			return err
		}
		for miss.Await(func(fetchErr error) { err, isWaiting = fetchErr, false }); isWaiting; {
			calls := c.peerCalls
			c.peerCalls, c.now = nil, c.now+cut.Timestamp(time.Millisecond)
			for _, answerCall := range calls {
				answerCall()
			}
			for region, store := range c.stores {
				if cache := c.getShard(region).History.GetArchive(); store != nil && !store.RunRound() {
					cache.Tick(time.Duration(c.now))
				}
			}
		}
		if err != nil {
			return err
		}
	}
}

// connectPeer lets the shard of us ask that of eu.
func (c *archivingCluster) connectPeer() {
	c.getShard(us).Index.SetPeerFinder(func(query *wire.KeyQuery, done func([]*wire.FoundPosting, error)) {
		c.peerCalls = append(c.peerCalls, func() {
			var postings []*wire.FoundPosting
			require.True(c.t, c.getShard(eu).Index.CanFindPostings(query))
			err := c.repeatAfterMisses(func() (err error) {
				postings, err = c.getShard(eu).Index.FindPostings(query)
				return err
			})
			done(postings, err)
		})
	})
}

// archiveHistory moves all of the shard's history to one more segment, and deletes it.
func (c *archivingCluster) archiveHistory(region int) {
	c.now += cut.Timestamp(time.Second)
	target, number := c.getShard(region), c.getShard(region).History.GetArchiveProgress().SealedCount
	c.applyEntry(target, AppendSeal(c.startEntry(), number))
	builder := target.Index.NewSegmentBuilder(1)
	upload := archive.NewSegmentUpload(c.stores[region], archive.Location{Shard: target.GetShard(), Number: uint64(number), UploadID: 1})
	for !builder.IsFinished() {
		section, data, err := builder.RunStep()
		require.NoError(c.t, err)
		upload.Append(section, data)
	}
	for upload.Close(); !upload.IsVerified(); {
		require.True(c.t, c.stores[region].RunRound())
	}
	c.applyEntry(target, AppendHorizon(AppendCatalog(nil, builder.Objects), number+1))
	c.finishBackgroundWork(region)
	require.Equal(c.t, number+1, target.History.GetArchiveProgress().DeletedCount)
	// replicate cannot wait for the records that the other region lacks.
	require.NoError(c.t, c.repeatAfterMisses(func() error {
		start := c.getShard(1 - region).History.GetReceiveCursor(region).Offset
		_, err := stream.ReadRecords(new(target.History.GetSpan(region, start)), start, math.MaxInt32)
		return err
	}))
	c.now += cut.Timestamp(time.Second)
}

// finishBackgroundWork replays, fills the filter, writes an image and deletes.
func (c *archivingCluster) finishBackgroundWork(region int) {
	target := c.getShard(region)
	for !target.Files.IsCurrent() || target.Accounts.IsFolding() || target.Files.canContinueImage() || target.Index.HasFilterStep() {
		step := target.Files.RunBackgroundWork
		if target.Index.HasFilterStep() {
			step = target.Index.RunFilterStep
		}
		require.NoError(c.t, c.repeatAfterMisses(step))
		require.NoError(c.t, target.scheduler.RunAll())
	}
	target.Files.DeleteSegments()
}

// proposeWrite commits a write of alice in us, with its evidence.
func (c *archivingCluster) proposeWrite(write Write) (Result, error) {
	target := c.getShard(us)
	if err := c.repeatAfterMisses(func() error { return target.CollectEvidence(&write, target.History.GetArchiveProgress().Horizon) }); err != nil {
		return Result{}, err
	}
	return c.applyWrites(us, write)[0], nil
}

func (c *archivingCluster) requireResult(write Write) Result {
	c.t.Helper()
	result, err := c.proposeWrite(write)
	require.NoError(c.t, err)
	return result
}

func (c *archivingCluster) readStatement(region int, query StatementQuery) *Statement {
	page := c.getShard(region).Listings.StartStatement(query, new(SummaryCache))
	for isDone := false; !isDone; {
		require.NoError(c.t, c.repeatAfterMisses(func() (err error) {
			isDone, err = page.RunStep(4096)
			return err
		}))
	}
	return page
}
