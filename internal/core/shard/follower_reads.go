package shard

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/router"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/query"
	"woodhaven.example/escrowdb/internal/wire"
)

// readProgressInterval is how often a caller learns that a follower is running its read.
const readProgressInterval = router.ResendInterval / 3

// ServeCall starts to serve a request from a node of the region, or answers NOT_LEADER.
func (s *Replica) ServeCall(from call.Caller, received *wire.Call) {
	switch {
	case s.CountShards() != s.turn.ShardCount:
		s.services.Outbox.SendReply(from.Node, received.Id, &wire.Response{Code: wire.Code_NOT_LEADER})
	case s.isSealed(received.Request):
		s.rejectAsSealed(from, received)
	case s.isServing(from, received):
		s.turn.Counters["repeated_calls_dropped"]++
	case received.Request.GetSession() != nil:
		s.sessions.serveCall(from, received)
	case s.leader != nil:
		s.leader.ServeCall(from, received)
	case received.Request.GetOperation() == wire.Operation_AUDIT_AT_CUT, received.Request.GetIsDelegated():
		deadline := s.turn.Now + time.Duration(received.TimeoutMs)*time.Millisecond
		s.followerReads.serveRead(&call.Operation{Request: received.Request, Caller: from, CallID: received.Id, Deadline: deadline})
	default:
		s.services.Outbox.SendReply(from.Node, received.Id, &wire.Response{Code: wire.Code_NOT_LEADER})
	}
}

// isServing reports whether received repeats a payment or an account read that is being served, and otherwise registers it. Other calls are
// rare, and some rely on their repeats.
func (s *Replica) isServing(from call.Caller, received *wire.Call) bool {
	switch received.Request.GetOperation() {
	case wire.Operation_OPEN, wire.Operation_DEPOSIT, wire.Operation_WITHDRAW, wire.Operation_TRANSFER, wire.Operation_HOLD,
		wire.Operation_ADJUST_HOLD, wire.Operation_CAPTURE, wire.Operation_VOID, wire.Operation_REFUND, wire.Operation_GET_ACCOUNT:
		return (s.leader != nil || received.Request.Session != nil) && !s.calls.AddCall(from.Node, received, s.turn.Now)
	default:
		return false
	}
}

// replyToRead names in a position the follower that should run an audit or a delegated page. Only the leader knows which ones run and have caught up.
func (l *Leader) replyToRead(operation *call.Operation, response *wire.Response) {
	isOffered := operation.Operation == wire.Operation_GET_POSITION || operation.IsDelegable()
	if followers := l.group.ListCurrentFollowers(); isOffered && response.Position != nil && len(followers) > 0 {
		index := len(followers) - 1
		if partition := operation.Position.GetFeedPartition().Decode(); partition.Count > l.turn.ShardCount {
			index -= partition.Index % len(followers) // The partitions of one shard share no work.
		}
		response.Position.CurrentFollower = new(uint32(followers[index]))
	}
	l.reply(operation, response)
}

// delegatePage answers with the shard's position, from which on a follower may serve the page. It calls servePage instead if no follower can,
// or one has already declined.
func (l *Leader) delegatePage(operation *call.Operation, servePage continuation) {
	if operation.IsDelegated || l.turn.ClusterVersion < version.V6 || len(l.group.ListCurrentFollowers()) == 0 {
		servePage(operation)
	} else {
		l.reader.ReplyWithPosition(operation)
	}
}

// serveAccountPage serves READ_ACCOUNTS. Final balances are the same at every later moment, so they need no quorum and no credit barrier.
func (l *Leader) serveAccountPage(operation *call.Operation) {
	respond := func(operation *call.Operation) { l.delegatePage(operation, l.reader.ReplyWithAccounts) }
	if l.reader.IsFinal(operation.CutOff.GetTimestamp()) {
		respond(operation)
	} else {
		l.serveShardRead(operation, respond)
	}
}

func (l *Leader) serveFeedPage(operation *call.Operation) {
	if l.reader.IsShortFeedPage(operation) {
		l.reader.ReplyWithArrivals(operation)
	} else {
		l.delegatePage(operation, l.reader.ReplyWithArrivals)
	}
}

// followerReads runs the audits and delegated pages that a replica received as a follower. It leaves those that it cannot finish to the leader.
type followerReads struct {
	replica *Replica
	reader  *query.Reader
	// waiting holds the pages whose position the replica has not applied.
	waiting      []*call.Operation
	progressTime time.Duration
}

func newFollowerReads(replica *Replica) *followerReads {
	f := &followerReads{replica: replica}
	f.reader = query.NewReader(query.NewEnvironment(replica.turn), replica.Ledger, f.sendReply)
	return f
}

// dropReads ends all reads without a reply, so that their callers repeat them, and empties the caches. Call it when the ledger's state is replaced.
func (f *followerReads) dropReads() {
	f.reader.Close()
	f.waiting, f.reader = nil, query.NewReader(query.NewEnvironment(f.replica.turn), f.replica.Ledger, f.sendReply)
}

func (f *followerReads) sendReply(operation *call.Operation, response *wire.Response) {
	switch counters := f.replica.turn.Counters; {
	case response.Code != wire.Code_OK:
		response = &wire.Response{Code: wire.Code_NOT_LEADER}
	case operation.IsDelegated:
		counters["follower_pages"]++
	default:
		counters["follower_audits"]++
	}
	f.replica.services.Outbox.SendReply(operation.Caller.Node, operation.CallID, response)
}

func (f *followerReads) serveRead(operation *call.Operation) {
	if !operation.IsDelegated {
		f.reader.StartAudit(operation)
	} else if !f.startIfApplied(operation) {
		f.waiting = append(f.waiting, operation)
	}
}

// startIfApplied reports whether it has started or declined the page.
func (f *followerReads) startIfApplied(operation *call.Operation) bool {
	switch r := f.replica; {
	case !r.Files.IsCurrent() || r.isDisputed() || !operation.IsDelegable():
		f.sendReply(operation, &wire.Response{Code: wire.Code_NOT_LEADER})
	case !query.HasApplied(r.Ledger, operation.Position):
		return false
	case operation.Operation == wire.Operation_READ_ARRIVALS:
		f.reader.ReplyWithArrivals(operation)
	default:
		f.reader.ReplyWithAccounts(operation)
	}
	return true
}

func (f *followerReads) handleTick() {
	r := f.replica
	f.waiting = slices.DeleteFunc(f.waiting, func(operation *call.Operation) bool {
		return operation.IsExpired(r.turn.Now) || f.startIfApplied(operation)
	})
	if f.reader.Tick(); r.turn.Now >= f.progressTime {
		f.progressTime = r.turn.Now + readProgressInterval
		for _, operation := range f.reader.ListRunning() {
			envelope := r.services.Outbox.GetEnvelope(operation.Caller.Node, false)
			envelope.RunningCallIds = append(envelope.RunningCallIds, operation.CallID)
		}
	}
}
