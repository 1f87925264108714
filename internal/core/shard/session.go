package shard

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/query"
	"woodhaven.example/escrowdb/internal/core/waitqueue"
	"woodhaven.example/escrowdb/internal/wire"
)

// sessionReads answers the reads with consistency=session from a replica's applied state, whether it leads or not. It needs no quorum
// round, watches no account, and asks another shard only about an old reservation. A replica that cannot answer says NOT_LEADER, and the router tries another.
type sessionReads struct {
	replica *Replica
	reader  *query.Reader
	// waiters lack a posting that their token names.
	waiters []*progressWaiters
	// gatewayReads wait for the next commit of this leader, if one is coming; see flush.
	gatewayReads waitqueue.Queue[*call.Operation]
	sweepTimer   timing.Timer
	// clockSamples is in ascending order.
	clockSamples []clockSample
}

// clockSample says that every reservation with a higher timestamp than clock was committed after time.
type clockSample struct {
	time  time.Duration
	clock cut.Timestamp
}

func newSessionReads(replica *Replica) *sessionReads {
	s := &sessionReads{replica: replica}
	s.reader = query.NewReader(query.NewEnvironment(replica.turn), replica.Ledger, s.sendReply)
	return s
}

func (s *sessionReads) serveCall(from call.Caller, received *wire.Call) {
	r := s.replica
	operation := &call.Operation{
		Request: received.Request, Caller: from, CallID: received.Id, Times: received.Times.StampArrival(r.turn.Now),
		Deadline: r.turn.Now + time.Duration(received.TimeoutMs)*time.Millisecond,
	}
	if r.leader != nil && r.turn.IsGateway(from.Node) {
		s.gatewayReads.AddItem(operation, operation.Deadline)
	} else {
		s.serveRead(operation)
	}
}

// flush answers the reads from gateways, unless a commit is coming. Their replies then share a packet with those of its writes.
func (s *sessionReads) flush() {
	if leader := s.replica.leader; leader == nil || leader.proposer.CountEntries() == 0 {
		s.pollWaiters(&s.gatewayReads)
	}
}

func (s *sessionReads) canAnswer() bool {
	r := s.replica
	return r.group != nil && r.turn.Err == nil && r.Files.IsCurrent() && r.CountShards() == r.turn.ShardCount && !r.isDisputed() &&
		r.group.IsFreshSince(r.turn.Now-timing.MaxSessionLag)
}

func (s *sessionReads) serveRead(operation *call.Operation) {
	switch r := s.replica; {
	case operation.IsExpired(r.turn.Now):
	case !s.canAnswer():
		s.declineRead(operation)
	case s.deferUntilCovered(operation):
	case r.leader == nil && r.hasOverdueHold(operation.Account): // Only the leader can expire it.
		s.declineRead(operation)
	case r.leader != nil && r.leader.hasOverdueHolds() && r.leader.expireAccountHolds([]string{operation.Account}, func() { s.readAccount(operation) }):
	default:
		s.readAccount(operation)
	}
}

// readAccount first asks the deciders of the account's old reservations, since their transactions may be confirmed for longer than timing.MaxSessionLag.
func (s *sessionReads) readAccount(operation *call.Operation) {
	switch key, hasOld := s.findOldReservation(operation.Account); {
	case !hasOld:
		s.readSettledAccount(operation)
	case s.replica.leader == nil:
		s.declineRead(operation)
	default:
		s.replica.leader.participant.AwaitParts(key, operation.Deadline, func() { s.readSettledAccount(operation) })
	}
}

// findOldReservation reports whether an account has a reservation that is not known to be younger than timing.MaxSessionLag.
func (s *sessionReads) findOldReservation(accountID string) (key postings.AccountKey, hasOld bool) {
	r := s.replica
	if r.Reservations.IsEmpty() {
		return 0, false
	}
	limit := cut.Timestamp(math.MaxUint64)
	if s.dropOldSamples(); len(s.clockSamples) > 0 {
		limit = s.clockSamples[0].clock + 1
	}
	key, exists := r.Accounts.FindAccount([]byte(accountID))
	return key, exists && r.Reservations.HasReservationBefore(key, limit)
}

func (s *sessionReads) dropOldSamples() {
	s.clockSamples = slices.DeleteFunc(s.clockSamples, func(sample clockSample) bool { return sample.time < s.replica.turn.Now-timing.MaxSessionLag })
}

// sampleClock leaves half of timing.MaxSessionLag to the replica's own lag.
func (s *sessionReads) sampleClock() {
	s.dropOldSamples()
	if r, sampleTime := s.replica, s.replica.turn.Now-timing.MaxSessionLag/2; r.group.IsFreshSince(sampleTime) {
		s.clockSamples = append(s.clockSamples, clockSample{sampleTime, r.GetClock()})
	}
}

func (s *sessionReads) readSettledAccount(operation *call.Operation) {
	if !s.reader.DeferAccountRead(operation, s.replyWithAccount) {
		s.replyWithAccount(operation)
	}
}

// replyWithAccount requires that the replica has covered the operation's token.
func (s *sessionReads) replyWithAccount(operation *call.Operation) {
	r := s.replica
	key, found := r.Accounts.FindAccount([]byte(operation.Account))
	switch {
	case !s.canAnswer(), !found && r.leader == nil:
		s.declineRead(operation)
		return
	case !found: // Only a linearizable read may deny that an account exists.
		r.leader.serveRead(operation, s.replyWithAccount)
		return
	}
	response, err := s.reader.NewAccountResponse(operation, new(r.Accounts.GetAccount(key)))
	if s.reader.HandleError(operation, err, s.replyWithAccount) {
		return
	}
	if r.turn.Counters["session_reads"]++; r.leader != nil {
		r.leader.placer.Policy.ObserveRead(key)
	} else {
		r.turn.Counters["follower_session_reads"]++
	}
	response.Position = s.buildPosition()
	s.sendReply(operation, response)
}

// buildPosition describes the applied state for the read's token. It names the last postings, and not the later clock or cut: an idle
// region cuts only once a second, for which a read in another region would wait.
func (s *sessionReads) buildPosition() *wire.Position {
	r := s.replica
	position := &wire.Position{
		Cut: make([]uint64, r.turn.RegionCount), LatestTimestamp: r.History.GetLatest(r.turn.Region), ArrivalCount: r.History.GetArrivalCount(),
	}
	for origin := range position.Cut {
		if origin != r.turn.Region {
			position.Cut[origin] = min(r.History.GetCut().Vector[origin], r.History.GetLatest(origin))
		}
	}
	return position
}

func (s *sessionReads) declineRead(operation *call.Operation) {
	s.replica.turn.Counters["session_reads_declined"]++
	s.sendReply(operation, &wire.Response{Code: wire.Code_NOT_LEADER})
}

// sendReply adds no packet under load: the outbox sends a read's reply with those of the next commit.
func (s *sessionReads) sendReply(operation *call.Operation, response *wire.Response) {
	r := s.replica
	r.calls.RemoveCall(operation)
	response.RestoreCount = r.turn.Cluster.CountRestores()
	r.services.Outbox.SendReply(operation.Caller.Node, operation.CallID, response).Times = operation.Times.StampAnswer(r.turn.Now)
}

// observeApplied follows each entry.
func (s *sessionReads) observeApplied() {
	s.resumeWaiters(false)
	s.pollWaiters(&s.gatewayReads)
}

func (s *sessionReads) pollWaiters(waiters *waitqueue.Queue[*call.Operation]) {
	waiters.ResumeAll(s.replica.turn.Now, s.serveRead)
}

// handleTick drops the expired reads, and declines the others if the replica has fallen behind.
func (s *sessionReads) handleTick() {
	if s.replica.turn.ClusterVersion >= version.V6 {
		s.replica.group.EnableFreshness()
	}
	if s.reader.Tick(); s.sweepTimer.TryFire(s.replica.turn.Now, timing.MaxSessionLag/10) {
		s.sampleClock()
		s.resumeWaiters(!s.canAnswer())
		for _, waiters := range s.waiters {
			waiters.reads.ExpireItems(s.replica.turn.Now)
		}
		s.pollWaiters(&s.gatewayReads)
	}
}
