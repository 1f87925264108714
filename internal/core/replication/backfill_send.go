package replication

import (
	"cmp"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// sendCostDivisor is how much cheaper than backfillByteCost it is to encrypt and send a byte.
	sendCostDivisor = 3
	// ungrantedWindowSize applies while the receiver has granted no window.
	ungrantedWindowSize = 64 << 10
)

// FollowerLister is the Raft group of a leader.
type FollowerLister interface {
	ListCurrentFollowers() []config.NodeID
}

// backfillAssignment is a leader's choice of the replica that serves one subscription. Its zero value is no subscription.
type backfillAssignment struct {
	id   uint64
	node config.NodeID
	// offset is the peer's cursor, and progressTime when that last moved or the peer last had batches waiting.
	offset       uint64
	progressTime time.Duration
	gapPass      uint32
}

// forwardBackfillGrant passes the subscription for origin in a new status of peer to the replica that serves it.
func (r *Replicator) forwardBackfillGrant(peer, origin int) {
	assignment, status := &r.outgoing[peer][origin].backfill, r.getPeerCatchUp(peer, origin)
	if !status.GetSubscribesBackfill() || !r.links.IsDirect(peer) {
		*assignment = backfillAssignment{}
		return
	}
	offset := status.MissingStart.GetOffset()
	if offset > assignment.offset || status.HasQueuedBackfill {
		assignment.progressTime = r.turn.Now
	}
	// A sender gets the time to repair a loss by itself.
	isStalled := r.turn.Now-assignment.progressTime >= 2*replicationLimits.ResendTimeout
	if assignment.id == 0 || offset < assignment.offset || isStalled {
		if node := r.selectBackfillSender(assignment); assignment.id == 0 || offset < assignment.offset || node != assignment.node {
			*assignment = backfillAssignment{id: r.turn.Random.Uint64() | 1, node: node, progressTime: r.turn.Now}
		}
	}
	grant := &wire.BackfillGrant{
		Shard: uint32(r.shard), Receiver: r.links.GetStatus(peer).Leader, Status: status, AssignmentId: assignment.id,
		GapPass: assignment.gapPass, LeaderTimeMs: uint64(r.turn.Now.Milliseconds()),
	}
	if assignment.offset, assignment.gapPass = offset, 0; assignment.node == r.turn.Node {
		r.backfill.ReceiveGrant(grant)
	} else {
		envelope := r.backfill.outbox.GetEnvelope(assignment.node, false)
		envelope.BackfillGrants = append(envelope.BackfillGrants, grant)
	}
}

// selectBackfillSender returns the replica after that of previous: the followers from the last, and then the leader. All
// subscriptions start at one follower, so that the other one keeps the commits fast.
func (r *Replicator) selectBackfillSender(previous *backfillAssignment) config.NodeID {
	candidates := append([]config.NodeID{r.turn.Node}, r.group.ListCurrentFollowers()...)
	if index := slices.Index(candidates, previous.node); previous.id != 0 && index > 0 {
		return candidates[index-1]
	}
	return candidates[len(candidates)-1]
}

// BackfillSender serves the subscriptions that the shard's leader has assigned to this replica. Every replica has the same
// committed records, so it needs no leadership.
type BackfillSender struct {
	turn   Environment
	outbox *outbox.Outbox
	ledger *ledger.Ledger
	// subscriptions take turns, the first one next.
	subscriptions []*subscription
}

type subscription struct {
	peer, origin int
	sender       stream.Sender
	limits       stream.Limits
	// grant is the newest one, which arrived at grantTime.
	grant      *wire.BackfillGrant
	grantTime  time.Duration
	workingSet archive.WorkingSet
}

// NewBackfillSender returns the BackfillSender of a replica.
func NewBackfillSender(environment Environment, messages *outbox.Outbox, state *ledger.Ledger) *BackfillSender {
	return &BackfillSender{turn: environment, outbox: messages, ledger: state}
}

// ReceiveGrant starts or extends a subscription. It ignores a malformed grant.
func (s *BackfillSender) ReceiveGrant(grant *wire.BackfillGrant) {
	receiver, origin := config.NodeID(grant.Receiver), int(grant.Status.GetOrigin())
	if grant.Status == nil || origin >= s.turn.RegionCount || s.turn.Cluster.GetNode(receiver) == nil {
		return
	}
	index := slices.IndexFunc(s.subscriptions, func(other *subscription) bool { return other.peer == receiver.Region() && other.origin == origin })
	if index < 0 {
		index, s.subscriptions = len(s.subscriptions), append(s.subscriptions, &subscription{peer: receiver.Region(), origin: origin})
	}
	served, cursor := s.subscriptions[index], stream.DecodeCursor(grant.Status.MissingStart)
	if served.grant.GetAssignmentId() != grant.AssignmentId {
		served.sender = stream.Sender{}
	}
	served.sender.ReportGap(grant.GapPass)
	span := s.ledger.History.GetSpan(origin, cursor.Offset)
	if err := served.sender.Acknowledge(&span, cursor, s.turn.Now); err != nil || cursor.Offset >= span.GetEnd().Offset {
		reportStreamError(s.turn, s.ledger.GetShard(), served.peer, origin, err)
		s.subscriptions = slices.Delete(s.subscriptions, index, index+1)
		return
	}
	served.grant, served.grantTime, served.limits = grant, s.turn.Now, replicationLimits
	served.limits.WindowSize = cmp.Or(int(grant.Status.BackfillWindow), ungrantedWindowSize)
	served.limits.BatchSize = min(max(served.limits.WindowSize/4, 1), backfillStepSize)
}

// Tick ends the subscriptions whose grants have stopped, and offers a step if a batch is due.
func (s *BackfillSender) Tick() {
	s.subscriptions = slices.DeleteFunc(s.subscriptions, func(served *subscription) bool {
		return s.turn.Now-served.grantTime >= replicationLimits.ResendTimeout
	})
	if slices.ContainsFunc(s.subscriptions, s.isDue) {
		s.turn.Backfill.OfferStep(s.runStep)
	}
}

func (s *BackfillSender) getSpan(served *subscription) history.Span {
	span := s.ledger.History.GetSpan(served.origin, served.sender.GetAcknowledged())
	span.Truncate(stream.DecodeCursor(served.grant.Status.MissingEnd))
	return span
}

func (s *BackfillSender) isDue(served *subscription) bool {
	return served.sender.IsDue(new(s.getSpan(served)), served.limits, s.turn.Now)
}

// runStep is a background.Step that sends one batch.
func (s *BackfillSender) runStep() (hasMore bool) {
	index := slices.IndexFunc(s.subscriptions, s.isDue)
	if index < 0 {
		return false
	}
	served := s.subscriptions[index]
	s.subscriptions = append(slices.Delete(s.subscriptions, index, index+1), served)
	var batch stream.Batch
	var isDue bool
	err := s.ledger.History.GetArchive().RunAttempt(&served.workingSet, func() (err error) {
		batch, isDue, err = served.sender.NextBatch(new(s.getSpan(served)), served.limits, s.turn.Now)
		return err
	})
	if !isDue {
		reportStreamError(s.turn, s.ledger.GetShard(), served.peer, served.origin, err)
		return false
	}
	message := newBatchMessage(s.turn, s.ledger.GetShard(), served.peer, served.origin, &served.sender, batch)
	message.Batches[0].IsBackfill = true
	message.Batches[0].SendTimeMs = served.grant.LeaderTimeMs + uint64((s.turn.Now - served.grantTime).Milliseconds())
	envelope := s.outbox.GetEnvelope(config.NodeID(served.grant.Receiver), true)
	envelope.RegionMessages = append(envelope.RegionMessages, message)
	s.turn.Counters["backfill_bytes_sent"] += uint64(len(batch.Records))
	s.turn.Backfill.ChargeDeferredWork(time.Duration(len(batch.Records)) * backfillByteCost / sendCostDivisor)
	return slices.ContainsFunc(s.subscriptions, s.isDue)
}
