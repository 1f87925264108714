// Package turn holds what the components of a node share during one turn of its event loop: the clock, the
// topology, the tuning, diagnostics, counters and the budgets of background work.
package turn

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/background"
	"woodhaven.example/escrowdb/internal/core/walltime"
)

// Context is the shared state of one node. The host updates it between the calls of the components. Only the host and a shard's
// replica and leader, which create the components, hold all of it. Every other package selects the parts that it uses in
// its type Environment. No part refers to a component, so each component can run alone in a test.
type Context struct {
	Clock
	Topology
	Pacing
	Diagnostics
	Counters Counters
	Random   *rand.Rand

	// The budgets take offers during a tick. They are separate, so that none starves another. Recovery is for the work that
	// ends a partition or an election. Backfill also covers the copy of a history to a new replica, and the expiry of holds.
	Background, HistoryReads, Backfill, Recovery background.Budget
	ApplyTimer                                   ApplyTimer
	// TickWait is the time since the current tick was due.
	TickWait time.Duration
	// LastWriteTime is when a replica on this node last applied a write of a client of any region.
	LastWriteTime time.Duration
	// GetProbeSilence is nil on a network without probes.
	GetProbeSilence ProbeSilenceFunc
	// RelaySwitchTimes has the time at which this node last found a relay to a node of each region, or 0. That node has answered then.
	RelaySwitchTimes RegionTimes
}

// RegionTimes has one monotonic time per region.
type RegionTimes [config.MaxRegions]time.Duration

// ProbeSilenceFunc reports whether probes show that region was unreachable at the time age ago, and has not answered since. It does not block.
type ProbeSilenceFunc func(region int) (age time.Duration, isSilent bool)

// Counters maps the name of an event to its count.
type Counters = map[string]uint64

// NewContext returns the Context of a node that knows no leader.
func NewContext(cluster *config.Cluster, node config.NodeID, tuning Tuning, random *rand.Rand, logger *slog.Logger) *Context {
	c := &Context{
		Clock: Clock{WallTime: walltime.NewAgreement(node)},
		Topology: Topology{
			Node: node, Region: node.Region(), RegionCount: len(cluster.Regions), ShardCount: cluster.CountRegionShards(node.Region()),
			ClusterVersion: cluster.GetClusterVersion(),
		},
		Pacing: Pacing{Tuning: tuning.ApplyDefaults(cluster.CountRegionShards(node.Region()))}, Counters: Counters{}, Random: random,
	}
	c.Diagnostics = Diagnostics{Logger: logger, clock: &c.Clock, alarms: map[string]time.Duration{}}
	c.AdoptCluster(cluster)
	return c
}

// SetTickWait sets TickWait. A driver calls it before a tick.
func (c *Context) SetTickWait(wait time.Duration) { c.TickWait = wait }

// HasLeader reports whether the leader of a group has sent a notice recently.
func (c *Context) HasLeader(group int) bool {
	return c.Leaders[group].Term != 0 && c.Now-c.Leaders[group].NoticeTime < 3*c.GetNoticeInterval()
}
