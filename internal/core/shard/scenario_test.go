package shard

import (
	"testing"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/router"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/payeetable"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/wire"
)

// leaderScenario steps the whole Leader of a region's only shard. It is the leader's Raft group, node and coordinator.
type leaderScenario struct {
	*shardtest.Scenario
	replica *Replica
	planner *cut.Planner
	// callCount is the number of calls, and so the ID of the last.
	callCount uint64
}

// Commands:
//
//	call [from=REGION]                    serves the request on the next lines, from a client or from the leader of REGION
//	cut                                   delivers the cut that the leader's reports allow
//	receive from=REGION                   delivers the postings of REGION, with its marker
//	owner-reply from=REGION call=N        answers a forwarded call with the response on the next lines
//	answer-barrier from=REGION nonce=N    answers a barrier without requiring a cut
func TestScenarios(t *testing.T) {
	shardtest.RunScenarios(t, 1, func(base *shardtest.Scenario) shardtest.Component {
		s, replicas := &leaderScenario{Scenario: base}, make([]*Replica, 1)
		directory := NewDirectory(payeetable.NewEnvironment(s.Turn), replicas)
		directory.StartExchange(s.Outbox)
		services := Services{Turn: s.Turn, Outbox: s.Outbox, Router: router.New(router.NewEnvironment(s.Turn), s.Outbox), Directory: directory}
		s.replica = NewReplica(services, s.Ledger)
		replicas[0], s.planner = s.replica, cut.NewPlanner(s.Turn.Region, s.Turn.RegionCount, 1, s.Turn.Tuning.CutInterval)
		return shardtest.Component{
			StartTerm: s.startTerm, Tick: s.runTick, Flush: s.endTurn, Apply: s.Ledger.Apply,
			ObserveApplied:       func() { s.replica.leader.observeApplied() },
			ReceiveRegionMessage: func(message *wire.RegionMessage) { s.replica.leader.ReceiveRegionMessage(message) },
			Commands: map[string]func(){
				"call": s.serveCall, "cut": s.deliverCut, "receive": s.deliverPostings, "owner-reply": s.deliverOwnerReply,
				"answer-barrier": func() {
					s.deliverMessage(&wire.RegionMessage{BarrierAnswer: &wire.BarrierAnswer{Nonce: s.GetRandomID("nonce")}})
				},
			},
		}
	})
}

func (s *leaderScenario) ListCurrentFollowers() []config.NodeID { return nil }
func (s *leaderScenario) GetFasterFollower() config.NodeID      { return s.Turn.Node }
func (s *leaderScenario) PostponeHandback()                     {}

func (s *leaderScenario) startTerm() {
	s.replica.EndTerm()
	s.replica.clock.ObserveCommitted(s.Ledger.GetClock(), s.Turn.Now)
	s.replica.startTerm(s)
}

func (s *leaderScenario) runTick() {
	s.replica.leader.handleTick()
	s.RunBudgets()
}

// endTurn passes on what the leader sends to its own node: reports, the router's calls, and replies.
func (s *leaderScenario) endTurn() {
	s.replica.Flush()
	for local := s.Outbox.TakeLocal(); local != nil; local = s.Outbox.TakeLocal() {
		for _, report := range local.ShardReports {
			s.planner.Observe(report)
		}
		for _, received := range local.Calls {
			s.replica.ServeCall(call.Caller{}, received)
		}
		s.replica.services.Router.ReceiveReplies(local.Replies)
		for _, reply := range local.Replies {
			if reply.Id <= s.callCount && reply.Response != nil {
				s.LogEventf("reply to call %d: %s", reply.Id, shardtest.FormatResponse(reply.Response))
			}
		}
	}
}

func (s *leaderScenario) deliverMessage(message *wire.RegionMessage) {
	message.FromRegion = uint32(s.GetRegion("from"))
	s.replica.leader.ReceiveRegionMessage(message)
}

func (s *leaderScenario) serveCall() {
	s.callCount++
	received := &wire.Call{Id: s.callCount, TimeoutMs: 10_000, Request: new(wire.Request)}
	if s.ParseInput(received.Request); s.Command.HasArg("from") {
		s.deliverMessage(&wire.RegionMessage{Calls: []*wire.Call{received}})
	} else {
		s.replica.ServeCall(call.Caller{}, received)
	}
}

func (s *leaderScenario) deliverCut() {
	s.replica.leader.cuts.sendReport(s.Outbox.GetLeaderEnvelope)
	s.endTurn()
	next, _ := s.planner.PlanCut(*s.Ledger.History.GetCut(), true)
	s.replica.leader.ReceiveCuts([]*wire.Cut{next.Encode(s.Turn.RegionCount)})
}

func (s *leaderScenario) deliverPostings() {
	origin := s.GetRegion("from")
	batch := s.ReadPostings(origin, s.Turn.Region)
	s.deliverMessage(&wire.RegionMessage{Batches: []*wire.StreamBatch{{Origin: uint32(origin), Start: batch.Start.Encode(), Records: batch.Records}}})
}

func (s *leaderScenario) deliverOwnerReply() {
	reply := &wire.Reply{Id: s.GetRandomID("call"), Response: new(wire.Response)}
	s.ParseInput(reply.Response)
	s.deliverMessage(&wire.RegionMessage{Replies: []*wire.Reply{reply}})
}

func (*leaderScenario) CountCurrentChildren() int { return 0 }
func (*leaderScenario) ListChildVoters() []uint64 { return nil }
