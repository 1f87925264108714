// Package coordinator runs the Raft group that commits a region's cuts and its membership.
package coordinator

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/hub"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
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

// Replica is a replica of the region's coordinator. Its whole state fits in a snapshot, so it has no files and no history.
type Replica struct {
	*cut.Log
	turn   Environment
	outbox *outbox.Outbox
	group  *raftgroup.Group
	leader *leaderState
}

// leaderGroup is what the leader uses of its raftgroup.Group, so that a test can step it without Raft.
type leaderGroup interface {
	Propose(entry []byte) bool
	GetTerm() uint64
}

// leaderState is the volatile state of the coordinator's leader.
type leaderState struct {
	group   leaderGroup
	planner *cut.Planner
	// reported means that a report has arrived since the last attempt to plan a cut.
	reported    bool
	proposing   bool
	proposeTime time.Duration
	noticeTime  time.Duration
	pacingEnd   time.Duration
	// shards is indexed by shard. reviewTimer limits the search for those that lack a cut or owe a report.
	shards      []shardState
	reviewTimer timing.Timer
	split       splitAttempt
}

type shardState struct {
	// sendTime is when the shard was last sent a batch of cuts, and reportTime when its last report arrived.
	sendTime, reportTime time.Duration
	isBatchDue           bool
	hasSeededHistory     bool
}

// NewReplica returns a replica in the initial state that has not started.
func NewReplica(environment Environment, messages *outbox.Outbox) *Replica {
	return &Replica{Log: new(cut.Log), turn: environment, outbox: messages}
}

// IsLeader reports whether this replica leads.
func (c *Replica) IsLeader() bool { return c.leader != nil }

// GetGroup returns nil before Start.
func (c *Replica) GetGroup() *raftgroup.Group { return c.group }

// Start joins the Raft group.
func (c *Replica) Start(startGroup raftgroup.StartFunc) (err error) {
	c.group, err = startGroup(c, func(leading bool) {
		if c.leader = nil; leading {
			c.startTerm(c.group)
		}
	})
	return err
}

func (c *Replica) startTerm(group leaderGroup) {
	c.leader = &leaderState{
		group: group, planner: cut.NewPlanner(c.turn.Region, c.turn.RegionCount, c.turn.ShardCount, c.turn.Tuning.CutInterval),
		shards: slices.Repeat([]shardState{{reportTime: c.turn.Now}}, c.turn.ShardCount),
		split:  newSplitAttempt(c.turn.ShardCount, c.turn.Now),
	}
}

// ReceiveReport takes the report of a shard, which must be in range.
func (c *Replica) ReceiveReport(report *wire.ShardReport) {
	if c.leader == nil {
		return
	}
	c.leader.planner.Observe(report)
	c.leader.split.observeReport(report, c.turn.Now)
	c.leader.reported, c.leader.shards[report.Shard].reportTime = true, c.turn.Now
	if report.HasSeededHistory {
		c.leader.shards[report.Shard].hasSeededHistory = true
	}
	if c.turn.Now-c.leader.shards[report.Shard].sendTime >= cutResendInterval+c.turn.Tuning.CutInterval {
		c.sendCuts(int(report.Shard))
	}
}

// getMissingCuts returns the cuts after the last that shard has reported.
func (c *Replica) getMissingCuts(shard int) []*wire.Cut {
	if applied, reported := c.leader.planner.GetAppliedCut(shard); reported {
		return c.GetCutsAfter(applied)
	}
	return nil
}

func (c *Replica) sendCuts(shard int) {
	state := &c.leader.shards[shard]
	state.isBatchDue = state.isBatchDue || len(c.getMissingCuts(shard)) > 0
}

// requestReports sends a batch, which may be empty, to each silent shard that a cut may wait for. An idle shard rarely repeats a report.
func (c *Replica) requestReports() {
	interval, isWaiting := cut.ReportRepeatInterval+c.turn.Tuning.CutInterval, c.leader.planner.HasWaitingPostings(new(c.GetLatest()))
	for shard := range c.leader.shards {
		applied, reported := c.leader.planner.GetAppliedCut(shard)
		if state := &c.leader.shards[shard]; c.turn.Now-max(state.sendTime, state.reportTime) >= interval {
			state.isBatchDue = state.isBatchDue || isWaiting || !reported || applied < c.GetLatest().Number
		}
	}
}

// NeedsAnswer implements hub.Participant. Like its other methods, it requires that this replica leads.
func (c *Replica) NeedsAnswer() bool {
	return slices.ContainsFunc(c.leader.shards, func(state shardState) bool { return state.isBatchDue })
}

// IsCommittingPulse implements hub.Participant.
func (c *Replica) IsCommittingPulse() bool { return false }

// FillAnswer implements hub.Participant.
func (c *Replica) FillAnswer(getEnvelope hub.EnvelopeGetter) {
	hasSeededHistory := !slices.ContainsFunc(c.leader.shards, func(state shardState) bool { return !state.hasSeededHistory })
	for shard := range c.leader.shards {
		if state := &c.leader.shards[shard]; state.isBatchDue {
			state.isBatchDue, state.sendTime = false, c.turn.Now
			if envelope := getEnvelope(shard); envelope != nil {
				envelope.CutBatches = append(envelope.CutBatches, &wire.CutBatch{Shard: uint32(shard), Cuts: c.getMissingCuts(shard), RegionHasSeededHistory: hasSeededHistory})
			}
		}
	}
}

// FillReplies implements hub.Participant.
func (c *Replica) FillReplies(getEnvelope hub.EnvelopeGetter) { c.FillAnswer(getEnvelope) }

// RepeatMessages implements hub.Participant.
func (c *Replica) RepeatMessages() {
	for shard := range c.turn.ShardCount {
		c.sendCuts(shard)
	}
}

// ObserveNewLeader is called when any group of the region has a new leader.
func (c *Replica) ObserveNewLeader(group int) {
	if c.leader == nil {
		return
	}
	if c.GetLatest().Number > 0 { // The first leaders of a region find no backlog.
		c.leader.pacingEnd = c.turn.Now + backlogPacingPeriod
	}
	if c.turn.IsShardGroup(group) {
		c.sendCuts(group)
	}
}

// GetFinalCut returns the components of the cut that has ended the streams of this region, or nil. The coordinator's log marks that cut, so a
// leader whose configuration lacks the seal adds none either.
func (c *Replica) GetFinalCut() []cut.Timestamp {
	if cuts := c.GetCutsAfter(c.GetLatest().Number - 1); len(cuts) > 0 && cuts[0].SealedUntilGeneration > c.turn.Lifecycles[c.turn.Region].Generation {
		return cuts[0].Components
	}
	return nil
}

// Flush proposes the next cut if one is due.
func (c *Replica) Flush() {
	leader := c.leader
	if leader == nil {
		return
	}
	c.outbox.AnnounceLeadership(c.turn.GetCoordinatorGroup(), leader.group.GetTerm(), &leader.noticeTime)
	if c.continueSplit() {
		return
	}
	elapsed := c.turn.Now - leader.proposeTime
	if leader.reviewTimer.TryFire(c.turn.Now, cutResendInterval/2) {
		leader.reported = leader.reported || elapsed >= idleCutInterval
		c.requestReports()
	}
	if !leader.reported || leader.proposing || elapsed < c.turn.Tuning.CutInterval || c.GetFinalCut() != nil {
		return
	}
	leader.reported, leader.planner.PacesBacklog = false, c.turn.Now < leader.pacingEnd
	leader.planner.RefusesNetChanges = c.refusesNetChanges()
	lifecycle := c.turn.Lifecycles[c.turn.Region]
	if next, due := leader.planner.PlanCut(c.GetLatest(), elapsed >= idleCutInterval || lifecycle.State == config.RegionSealed); due {
		entry := next.Encode(c.turn.RegionCount)
		if lifecycle.State == config.RegionSealed {
			entry.SealedUntilGeneration = lifecycle.Generation + 1
		}
		isProposed, err := c.ProposeEntry(entry)
		c.turn.RecordFailure(err)
		leader.proposing, leader.proposeTime = isProposed, c.turn.Now
	}
}

// Apply implements raftgroup.StateMachine.
func (c *Replica) Apply(entry []byte) error {
	if err := c.Log.Apply(entry); err != nil || c.leader == nil || cut.IsMembershipEntry(entry) {
		return err
	}
	c.leader.proposing = false
	c.turn.Counters["cuts"]++
	c.RepeatMessages()
	return nil
}

// CanApply implements raftgroup.StateMachine.
func (c *Replica) CanApply() bool { return true }

// IsReadyToLead implements raftgroup.StateMachine.
func (c *Replica) IsReadyToLead() bool { return true }

// IsBacklogged implements raftgroup.StateMachine.
func (c *Replica) IsBacklogged() bool { return false }

// SyncFiles implements raftgroup.StateMachine.
func (c *Replica) SyncFiles(done func([]byte, func())) { done(nil, func() {}) }

// FindMissingHistory implements raftgroup.StateMachine.
func (c *Replica) FindMissingHistory([]byte) (*wire.LogChunk, error) { return nil, nil }

// ReadHistory implements raftgroup.StateMachine.
func (c *Replica) ReadHistory(*wire.LogChunk, int) ([]byte, error) { return nil, nil }

// ExtendHistory implements raftgroup.StateMachine.
func (c *Replica) ExtendHistory(*wire.LogChunk) bool { return false }
