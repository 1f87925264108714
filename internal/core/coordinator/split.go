package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxPauseDuration, plus two cut intervals, is how long the writes of a region wait for its credit streams to drain.
	maxPauseDuration = 400 * time.Millisecond
	// pauseRetryDelay follows a pause that has ended without a split.
	pauseRetryDelay = 2 * time.Second
)

// splitAttempt is the leader's volatile part in a split. The decision is a two-phase commit, whose promise is a cut that pauses every shard.
// The next cut ends the pause, unless the split precedes it in the coordinator's log.
type splitAttempt struct {
	// reports has the last one of each shard.
	reports []splitReport
	// pauseTime is when the last pause, or else this term, began.
	pauseTime, retryTime time.Duration
}

type splitReport struct {
	readiness   *wire.SplitReadiness
	cutNumber   uint64
	receiveTime time.Duration
}

func newSplitAttempt(shardCount int, now time.Duration) splitAttempt {
	return splitAttempt{reports: make([]splitReport, shardCount), pauseTime: now}
}

func (a *splitAttempt) observeReport(report *wire.ShardReport, now time.Duration) {
	a.reports[report.Shard] = splitReport{proto.CloneOf(report.SplitReadiness), report.AppliedCutNumber, now}
}

// ObserveShardCount is called when the node's shard count has risen. The reports so far are of the parents.
func (c *Replica) ObserveShardCount() {
	if c.leader != nil {
		c.startTerm(c.leader.group)
	}
}

// HasFinishedSplit reports whether all shards of the node's count have reported for a cut, although the membership has fewer.
func (c *Replica) HasFinishedSplit() bool {
	return c.GetShardCount() > c.turn.Cluster.CountRegionShards(c.turn.Region) && c.GetPausedShardCount() == 0
}

// refusesNetChanges is also true while the node has yet to adopt a membership of the log, which may be the lock.
func (c *Replica) refusesNetChanges() bool {
	cluster, region := c.turn.Cluster, c.turn.Region
	return cluster.RefusesNetChanges(region, c.turn.ShardCount) ||
		cluster.GetSplitState(region) == config.SplitPreparing && c.GetMembership().GetVersion() > cluster.Regions[region].Version
}

// continueSplit proposes the next step of a committed split, and reports whether no ordinary cut may be proposed now.
func (c *Replica) continueSplit() bool {
	leader, attempt, latest := c.leader, &c.leader.split, c.GetLatest()
	pausedCount, pauseLimit := c.GetPausedShardCount(), maxPauseDuration+2*c.turn.Tuning.CutInterval
	if max(pausedCount, c.GetShardCount()) > c.turn.ShardCount {
		return true // The node has yet to adopt that count.
	}
	isPaused := pausedCount == c.turn.ShardCount
	if leader.proposing || !isPaused && (c.turn.Cluster.ShardCount <= c.turn.ShardCount || c.turn.Now < attempt.retryTime) {
		return isPaused
	}
	membershipVersion := c.GetMembership().GetVersion()
	isReady := !slices.ContainsFunc(attempt.reports, func(report splitReport) bool {
		if report.readiness == nil || report.readiness.MembershipVersion != membershipVersion {
			return true
		} else if isPaused {
			return !report.readiness.IsDrained || report.cutNumber != latest.Number
		}
		// The pause and its end must fit in the retained cuts.
		return report.cutNumber+cut.RetainedCuts/2 < latest.Number || c.turn.Now-report.receiveTime > pauseLimit/2
	})
	latest.Number++
	entry := latest.Encode(c.turn.RegionCount)
	switch {
	case isPaused && isReady:
		entry = &wire.Cut{Split: &wire.SplitDecision{CutNumber: latest.Number - 1, MembershipVersion: membershipVersion}}
	case isPaused && c.turn.Now >= attempt.pauseTime+pauseLimit:
		attempt.retryTime = c.turn.Now + pauseRetryDelay
		c.turn.Counters["split_pauses_canceled"]++
	case isReady:
		entry.PausedShardCount, attempt.pauseTime = uint32(c.turn.ShardCount), c.turn.Now
		c.turn.Counters["split_pauses"]++
	default:
		return isPaused
	}
	isProposed, err := c.ProposeEntry(entry)
	c.turn.RecordFailure(err)
	leader.proposing = isProposed
	return true
}
