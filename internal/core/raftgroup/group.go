// Package raftgroup runs one replica of an etcd raft group: its log, elections, reads, checkpoints, snapshot transfer
// and membership. It is deterministic: it has no goroutine, and reads neither a clock nor a source of randomness
// other than those in its Options.
package raftgroup

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// StateMachine is what a group replicates. Its state has two parts: a small one that a snapshot carries, and
// append-only history logs that a lagging replica fetches from the others.
type StateMachine interface {
	// Apply executes a committed entry.
	Apply(entry []byte) error
	// CanApply reports whether Apply may be called now.
	CanApply() bool
	// IsReadyToLead reports whether the replica has all that a leader needs.
	IsReadyToLead() bool
	// IsBacklogged reports whether the disk is too far behind for more history to be added.
	IsBacklogged() bool
	EncodeState() []byte
	RestoreState(state []byte) error
	// SyncFiles makes the local files durable as of the call, and passes their description to done. release is called
	// once a checkpoint that holds the description is durable.
	SyncFiles(done func(files []byte, release func()))
	// FindMissingHistory returns the position of the next bytes that RestoreState(state) needs, or nil.
	FindMissingHistory(state []byte) (*wire.LogChunk, error)
	ReadHistory(request *wire.LogChunk, sizeLimit int) ([]byte, error)
	ExtendHistory(chunk *wire.LogChunk) bool
}

// Node is what a group needs from the node that hosts it.
type Node interface {
	// GetEnvelope returns the envelope that goes to a node at the end of this turn of the event loop.
	GetEnvelope(to config.NodeID, bulk bool) *wire.Envelope
	// AppendRecord copies a record to the write-ahead log. A base record supersedes the group's earlier ones.
	AppendRecord(group uint32, base bool, record []byte)
	// BeginBaseRecord and FinishBaseRecord are storage.WAL.BeginBase and FinishBase.
	BeginBaseRecord(group uint32)
	FinishBaseRecord(group uint32, record []byte) bool
	// AfterSync calls done once all appended records are durable.
	AfterSync(done func())
	// GetIncarnation returns the newest known incarnation of a node, or 0.
	GetIncarnation(node config.NodeID) uint64
	// IsPlacementCurrent reports whether the node knows of no configuration newer than its own.
	IsPlacementCurrent() bool
	// IsStopping reports whether this node is stopping, and so must hand over leadership.
	IsStopping() bool
	// CanLead reports whether another node is healthy enough to take over leadership.
	CanLead(node config.NodeID) bool
	// CountLedGroups returns the number of groups that a node of the region leads, as if this node's handovers had ended.
	CountLedGroups(node config.NodeID) int
	// GetLateness returns the last report of a node of the region, which may be this one, or nil.
	GetLateness(node config.NodeID) *wire.Lateness
	// GetAvoidableStallShare returns the share of the time that this node loses to a slow machine. It is 0 if the machine is not
	// slow, or if another would be as slow under the same load. isBusy means that the node's load may be the cause.
	GetAvoidableStallShare() (share float64, isBusy bool)
	// IsOverloaded reports whether load delays this node's ticks. An isolated freeze of its machine does not count.
	IsOverloaded() bool
	// StartBackoff is called when this node hands over a group because it is late.
	StartBackoff()
	// IncrementCounter adds 1 to a named counter.
	IncrementCounter(name string)
	// Fail stops the node.
	Fail(err error)
}

// Options configures a Group.
type Options struct {
	Group uint32
	// RecordKey, if not 0, replaces Group in the write-ahead log. It is set for the learner that will be a replica of a child.
	RecordKey uint32
	Self      config.NodeID
	// ChildNodes lists the nodes that should hold such learners. It may change while the group runs.
	ChildNodes []config.NodeID
	// Placement lists the nodes that should hold the replicas, the preferred leader first.
	// JoinVersions holds the config.Replica.JoinVersion of each. Both may change while the group runs.
	Placement    []config.NodeID
	JoinVersions []uint64
	// ListMemberNodes returns the current Placement and the departing nodes. It is needed only after MarkTailUncertain.
	ListMemberNodes func() []config.NodeID
	// JoinVersion is that of this replica, which is not in Placement while it departs.
	JoinVersion uint64
	// RebuildCount is the number of replicas that the node's disk had discarded for a rebuild when this one was created.
	RebuildCount uint64
	// CheckpointBytes is the volume of applied entries between checkpoints.
	CheckpointBytes int
	// MaxAppendDeferral, if set, is how long a busy leader may keep entries from its slower follower, while MustSavePackets returns true.
	// It needs ReadTime, which returns the monotonic time of the current input.
	MaxAppendDeferral time.Duration
	MustSavePackets   func() bool
	ReadTime          func() time.Duration
	Node              Node
	Random            *rand.Rand
	Logger            *slog.Logger
	// OnLeadership is called with true once this replica leads and has applied all entries of earlier terms, and with
	// false when that ends. In between, applied entries are exactly those that Propose accepted, in order.
	OnLeadership func(leading bool)
}

// Group is one replica of a Raft group.
type Group struct {
	Options
	id      uint64
	raft    *raft.RawNode
	log     *logStore
	machine StateMachine

	state   raft.SoftState
	leading bool
	stopped bool
	// applied is the index of the last entry that machine includes.
	applied uint64
	// snapshotIndex is the index of the last snapshot that was installed since Start, or 0.
	snapshotIndex uint64
	// pendingApplies wait for machine.CanApply, and for the end of applyDelay.
	pendingApplies []*raftpb.Message
	applyDelay     applyDelay
	// recordBuffer holds the last record of entries, and is reused for the next.
	recordBuffer []byte

	now           time.Duration
	timers        timers
	heartbeats    heartbeatFilter
	deferral      appendDeferral
	reads         readQueue
	freshness     freshness
	checkpoints   checkpointState
	transfer      transferState
	pacedCopy     pacedCopy
	catchUp       pacedAppends
	membership    membershipState
	announcements announcements
	warmUp        warmUpReports
	handover      handover

	snapshotReceivers snapshotReceivers
	// uncertainTail is nil unless IsTailUncertain.
	uncertainTail *uncertainTail
}

// Start returns a running replica whose machine is in the state of stored's checkpoint.
func Start(options Options, stored *Stored, machine StateMachine, now time.Duration) (*Group, error) {
	g := &Group{
		Options: options, machine: machine, now: now, applied: stored.checkpoint.GetIndex(),
		id:                newRaftID(options.Self, options.Node.GetIncarnation(options.Self), options.JoinVersion+options.RebuildCount),
		announcements:     announcements{ids: map[config.NodeID]uint64{}},
		warmUp:            warmUpReports{endTimes: map[config.NodeID]time.Duration{}},
		snapshotReceivers: snapshotReceivers{},
	}
	var err error
	if g.log, err = newLogStore(g, stored); err != nil {
		return nil, fmt.Errorf("restore log of group %d: %w", options.Group, err)
	}
	g.checkpoints.index, g.timers.catchUpEnd = g.applied, now+catchUpPeriod
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: g.id, Storage: g.log, Applied: g.applied, Logger: raftLogger{options.Logger},
		HeartbeatTick: 1, ElectionTick: int(quorumTimeout / heartbeatInterval),
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendSize, MaxInflightMsgs: 256, MaxInflightBytes: 8 << 20, MaxCommittedSizePerReady: 1 << 20,
	})
	// The preferred leader campaigns at once, which saves a handover later. Pre-votes do not disturb a running leader.
	if g.resetElectionTimer(); g.Placement[0] == g.Self {
		g.timers.campaignSilence = 0
	}
	return g, err
}

// Receive processes a message from another replica.
func (g *Group) Receive(encoded *wire.RaftMessage) {
	switch {
	case encoded.IsAnnouncement:
		g.announcements.recordID(encoded.From)
	case encoded.LogEndQuery != 0:
		g.answerLogEndQuery(encoded)
	case encoded.LogEndReport != nil:
		g.receiveLogEndReport(encoded)
	}
	if encoded.To != g.id || g.isBlockedByUncertainTail(encoded) {
		return
	}
	if encoded.FollowerReport != nil {
		g.warmUp.receiveReport(getNodeID(encoded.From), encoded.FollowerReport, g.now)
	}
	g.observeFreshness(encoded)
	message := decodeMessage(encoded)
	// A heartbeat commits only what this replica has acknowledged. Raft would panic.
	if lastIndex, _ := g.log.LastIndex(); message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= g.GetTerm() && message.GetCommit() > lastIndex {
		g.Node.Fail(fmt.Errorf("%w: the log of group %d ends at entry %d, but this node has acknowledged entry %d",
			storage.ErrCorrupt, g.Group, lastIndex, message.GetCommit()))
		return
	}
	g.snapshotReceivers.observeResponse(message)
	g.observeAcknowledgement(message)
	if g.observeMessage(message); message.GetType() == raftpb.MsgSnap && g.beginTransfer(message) {
		return
	}
	g.stepRaft(message)
}

// stepRaft ignores errors, which only say that the message was dropped.
func (g *Group) stepRaft(message *raftpb.Message) { _ = g.raft.Step(message) }

// Propose appends an entry to the log, which then owns it. It returns false during a transfer of leadership.
func (g *Group) Propose(entry []byte) bool {
	if !g.leading || g.raft.Propose(entry) != nil {
		return false
	}
	g.reads.attachToEntry()
	g.catchUp.observeProposal(len(entry))
	return true
}

// Process does all work that Raft has ready, and reports whether there was any.
func (g *Group) Process() bool {
	worked := g.applyPending()
	for ; g.raft.HasReady(); worked = true {
		ready := g.raft.Ready()
		if ready.SoftState != nil {
			g.setState(*ready.SoftState)
		}
		if g.leading && (g.state.RaftState != raft.StateLeader || (ready.HardState != nil && ready.GetTerm() != g.GetTerm())) {
			g.setLeading(false)
		}
		g.dispatchMessages(ready.Messages)
		g.confirmReads(ready.ReadStates)
		g.applyPending()
	}
	g.reviewDeferral()
	g.resolveUncertainTail()
	return worked
}

func (g *Group) setState(state raft.SoftState) {
	if state.RaftState == raft.StateCandidate {
		g.Node.IncrementCounter("campaigns")
	}
	if state.RaftState == raft.StateLeader {
		g.Node.IncrementCounter("terms_won")
	}
	g.state, g.heartbeats, g.deferral, g.warmUp.timer = state, heartbeatFilter{}, appendDeferral{}, timing.Timer{}
	clear(g.snapshotReceivers)
	g.catchUp = pacedAppends{}
}

func (g *Group) dispatchMessages(messages []*raftpb.Message) {
	var withheld []*raftpb.Message
	for _, message := range messages {
		switch {
		case message.GetTo() == raft.LocalAppendThread:
			g.persistAppend(message)
		case message.GetTo() == raft.LocalApplyThread:
			g.pendingApplies = append(g.pendingApplies, message)
		case canPrecedeSync(message.GetType()):
			g.sendMessage(message)
		default:
			withheld = append(withheld, message)
		}
	}
	// The append that these messages depend on follows them in messages.
	g.sendAfterSync(withheld)
}

// canPrecedeSync reports whether a message stays valid if its sender loses all that it has not synced.
//
// Raft itself withholds votes and acknowledgements, but not MsgVote. A candidate can win without its own vote, so after
// a power loss it could lead the same term again with another log (journal/vote-before-sync.md).
func canPrecedeSync(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow:
		return true // A leader's term is durable, and its own entries count toward a commit only once they are.
	case raftpb.MsgPreVote, raftpb.MsgHeartbeatResp:
		return true // They promise nothing about the sender's log or later votes.
	default:
		return false
	}
}

func (g *Group) setLeading(leading bool) {
	g.leading, g.reads, g.membership = leading, readQueue{}, membershipState{}
	g.Logger.Info("leadership changed", "leading", leading, "term", g.GetTerm())
	g.OnLeadership(leading)
}

func (g *Group) sendMessage(message *raftpb.Message) {
	if message.GetTo() == g.id {
		g.stepRaft(message)
	} else if !g.holdAppend(message) {
		g.sendUnheldMessage(message)
	}
}

func (g *Group) sendUnheldMessage(message *raftpb.Message) {
	if g.heartbeats.admitMessage(message, g.now) && !g.deferMessage(message) {
		g.transmitMessage(message)
	}
}

func (g *Group) transmitMessage(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgSnap {
		g.Node.IncrementCounter("snapshots_sent")
		g.snapshotReceivers.recordSnapshot(message.GetTo(), message.Snapshot.GetMetadata().GetIndex())
	}
	envelope := g.Node.GetEnvelope(getNodeID(message.GetTo()), false)
	if g.isDuplicateAppend(message, envelope) {
		return
	}
	encoded := encodeMessage(g.Group, message)
	g.stampFreshness(encoded)
	if message.GetTo() == g.state.Lead {
		encoded.FollowerReport = g.warmUp.takeReport(g.now)
	}
	envelope.RaftMessages = append(envelope.RaftMessages, encoded)
}

// isDuplicateAppend reports whether envelope already has the entries of message. Raft repeats its probe of up to
// MaxSizePerMsg for every heartbeat response, and a follower that was stalled sends many of those at once.
func (g *Group) isDuplicateAppend(message *raftpb.Message, envelope *wire.Envelope) bool {
	return message.GetType() == raftpb.MsgApp && len(message.Entries) > 0 &&
		slices.ContainsFunc(envelope.RaftMessages, func(queued *wire.RaftMessage) bool {
			return queued.Type == int32(raftpb.MsgApp) && queued.Group == g.Group && queued.To == message.GetTo() &&
				queued.Term == message.GetTerm() && queued.Index == message.GetIndex() && len(queued.Entries) >= len(message.Entries)
		})
}

// persistAppend handles a MsgStorageAppend: its responses are sent once its contents are durable.
func (g *Group) persistAppend(message *raftpb.Message) {
	mustSync := len(message.Entries) > 0
	if message.Term != nil {
		mustSync = mustSync || message.GetTerm() != g.log.hardState.GetTerm() || message.GetVote() != g.log.hardState.GetVote()
		g.log.hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
	}
	if message.Snapshot != nil {
		g.installSnapshot(message)
	} else if err := g.log.Append(message.Entries); err != nil {
		g.Node.Fail(err)
	} else if mustSync {
		// The commit index is stored only along with entries. That is enough to recover the membership they were
		// proposed under.
		g.recordBuffer = wire.MarshalInto(g.recordBuffer, g.log.newRecord(message.Entries))
		g.Node.AppendRecord(g.getRecordKey(), false, g.recordBuffer)
	}
	// Raft applies only entries that it has been told are in the log store. They are readable from it now, so an entry
	// that the other replicas have committed need not wait for this disk. Every vote and acknowledgement does wait,
	// the leader's own included.
	if last := len(message.Responses) - 1; last >= 0 && message.Responses[last].GetType() == raftpb.MsgStorageAppendResp {
		g.stepRaft(message.Responses[last])
		message.Responses = message.Responses[:last]
	}
	if g.sendAfterSync(message.Responses); len(message.Entries) > 0 {
		g.delayApplies()
	}
}

func (g *Group) sendAfterSync(messages []*raftpb.Message) {
	if len(messages) > 0 {
		g.Node.AfterSync(func() { g.sendMessages(messages) })
	}
}

func (g *Group) sendMessages(messages []*raftpb.Message) {
	if g.stopped {
		return
	}
	for _, message := range messages {
		g.sendMessage(message)
	}
}

func (g *Group) applyPending() (worked bool) {
	for ; len(g.pendingApplies) > 0 && !g.applyDelay.isActive && g.machine.CanApply(); worked = true {
		message := g.pendingApplies[0]
		g.pendingApplies[0], g.pendingApplies = nil, g.pendingApplies[1:]
		for _, entry := range message.Entries {
			if err := g.applyEntry(entry); err != nil {
				g.pendingApplies = nil
				g.Node.Fail(fmt.Errorf("apply entry %d of group %d: %w", entry.GetIndex(), g.Group, err))
				return false
			}
		}
		g.sendMessages(message.Responses)
	}
	g.serveReads()
	return worked
}

func (g *Group) applyEntry(entry *raftpb.Entry) error {
	if entry.GetIndex() <= g.applied {
		return nil // A snapshot has overtaken it.
	}
	g.applied = entry.GetIndex()
	g.checkpoints.appliedBytes += len(entry.Data) + entryOverhead
	switch {
	case entry.GetType() != raftpb.EntryNormal:
		return g.applyMembershipChange(entry)
	case len(entry.Data) > 0:
		if err := g.machine.Apply(entry.Data); err != nil {
			return err
		}
		if g.leading {
			g.reads.serveEntry()
		}
	case !g.leading && g.state.RaftState == raft.StateLeader && entry.GetTerm() == g.GetTerm():
		g.Node.IncrementCounter("elections")
		g.setLeading(true)
	}
	return nil
}

// GetTerm returns the replica's Raft term.
func (g *Group) GetTerm() uint64 { return g.log.hardState.GetTerm() }

// IsRaftLeader reports whether the replica has won its term, even if it has not applied the earlier ones yet.
func (g *Group) IsRaftLeader() bool { return g.state.RaftState == raft.StateLeader }

// Status describes a replica.
type Status struct {
	Role         string
	Term         uint64
	AppliedIndex uint64
	// SnapshotIndex is the index of the last snapshot that was installed since Start, or 0.
	SnapshotIndex uint64
	VoterCount    int
	// IsPlaced means that the members are exactly the placement, as voters.
	IsPlaced bool
}

// GetStatus describes the replica.
func (g *Group) GetStatus() Status {
	status := Status{Role: "candidate", Term: g.GetTerm(), AppliedIndex: g.applied, VoterCount: len(g.log.members.Voters)}
	status.SnapshotIndex = g.snapshotIndex
	status.IsPlaced = g.hasPlacedVoters() && status.VoterCount == len(g.Placement) && !slices.ContainsFunc(g.log.members.Learners, func(id uint64) bool {
		return !g.isChildLearner(id)
	})
	switch {
	case !g.machine.CanApply() || g.transfer.snapshot != nil || g.IsTailUncertain():
		status.Role = "recovering"
	case g.leading:
		status.Role = "leader"
	case !g.isVoter(g.id):
		status.Role = "learner"
	case !g.machine.IsReadyToLead():
		status.Role = "recovering"
	case g.state.RaftState == raft.StateFollower:
		status.Role = "follower"
	}
	return status
}
