package replica

import (
	"time"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/raftgroup"
	"woodhaven.example/escrowdb/internal/walltime"
	"woodhaven.example/escrowdb/internal/wire"
)

// netStallPeriod is how long after the first batch of a net change the replicas expect their leader to be slow.
const netStallPeriod = 6 * time.Second

// shardReplica is a replica of one shard. It implements raftgroup.StateMachine.
type shardReplica struct {
	*ledger.Ledger
	host  *Host
	shard int
	group *raftgroup.Group
	// leader is nil unless this replica leads.
	leader     *shardLeader
	clock      walltime.ShardClock
	comparison comparison
	deferred   deferredWrites
	// readyNets is indexed by peer and origin, and readyTime is when they were last worked on.
	readyNets [config.MaxRegions][config.MaxRegions]summedRange
	readyTime time.Duration
	// netFreeTime is when the ledger was last absorbing no net change.
	netFreeTime time.Duration
}

func (s *shardReplica) getGroup() *raftgroup.Group { return s.group }

func (s *shardReplica) start() (err error) {
	s.clock.ObserveCommitted(s.GetClock(), s.host.now)
	s.group, err = s.host.startGroup(s.shard, s, func(leading bool) {
		if s.leader = nil; leading {
			s.leader = newShardLeader(s)
		} else {
			s.SetObserver(nil)
		}
	})
	return err
}

// CanApply implements raftgroup.StateMachine.
func (s *shardReplica) CanApply() bool {
	return s.host.err == nil && s.IsCurrent() && !s.IsBacklogged()
}

// Apply implements raftgroup.StateMachine.
func (s *shardReplica) Apply(entry []byte) error {
	round := s.getComparisonRound()
	if err := s.Ledger.Apply(entry); err != nil {
		return err
	}
	if s.getComparisonRound() != round {
		s.publishFingerprint()
	}
	results, _ := s.GetResults()
	s.deferred.recordResults(results, s.host.now)
	if s.leader != nil {
		s.leader.handleApplied()
	} else {
		s.clock.ObserveCommitted(s.GetClock(), s.host.now)
	}
	return nil
}

func (s *shardReplica) observeNewLeader(group int) {
	switch {
	case s.leader == nil:
	case group == s.host.getCoordinatorGroup():
		s.leader.cuts.sendReport()
	default:
		s.leader.credits.resendCredits(group)
	}
}

func (s *shardReplica) handleTick() {
	s.host.recordFailure(s.RunBackgroundWork())
	if !s.IsAbsorbingNets() {
		s.netFreeTime = s.host.now
	}
	s.group.SetStallExpected(s.isBusyWithNets())
	s.host.recordFailure(s.keepNetsReady())
	if s.leader != nil {
		s.leader.handleTick()
	}
}

func (s *shardReplica) isBusyWithNets() bool {
	return s.netFreeTime < s.host.now && s.host.now < s.netFreeTime+netStallPeriod
}

func (s *shardReplica) flush() {
	if s.leader != nil {
		s.leader.flush()
	}
}

// shardLeader is the volatile state of a shard's leader for one term. Nothing in it must survive: callers repeat
// their calls to the next leader, and streams resume from committed cursors.
type shardLeader struct {
	host    *Host
	shard   int
	ledger  *ledger.Ledger
	group   *raftgroup.Group
	replica *shardReplica

	proposer    proposer
	credits     creditExchange
	cuts        cutTracker
	links       linkTable
	replication replication
	barrier     barrier
	borrowing   borrowing
	lending     lending
	placer      *placer
	forwarder   forwarder
	expiry      holdExpiry
	freezes     freezeTracker
	statements  statementRunner
	audits      []runningAudit
	noticeTime  time.Duration

	// Buffers that are reused between writes.
	write        ledger.Write
	detailBuffer []byte
	nameBuffer   []byte
}

func newShardLeader(replica *shardReplica) *shardLeader {
	l := &shardLeader{host: replica.host, shard: replica.shard, ledger: replica.Ledger, group: replica.group, replica: replica}
	l.proposer = proposer{shardLeader: l}
	l.credits = newCreditExchange(l)
	l.cuts = newCutTracker(l)
	l.links = newLinkTable(l)
	l.replication = newReplication(l)
	l.barrier = newBarrier(l)
	l.borrowing = newBorrowing(l)
	l.lending = newLending(l)
	l.placer = newPlacer(l)
	l.forwarder = newForwarder(l)
	l.expiry = holdExpiry{shardLeader: l}
	l.freezes = freezeTracker{shardLeader: l}
	l.statements = statementRunner{shardLeader: l}
	return l
}

// handleApplied reacts to the entry that the ledger has just applied, which is the oldest proposal in flight.
func (l *shardLeader) handleApplied() {
	applied := l.proposer.takeApplied()
	l.replication.throttle.observeCommit(l.host.now-applied.openTime, l.host.now)
	writeResults, grantResults := l.ledger.GetResults()
	for index, operation := range applied.writes {
		if index%ledger.PrefetchBatchSize == 0 {
			prefetchOperations(applied.writes[index:])
		}
		l.finishWrite(operation, &writeResults[index])
	}
	for index, grant := range applied.grants {
		l.lending.finishGrant(grant, grantResults[index])
	}
	l.expiry.handleApplied()
	l.credits.handleApplied()
	l.replication.handleApplied()
	if l.cuts.handleApplied() {
		l.barrier.pollAnswers()
		l.borrowing.markAllDue()
		l.replication.sendBatches()
	}
}

func (l *shardLeader) handleTick() {
	l.credits.handleTick()
	l.cuts.handleTick()
	l.links.handleTick()
	l.replication.handleTick()
	l.barrier.pollAnswers()
	l.borrowing.handleTick()
	l.lending.handleTick()
	l.forwarder.handleTick()
	l.expiry.handleTick()
	l.freezes.handleTick()
	l.statements.handleTick()
	l.continueAudits()
}

func (l *shardLeader) flush() {
	l.host.announceLeadership(l.shard, l.group.GetTerm(), &l.noticeTime)
	l.borrowing.flush()
	l.placer.flush()
	l.barrier.flush()
	l.links.flush()
	l.cuts.flush()
	l.proposer.flush()
}

func (l *shardLeader) receiveRegionMessage(message *wire.RegionMessage) {
	peer := int(message.FromRegion)
	if peer == l.host.region {
		return
	}
	if int(message.ToRegion) != l.host.region {
		l.host.counters["messages_relayed"]++
		l.links.sendDirect(int(message.ToRegion), message, false)
		return
	}
	if message.Status != nil {
		l.links.receiveStatus(peer, message.Status)
	}
	if message.IsFollowerAck {
		l.links.receiveFollowerAck(peer)
	}
	for _, batch := range message.Batches {
		l.replication.receiveBatch(peer, batch)
	}
	if message.BarrierNonce != 0 {
		l.barrier.answerPeer(peer, message.BarrierNonce)
	}
	if message.BarrierAnswer != nil {
		l.barrier.receiveAnswer(peer, message.BarrierAnswer)
	}
	for _, request := range message.BorrowRequests {
		l.lending.receiveRequest(peer, request, message.SeenTimestamp)
	}
	for _, hint := range message.Hints {
		l.placer.receiveHint(hint)
	}
	for _, call := range message.Calls {
		l.serveCall(caller{isRegion: true, region: peer}, call)
	}
	for _, reply := range message.Replies {
		l.forwarder.receiveReply(reply)
	}
}
