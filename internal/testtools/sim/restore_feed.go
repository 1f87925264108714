package sim

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

func (s *simulation) hasRestoredRegion() bool {
	return slices.ContainsFunc(s.cluster.Regions, func(region config.Region) bool { return region.Restore.Count > 0 })
}

// followUntil reads the feed in the background until isDone, also while no load runs.
func (f *feedReader) followUntil(isDone func() bool) {
	f.query.PageSize = int32(drawLogUniform(f.s.random, 100, 10000))
	f.readPage(func(bool) {
		f.s.scheduleAfter(f.s.random.drawUniform(feedPollInterval), func() {
			if !isDone() {
				f.followUntil(isDone)
			}
		})
	})
}

// applyRewind takes the error of a page, and follows its rewind if it has one.
func (f *feedReader) applyRewind(err error) {
	rewind := pb.FindErrorDetails(err).GetRewind()
	switch {
	case rewind == nil && !slices.Contains([]codes.Code{codes.InvalidArgument, codes.FailedPrecondition}, status.Code(err)):
		return
	case rewind == nil, !f.s.hasRestoredRegion() && !f.hasMoved:
		failRun("the feed of region %d fails with: %v", f.region, err)
	}
	f.changes = slices.DeleteFunc(slices.Clone(f.changes), func(change *pb.Payment) bool { return change.GetTime().AsTime().After(rewind.GetTime().AsTime()) })
	f.query.Cursor, f.query.StartTime, f.finalTime, f.hasMoved = rewind.GetCursor(), nil, rewind.GetTime().AsTime(), false
	f.s.counters["sim_feed_rewinds"]++
	f.s.counters["sim_feed_changes_kept_by_rewinds"] += uint64(len(f.changes))
}

// checkRewind requires that the reader, after any rewind, has the changes of one that starts now. It may first move to region.
func (f *feedReader) checkRewind(region int) {
	f.s.client.waitForCalls()
	f.hasMoved, f.region = region != f.region, region
	f.readToEnd()
	reread := &feedReader{s: f.s, region: region, partition: f.partition}
	reread.readToEnd()
	finalTime := slices.MinFunc([]time.Time{f.finalTime, reread.finalTime}, time.Time.Compare)
	if err := checker.CompareRewoundFeed(f.changes, reread.changes, finalTime); err != nil {
		failRun("region %d: %v", region, err)
	}
}

// checkFeedsAfterRestore requires that the feed tells each earlier consumer of a restore, whatever its region, and how far to rewind. The
// feeds of the restored region and of another one must then rebuild every account.
func (s *simulation) checkFeedsAfterRestore(restored int) {
	for _, feed := range s.client.feedReaders {
		request := new(wire.Request)
		requireValid(s.regions[feed.region].converter.ConvertListChanges(&feed.query, request))
		var response *wire.Response
		for deadline := s.now + recoveryTimeout; response.GetCode() != wire.Code_RESTORED; s.runFor(statusPollInterval) {
			if response = s.callNode(s.drawEntryNode(feed.region), request); response.GetFeed() != nil || s.now > deadline {
				failRun("region %d answered a feed cursor from before the restore of region %d with {%v}", feed.region, restored, response)
			}
		}
		s.counters["sim_restore_feed_cursors"]++
		// The reader itself stays before the restore, so that a further one is checked from there too.
		rewound := &feedReader{s: s, region: feed.region, partition: feed.partition, changes: feed.changes, finalTime: feed.finalTime}
		rewound.query.Cursor = feed.query.Cursor
		rewound.checkRewind(drawElement(s.random, feed.region, s.random.IntN(len(s.regions))))
	}
	for _, region := range []int{restored, (restored + 1) % len(s.regions)} {
		(&feedReader{s: s, region: region}).verifyRebuiltAccounts()
	}
}
