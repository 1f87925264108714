package shard

import (
	"time"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/router"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/query"
	"woodhaven.example/escrowdb/internal/wire"
)

// auditProgressInterval is how often a caller learns that a follower is running its audit.
const auditProgressInterval = router.ResendInterval / 3

// ServeCall starts to serve a request from a node of the region, or answers NOT_LEADER.
func (s *Replica) ServeCall(from call.Caller, received *wire.Call) {
	switch {
	case s.CountShards() != s.turn.ShardCount:
		s.services.Outbox.SendReply(from.Node, received.Id, &wire.Response{Code: wire.Code_NOT_LEADER})
	case received.Request.GetSession() != nil:
		s.sessions.serveCall(from, received)
	case s.leader != nil:
		s.leader.ServeCall(from, received)
	case received.Request.GetOperation() == wire.Operation_AUDIT_AT_CUT:
		deadline := s.turn.Now + time.Duration(received.TimeoutMs)*time.Millisecond
		s.audits.auditor.StartAudit(&call.Operation{Request: received.Request, Caller: from, CallID: received.Id, Deadline: deadline})
	default:
		s.services.Outbox.SendReply(from.Node, received.Id, &wire.Response{Code: wire.Code_NOT_LEADER})
	}
}

// replyToRead names in a position the follower that should run an audit. Only the leader knows which ones run and have caught up.
func (l *Leader) replyToRead(operation *call.Operation, response *wire.Response) {
	if followers := l.group.ListCurrentFollowers(); operation.Operation == wire.Operation_GET_POSITION && response.Position != nil && len(followers) > 0 {
		response.Position.CurrentFollower = new(uint32(followers[len(followers)-1]))
	}
	l.reply(operation, response)
}

// followerAudits runs the audits that a replica received as a follower. It leaves those that it cannot finish to the leader.
type followerAudits struct {
	services     Services
	auditor      *query.Auditor
	progressTime time.Duration
}

func newFollowerAudits(services Services, state *ledger.Ledger) *followerAudits {
	reply := func(operation *call.Operation, response *wire.Response) {
		if response.Code == wire.Code_OK {
			services.Turn.Counters["follower_audits"]++
		} else {
			response = &wire.Response{Code: wire.Code_NOT_LEADER}
		}
		services.Outbox.SendReply(operation.Caller.Node, operation.CallID, response)
	}
	return &followerAudits{services: services, auditor: query.NewAuditor(query.NewEnvironment(services.Turn), state, reply)}
}

func (a *followerAudits) handleTick() {
	a.auditor.Tick()
	if now := a.services.Turn.Now; now >= a.progressTime {
		a.progressTime = now + auditProgressInterval
		for _, operation := range a.auditor.ListRunning() {
			envelope := a.services.Outbox.GetEnvelope(operation.Caller.Node, false)
			envelope.RunningCallIds = append(envelope.RunningCallIds, operation.CallID)
		}
	}
}
