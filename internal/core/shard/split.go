package shard

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// childLister is what a leader knows about the learners that will be its child's replicas.
type childLister interface {
	CountCurrentChildren() int
	ListChildVoters() []uint64
}

// splitState is a replica's volatile part in a split. Between the region's decision and the shard's split it has no Leader, and the Raft
// leader proposes only the two commands that are left.
type splitState struct {
	// isAttached means that the replica is of a child, and a learner of its parent's group.
	isAttached bool
	// isProposed means that one of those commands is in flight.
	isProposed bool
	// logLimits has the lengths of the history logs in the last snapshot that an attached replica has accepted.
	logLimits []uint64
}

// MarkAttached must precede Start in a learner of the parent's group.
func (s *Replica) MarkAttached() { s.split.isAttached = true }

// IsAttached reports whether MarkAttached has been called.
func (s *Replica) IsAttached() bool { return s.split.isAttached }

// GetRegionShardCount returns the shard count that the region has reached according to this replica's state.
func (s *Replica) GetRegionShardCount() int {
	if s.GetPendingSplit().GetIsDetached() {
		return 2 * s.CountShards()
	}
	return s.CountShards()
}

// ObserveShardCount is called when the node's shard count has risen. All that a leader or a reader holds refers to the previous one.
func (s *Replica) ObserveShardCount() {
	s.sessions = newSessionReads(s)
	if s.followerReads.dropReads(); s.group != nil {
		s.group.RestartTerm()
	}
}

// isWarmingUp ignores the sums of an attached replica, which the split discards. They may wait for an opening from a region that has already split.
func (s *Replica) isWarmingUp() bool {
	if s.split.isAttached {
		return s.services.Directory.IsFilling() || !s.IsReadyToLead() || !s.CanApply()
	}
	return s.services.Directory.IsFilling() || s.sums.IsRebuilding()
}

// listChildNodes returns the nodes of the child that the next split of this state creates, if it is placed.
func (s *Replica) listChildNodes() []config.NodeID {
	if child := s.shard + s.CountShards(); s.shard < s.CountShards() && s.turn.IsShardGroup(child) {
		return s.turn.Placement[s.turn.Region][child][:config.ReplicaCount]
	}
	return nil
}

// continueSplit starts the term of a Raft leader, or proposes the next command that brings its state to the node's shard count.
func (s *Replica) continueSplit() {
	if s.group == nil || !s.group.IsLeading() || s.split.isProposed {
		return
	}
	switch shardCount := s.CountShards(); {
	case s.GetRegionShardCount() > s.turn.ShardCount: // The node adopts that count once its configuration has the children.
	case shardCount == s.turn.ShardCount:
		s.startTerm(s.group)
	case !s.GetPendingSplit().GetIsDetached():
		s.split.isProposed = s.group.Propose(ledger.AppendDetach(nil, shardCount))
	case s.shard >= shardCount || s.turn.Leaders[s.shard+shardCount].Term != 0:
		// Until its child has a leader, the parent keeps the state that any learner may still need.
		s.split.isProposed = s.group.Propose(ledger.AppendSplit(nil, shardCount))
	}
}

// observeSplit follows the entry that has split the shard.
func (s *Replica) observeSplit() {
	s.turn.Counters["shard_splits"]++
	if s.History.MayLackHistory() {
		s.turn.Counters["shard_splits_without_history"]++
	}
	s.turn.Logger.Info("split a shard", "shard", s.shard, "shard_count", s.CountShards())
	s.sums.Reset()
	s.followerReads.dropReads()
	s.archiving.RequestRestorePoint()
}

// limitTransfer keeps an attached replica from a snapshot of its parent after the split, whose logs differ from the child's.
func (s *Replica) limitTransfer(encoded []byte) error {
	if !s.split.isAttached {
		return nil
	}
	state, lengths, err := history.DecodeState(encoded, s.shard, s.History.GetLogTable())
	if err == nil && int(state.Layout.GetShardCount()) > s.shard {
		return fmt.Errorf("the parent of shard %d has been split", s.shard)
	}
	s.split.logLimits = lengths
	return err
}

// truncateChunk drops what an attached replica's snapshot does not need, since the sender may have appended that after the split.
func (s *Replica) truncateChunk(chunk *wire.LogChunk) *wire.LogChunk {
	if limit := history.GetElement(s.split.logLimits, int(chunk.Log)); s.split.isAttached && chunk.ImageChecksum == 0 {
		chunk.Data = chunk.Data[:min(uint64(len(chunk.Data)), limit-min(limit, chunk.Offset))]
	}
	return chunk
}

// proposePause follows the command of a cut.
func (t *cutTracker) proposePause(next *wire.Cut) {
	if next.PausedShardCount != 0 {
		open := t.proposer.OpenCommand()
		open.Entry = ledger.AppendPause(open.Entry, t.children.ListChildVoters())
	}
}

// getSplitReadiness returns nil unless the child could elect a leader.
func (t *cutTracker) getSplitReadiness() *wire.SplitReadiness {
	if t.children.CountCurrentChildren() <= config.ReplicaCount/2 {
		return nil
	}
	pending := t.ledger.GetPendingSplit()
	return &wire.SplitReadiness{
		MembershipVersion: t.topology.Cluster.Regions[t.topology.Region].Version,
		IsDrained: pending != nil && slices.Equal(pending.ChildVoters, t.children.ListChildVoters()) &&
			t.credits.GetClosedTimestamp() == t.ledger.GetClock(),
	}
}

// postponeWrite takes a write that the ledger has not decided, since it was paused.
func (l *Leader) postponeWrite(operation *call.Operation) {
	l.borrower.DequeueDebit(operation)
	operation.BlockState = call.Unblocked
	if l.ledger.Accounts.IsForeignID([]byte(operation.Account)) {
		l.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "account %q has left shard %d in a split", operation.Account, l.shard)
		return
	}
	l.pausedWrites = append(l.pausedWrites, operation)
}

// resumePausedWrites serves the writes that have waited for a pause, if that has ended without a split. After a split, their routers repeat them.
func (l *Leader) resumePausedWrites() {
	if len(l.pausedWrites) == 0 {
		return
	}
	if l.ledger.GetPendingSplit() != nil {
		if l.pausedWrites[0].IsExpired(l.turn.Now) {
			l.pausedWrites = slices.DeleteFunc(l.pausedWrites, func(operation *call.Operation) bool { return operation.IsExpired(l.turn.Now) })
		}
		return
	}
	writes := l.pausedWrites
	l.pausedWrites = nil
	for _, operation := range writes {
		if !operation.IsExpired(l.turn.Now) {
			l.serveOperation(operation)
		}
	}
}

// repeatRequestsAfterSplit takes a status of peer. Until its first one, that region may have had another shard count, and dropped all messages.
func (l *Leader) repeatRequestsAfterSplit(peer int, update link.Update) {
	if update.Previous == nil && l.turn.Cluster.GetSplitState(peer) == config.SplitCommitted {
		l.barrier.RepeatBarrier()
		l.borrower.RepeatRequests(peer)
		l.forwarder.RepeatCalls(peer)
	}
}
