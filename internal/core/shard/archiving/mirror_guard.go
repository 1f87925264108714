package archiving

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	// maxGuardWindow is the number of parts that a shard sends in three round trips.
	maxGuardWindow = 12
	// The guard of a follower passes the horizon by followerLookahead segments, and so follows that of the leader. Neither goes further,
	// so that a region whose stream lags sends that first.
	leaderLookahead, followerLookahead = 3, 1
	// mirrorFallbackDuration is how long a replica uses other regions before it tries the next region again.
	mirrorFallbackDuration = time.Minute
)

// mirrorGuard keeps a replica from deleting a segment until it has found the segment's mirror in another region's store. That is the next
// region, or a later one while no two replicas there confirm a part. The leader sends the parts, and a follower does if the leader fails to.
type mirrorGuard struct {
	mirrorCopier
	// The first queuedCount segments are deleted, mirrored or in the queue.
	queuedCount int
	// handledFailureCount is failureCount at the last tick.
	handledFailureCount int
	fallbackEndTime     time.Duration
}

// getDeletionLimit returns the number of the first local segment that may lack a mirror.
func (g *mirrorGuard) getDeletionLimit() int {
	switch {
	case !g.calls.isEnabled():
		return math.MaxInt
	case len(g.queue) > 0:
		return int(g.queue[0].Number)
	}
	return g.queuedCount
}

func (g *mirrorGuard) handleTick(isLeader bool) {
	if !g.calls.isEnabled() || !g.ledger.Files.IsCurrent() {
		return
	}
	progress, lookahead := g.ledger.History.GetArchiveProgress(), followerLookahead
	if isLeader {
		lookahead = leaderLookahead
	}
	// A snapshot brings the deletions of its sender.
	g.queue = slices.DeleteFunc(g.queue, func(part *queuedPart) bool { return int(part.Number) < progress.DeletedCount })
	g.queuedCount = max(g.queuedCount, progress.DeletedCount)
	for ; len(g.queue) < g.maxWindow && g.queuedCount < min(progress.Horizon+lookahead, progress.UploadedCount); g.queuedCount++ {
		g.addSegment(g.queuedCount)
	}
	g.selectRegion()
	if g.failureCount >= config.ReplicaCount*g.calls.countWritableRegions() && g.getDeletionLimit() < progress.Horizon {
		g.turn.RaiseAlarm("no other region's store takes the archive's mirror, so history stays on the disk")
	}
	g.mirrorCopier.handleTick(isLeader)
}

func (g *mirrorGuard) selectRegion() {
	switch {
	case g.failureCount > g.handledFailureCount && g.failureCount%config.ReplicaCount == 0:
		g.regionIndex, g.fallbackEndTime = (g.regionIndex+1)%g.calls.countWritableRegions(), g.turn.Now+mirrorFallbackDuration
	case g.turn.Now >= g.fallbackEndTime:
		g.regionIndex = 0
	}
	g.handledFailureCount = g.failureCount
}
