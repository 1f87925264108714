package replica

import (
	"time"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/raftgroup"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// idleCutInterval is the time between cuts while no posting waits for one.
	idleCutInterval = time.Second
	// cutResendInterval is how long the coordinator waits for a shard to report a cut before it sends it again.
	cutResendInterval = 100 * time.Millisecond
	// backlogPacingPeriod is how long after a change of leader the cuts are paced. In one cut, the remote postings that
	// the change held up would stall every node of the region (journal/failover.md).
	backlogPacingPeriod = 2 * time.Second
)

// coordinatorReplica is a replica of the region's coordinator. It implements raftgroup.StateMachine.
type coordinatorReplica struct {
	*cut.Log
	host   *Host
	group  *raftgroup.Group
	leader *coordinatorLeader
}

// coordinatorLeader is the volatile state of the coordinator's leader.
type coordinatorLeader struct {
	planner *cut.Planner
	// reported means that a report has arrived since the last attempt to plan a cut.
	reported    bool
	proposing   bool
	proposeTime time.Duration
	noticeTime  time.Duration
	pacingEnd   time.Duration
	// sendTimes is, by shard, when cuts were last sent to it.
	sendTimes []time.Duration
}

func (c *coordinatorReplica) getGroup() *raftgroup.Group { return c.group }

func (c *coordinatorReplica) start() (err error) {
	host := c.host
	c.group, err = host.startGroup(host.getCoordinatorGroup(), c, func(leading bool) {
		if c.leader = nil; leading {
			c.leader = &coordinatorLeader{
				planner:   cut.NewPlanner(host.region, host.regionCount, len(host.shards), host.Tuning.CutInterval),
				sendTimes: make([]time.Duration, len(host.shards)),
			}
		}
	})
	return err
}

func (c *coordinatorReplica) receiveReport(report *wire.ShardReport) {
	if c.leader == nil {
		return
	}
	c.leader.planner.Observe(report)
	c.leader.reported = true
	if c.host.now-c.leader.sendTimes[report.Shard] >= cutResendInterval+c.host.Tuning.CutInterval {
		c.sendCuts(int(report.Shard))
	}
}

func (c *coordinatorReplica) sendCuts(shard int) {
	applied, reported := c.leader.planner.GetAppliedCut(shard)
	if cuts := c.GetCutsAfter(applied); reported && len(cuts) > 0 {
		if envelope := c.host.getLeaderEnvelope(shard); envelope != nil {
			envelope.CutBatches = append(envelope.CutBatches, &wire.CutBatch{Shard: uint32(shard), Cuts: cuts})
			c.leader.sendTimes[shard] = c.host.now
		}
	}
}

func (c *coordinatorReplica) observeNewLeader(group int) {
	if c.leader == nil {
		return
	}
	if c.GetLatest().Number > 0 { // The first leaders of a region find no backlog.
		c.leader.pacingEnd = c.host.now + backlogPacingPeriod
	}
	if group < len(c.host.shards) {
		c.sendCuts(group)
	}
}

func (c *coordinatorReplica) handleTick() { c.host.adoptCommittedMembership(c.GetMembership()) }

func (c *coordinatorReplica) flush() {
	leader, host := c.leader, c.host
	if leader == nil {
		return
	}
	host.announceLeadership(host.getCoordinatorGroup(), c.group.GetTerm(), &leader.noticeTime)
	elapsed := host.now - leader.proposeTime
	if !leader.reported || leader.proposing || elapsed < host.Tuning.CutInterval {
		return
	}
	leader.reported, leader.planner.PacesBacklog = false, host.now < leader.pacingEnd
	if next, due := leader.planner.PlanCut(c.GetLatest(), elapsed >= idleCutInterval); due {
		leader.proposing, leader.proposeTime = c.group.Propose(wire.Marshal(next.Encode(host.regionCount))), host.now
	}
}

// Apply implements raftgroup.StateMachine.
func (c *coordinatorReplica) Apply(entry []byte) error {
	if err := c.Log.Apply(entry); err != nil || c.leader == nil || cut.IsMembershipEntry(entry) {
		return err
	}
	c.leader.proposing = false
	c.host.counters["cuts"]++
	for shard := range c.host.shards {
		c.sendCuts(shard)
	}
	return nil
}

// The coordinator's whole state fits in a snapshot, so it has no files and no history.

func (c *coordinatorReplica) CanApply() bool                                    { return true }
func (c *coordinatorReplica) IsBacklogged() bool                                { return false }
func (c *coordinatorReplica) SyncFiles(done func([]byte, func()))               { done(nil, func() {}) }
func (c *coordinatorReplica) FindMissingHistory([]byte) (*wire.LogChunk, error) { return nil, nil }
func (c *coordinatorReplica) ReadHistory(*wire.LogChunk, int) ([]byte, error)   { return nil, nil }
func (c *coordinatorReplica) ExtendHistory(*wire.LogChunk) bool                 { return false }
