// Package turn holds what the components of a node share during one turn of its event loop: the time, the
// configuration, counters, alarms and the first failure.
package turn

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"woodhaven.example/escrowdb/internal/background"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/version"
	"woodhaven.example/escrowdb/internal/walltime"
)

// Context is the state that all components of one node share. The host updates it between their calls. It refers to no
// component, so each can run alone in a test.
type Context struct {
	Cluster                         *config.Cluster
	Node                            config.NodeID
	Region, RegionCount, ShardCount int
	// Placement lists, by region and group, the nodes that hold the replicas. The coordinator is the last group.
	Placement [][][]config.NodeID
	// HostedShardCount is the number of shards with an open replica on this node.
	HostedShardCount int
	// Leaders is indexed by the groups of this region.
	Leaders []Leader
	// LeaderVersion counts the changes of the shards' leaders in Leaders.
	LeaderVersion uint32
	// ClusterVersion is the newest version whose commands the node may propose.
	ClusterVersion version.Number
	Tuning         Tuning
	Random         *rand.Rand
	Logger         *slog.Logger

	// Now is the monotonic time of the current input.
	Now      time.Duration
	WallTime *walltime.Agreement
	// ObservedClock is the highest clock of another shard that this node's proposals must be past.
	ObservedClock cut.Timestamp

	// The budgets take offers during a tick. They are separate, so that none starves another. Recovery is for the work that
	// ends a partition or an election.
	Background, HistoryReads, Backfill, Recovery background.Budget
	ApplyTimer                                   ApplyTimer
	// TickWait is how long the current tick was due while the event loop was between turns, and so waiting for the CPU.
	TickWait time.Duration

	// Load is from 0, for an idle node, to 1, for one that must save packets. It stays 0 without Tuning.LoadedRoundInterval.
	Load float64

	// FlushTime is when something that this turn held back becomes due, or 0.
	FlushTime time.Duration
	Counters  map[string]uint64
	// Err is the failure that stops the node, and Damages the damaged files that readers have found in this turn.
	Err     error
	Damages []*storage.DamageError
	// alarms maps each alarm to the time when it was last raised.
	alarms map[string]time.Duration
}

// Leader is the newest known leader of a group. Its Term is 0 if none is known.
type Leader struct {
	Node       config.NodeID
	Term       uint64
	NoticeTime time.Duration
}

// NewContext returns the Context of a node that knows no leader.
func NewContext(cluster *config.Cluster, node config.NodeID, tuning Tuning, random *rand.Rand, logger *slog.Logger) *Context {
	c := &Context{
		Node: node, Region: node.Region(), RegionCount: len(cluster.Regions), ShardCount: cluster.ShardCount,
		Leaders: make([]Leader, cluster.ShardCount+1), ClusterVersion: cluster.GetClusterVersion(),
		Tuning: tuning.ApplyDefaults(cluster.ShardCount), Random: random, Logger: logger,
		WallTime: walltime.NewAgreement(node, len(cluster.Regions)), Counters: map[string]uint64{}, alarms: map[string]time.Duration{},
	}
	c.AdoptCluster(cluster)
	return c
}

// AdoptCluster sets Cluster and Placement.
func (c *Context) AdoptCluster(cluster *config.Cluster) {
	c.Cluster, c.Placement = cluster, cluster.PlaceAllGroups()
}

// SetTickWait sets TickWait. A driver calls it before a tick.
func (c *Context) SetTickWait(wait time.Duration) { c.TickWait = wait }

// GetCoordinatorGroup returns the number of the coordinator's Raft group.
func (c *Context) GetCoordinatorGroup() int { return c.ShardCount }

// GetShard returns the shard of an account.
func (c *Context) GetShard(accountID string) int { return ids.GetShard(accountID, c.ShardCount) }

// GetOwner returns the index of the region in the prefix of a validated ID.
func (c *Context) GetOwner(id string) int {
	prefix, _ := ids.Split(id)
	owner, _ := c.Cluster.FindRegion(prefix)
	return owner
}

// GetNoticeInterval returns how often a leader repeats its notice to each node of the region.
func (c *Context) GetNoticeInterval() time.Duration {
	return 500 * time.Millisecond * time.Duration(c.Cluster.Regions[c.Region].GetIdleScale())
}

// HasLeader reports whether the leader of a group has sent a notice recently.
func (c *Context) HasLeader(group int) bool {
	return c.Leaders[group].Term != 0 && c.Now-c.Leaders[group].NoticeTime < 3*c.GetNoticeInterval()
}

// GetRemainingMilliseconds returns the time until deadline, rounded up.
func (c *Context) GetRemainingMilliseconds(deadline time.Duration) uint32 {
	return uint32(max(0, deadline-c.Now+time.Millisecond-1) / time.Millisecond)
}

// IsDue reports whether deadline has come. If it has not, the driver is asked for another turn then.
func (c *Context) IsDue(deadline time.Duration) bool {
	if c.Now < deadline && (c.FlushTime == 0 || deadline < c.FlushTime) {
		c.FlushTime = deadline
	}
	return c.Now >= deadline
}

// GetRoundInterval returns the least time between two Raft rounds of a shard at the current Load.
func (c *Context) GetRoundInterval() time.Duration {
	return c.Tuning.RoundInterval + time.Duration(c.Load*float64(c.Tuning.LoadedRoundInterval-c.Tuning.RoundInterval))
}
