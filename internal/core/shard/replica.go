// Package shard runs one replica of a shard. Its inputs are messages, ticks and committed entries. Its outputs are
// proposals to its Raft group and messages in an outbox. It has no goroutine and reads no clock.
package shard

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/core/replication"
	"woodhaven.example/escrowdb/internal/core/router"
	"woodhaven.example/escrowdb/internal/core/shard/archiving"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/core/walltime"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// urgentReplayStepCount is the number of replay steps per tick while the shard has no leader. It fills the tick, of which one
// step takes a fifth.
const urgentReplayStepCount = 8

// Services is what a replica uses of its node.
type Services struct {
	Turn      *turn.Context
	Outbox    *outbox.Outbox
	Router    *router.Router
	Directory *Directory
	// StoreUnverifiedCopy, if set, must make the node call MarkUnverifiedCopy after a restart, while isUnverified holds.
	StoreUnverifiedCopy func(shard int, isUnverified bool)
}

// Replica is a replica of one shard. It implements raftgroup.StateMachine.
type Replica struct {
	*ledger.Ledger
	services Services
	turn     *turn.Context
	shard    int
	group    *raftgroup.Group
	// leader is nil unless this replica leads.
	leader        *Leader
	clock         walltime.ShardClock
	comparison    comparison
	deferred      deferredWrites
	sums          *replication.ReadySums
	backfill      *replication.BackfillSender
	followerReads *followerReads
	sessions      *sessionReads
	archiving     *archiving.Worker
	split         splitState
	// calls has those that leader or sessions are serving.
	calls call.Registry
}

// NewReplica returns a replica that has not started.
func NewReplica(services Services, state *ledger.Ledger) *Replica {
	s := &Replica{
		Ledger: state, services: services, turn: services.Turn, shard: state.GetShard(),
		comparison: comparison{differingIndexes: map[config.NodeID]uint64{}},
		sums:       replication.NewReadySums(replication.NewEnvironment(services.Turn), state),
		backfill:   replication.NewBackfillSender(replication.NewEnvironment(services.Turn), services.Outbox, state),
		archiving:  archiving.NewWorker(archiving.NewEnvironment(services.Turn), services.Outbox, state),
	}
	s.sessions, s.followerReads = newSessionReads(s), newFollowerReads(s)
	return s
}

// GetLeader returns nil unless this replica leads.
func (s *Replica) GetLeader() *Leader { return s.leader }

// GetGroup returns nil before Start.
func (s *Replica) GetGroup() *raftgroup.Group { return s.group }

// Start joins the Raft group.
func (s *Replica) Start(startGroup raftgroup.StartFunc) (err error) {
	s.clock.ObserveCommitted(s.GetClock(), s.turn.Now)
	s.group, err = startGroup(s, func(leading bool) {
		s.EndTerm()
		s.split.isProposed = false
		if leading {
			s.continueSplit()
		}
	})
	return err
}

func (s *Replica) startTerm(group leaderGroup) {
	s.leader = newLeader(s.services, s.Ledger, group, &s.clock, s.sums, s.backfill, &s.deferred)
	s.leader.isDisputed, s.leader.calls = s.isDisputed, &s.calls
}

// EndTerm drops the state of the leader, if this replica is one.
func (s *Replica) EndTerm() {
	if s.leader != nil {
		s.leader.reader.Close()
		s.leader.hasEnded, s.leader, s.calls = true, nil, call.Registry{}
		s.SetObserver(nil)
		s.Index.SetPeerFinder(nil)
	}
}

// CanApply implements raftgroup.StateMachine.
func (s *Replica) CanApply() bool {
	return s.turn.Err == nil && s.Files.IsCurrent() && !s.Files.IsBacklogged() && !s.awaitsHoldStates()
}

// Apply implements raftgroup.StateMachine.
func (s *Replica) Apply(entry []byte) error {
	if s.split.isAttached && s.GetRegionShardCount() > s.shard {
		return nil // The parent has continued alone.
	}
	round, writeCount, shardCount := s.getComparisonRound(), s.CountAppliedWrites(), s.CountShards()
	s.turn.ApplyTimer.StartEntry()
	if err := s.Ledger.Apply(entry); err != nil {
		return err
	}
	s.turn.Counters["apply_nanoseconds"] += uint64(s.turn.ApplyTimer.FinishEntry())
	s.turn.Counters["entry_bytes_applied"] += uint64(len(entry))
	if s.CountAppliedWrites() != writeCount {
		s.turn.LastWriteTime = s.turn.Now
	}
	if s.split.isProposed = false; s.CountShards() != shardCount {
		s.observeSplit()
	}
	if s.getComparisonRound() != round && !s.split.isAttached {
		s.publishFingerprint()
	}
	results, _ := s.GetResults()
	s.deferred.recordResults(results, s.turn.Now)
	if s.leader != nil {
		s.leader.observeApplied()
	} else {
		s.clock.ObserveCommitted(s.GetClock(), s.turn.Now)
	}
	s.sessions.observeApplied()
	return nil
}

// ObserveNewLeader is called when any group of the region has a new leader.
func (s *Replica) ObserveNewLeader(group int) {
	switch {
	case s.leader == nil:
	case group == s.turn.GetCoordinatorGroup():
		s.leader.cuts.requestReport()
	default:
		s.leader.credits.ResendCredits(group)
	}
}

// RunUrgentReplay fills a tick with steps of the replay, if the shard has no leader. It may precede Start.
func (s *Replica) RunUrgentReplay() {
	for count := 1; count < urgentReplayStepCount && s.turn.Err == nil && !s.Files.IsCurrent() && !s.turn.HasLeader(s.shard); count++ {
		s.turn.RecordFailure(archive.IgnoreMiss(s.Files.RunBackgroundWork()))
	}
}

// Tick runs timers and background work.
func (s *Replica) Tick() {
	s.RunUrgentReplay()
	s.offerCopyStep()
	s.runLedgerWork()
	s.loadHoldStates()
	if s.Files.IsCurrent() {
		s.turn.RecordFailure(archive.IgnoreMiss(s.History.IndexStagedRecords(s.turn.Tuning.CutSize)))
	}
	s.verifyKeys()
	s.followerReads.handleTick()
	s.sessions.handleTick()
	s.backfill.Tick()
	if !s.group.IsTransferring() {
		s.Files.CancelTransfer()
	}
	s.sums.Tick()
	s.archiving.PostponesMirror = s.sums.IsBusyWithNetChanges()
	if s.archiving.Tick(s.leader != nil, s.CountMismatches() == 0); s.Files.NeedsCheckpoint() {
		s.group.StartCheckpoint()
	}
	s.group.ChildNodes = s.listChildNodes()
	s.group.SetStallExpected(s.sums.IsBusyWithNetChanges())
	s.group.SetWarmingUp(s.isWarmingUp())
	if s.leader != nil {
		s.leader.handleTick()
	}
}

// ReceiveBackfillGrant takes a subscription that the shard's leader has assigned to this replica.
func (s *Replica) ReceiveBackfillGrant(grant *wire.BackfillGrant) { s.backfill.ReceiveGrant(grant) }

// Flush proposes and sends what this turn has gathered.
func (s *Replica) Flush() {
	if s.leader == nil {
		s.continueSplit()
	}
	if s.leader != nil {
		s.leader.flush()
	}
	s.sessions.flush()
}

// RestoreState implements raftgroup.StateMachine.
func (s *Replica) RestoreState(state []byte) error {
	s.sums.Reset()
	s.followerReads.dropReads()
	s.MarkUnverifiedCopy()
	err := s.Ledger.RestoreState(state)
	s.clock.ObserveCommitted(s.GetClock(), s.turn.Now)
	return err
}

// IsReadyToLead implements raftgroup.StateMachine.
func (s *Replica) IsReadyToLead() bool {
	return s.Files.IsCurrent() && s.Index.HasCompleteFilter() && !s.awaitsHoldStates()
}

// IsBacklogged implements raftgroup.StateMachine.
func (s *Replica) IsBacklogged() bool { return s.Files.IsBacklogged() }

// SyncFiles implements raftgroup.StateMachine.
func (s *Replica) SyncFiles(done func(files []byte, release func())) { s.Files.SyncFiles(done) }

// FindMissingHistory implements raftgroup.StateMachine.
func (s *Replica) FindMissingHistory(state []byte) (*wire.LogChunk, error) {
	if err := s.limitTransfer(state); err != nil {
		return nil, err
	}
	return s.Files.FindMissingHistory(state)
}

// ExtendHistory implements raftgroup.StateMachine.
func (s *Replica) ExtendHistory(chunk *wire.LogChunk) bool {
	return s.Files.ExtendHistory(s.truncateChunk(chunk))
}

// ReadHistory implements raftgroup.StateMachine.
func (s *Replica) ReadHistory(request *wire.LogChunk, sizeLimit int) ([]byte, error) {
	s.archiving.PinBase()
	return s.Files.ReadHistory(request, sizeLimit)
}

// ReceiveSegmentUpload takes a message from another replica. One that may have diverged uploads nothing.
func (s *Replica) ReceiveSegmentUpload(from config.NodeID, message *wire.SegmentUpload) {
	switch {
	case message.Chunk != nil:
		s.archiving.ReceiveChunk(from, message)
	case message.IsReply && s.leader != nil:
		s.leader.archiving.ReceiveReply(from, message)
	case !message.IsReply && s.CountMismatches() == 0:
		s.archiving.ReceiveRequest(from, message)
	}
}
