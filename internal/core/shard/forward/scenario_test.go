package forward_test

import (
	"testing"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/router"
	"woodhaven.example/escrowdb/internal/core/shard/forward"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/wire"
)

// Commands:
//
//	forward id=ID [timeout=DURATION]
//	reply call=N [empty] [origin=INDEX]
func TestScenarios(t *testing.T) {
	shardtest.RunScenarios(t, 1, func(s *shardtest.Scenario) shardtest.Component {
		var forwarder *forward.Forwarder
		receiveReply := func() {
			reply := &wire.Reply{Id: s.GetRandomID("call"), Response: new(wire.Response)}
			if s.Command.HasArg("empty") {
				reply.Response = nil
			} else if s.Command.HasArg("origin") {
				reply.Response.Origin = uint32(s.GetInteger("origin"))
			}
			if operation := forwarder.FinishCall(reply); operation != nil {
				s.LogEventf("the reply answers %s", operation.PaymentId)
			} else {
				s.LogEventf("the reply is ignored")
			}
		}
		var sweepTimer timing.Timer
		return shardtest.Component{
			StartTerm: func() { forwarder = forward.New(forward.NewEnvironment(s.Turn), s.Links, s.LogReply) },
			Tick: func() {
				if sweepTimer.TryFire(s.Turn.Now, router.SweepInterval) {
					forwarder.SweepCalls()
				}
			},
			Commands: map[string]func(){
				"forward": func() { forwarder.ForwardOperation(s.NewOperation(&wire.Request{PaymentId: s.GetString("id")})) },
				"reply":   receiveReply,
			},
		}
	})
}
