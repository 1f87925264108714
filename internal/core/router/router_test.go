package router

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// newLeaderlessRouter returns a Router that sends nothing, so that a test answers its calls.
func newLeaderlessRouter() *Router {
	topology := &turn.Topology{Cluster: configtest.NewCluster(1, 3, 3, "us"), ClusterVersion: version.Latest, ShardCount: 1, Leaders: make([]turn.Leader, 2)}
	return New(Environment{Clock: new(turn.Clock), Topology: topology, Counters: turn.Counters{}, Random: rand.New(rand.NewPCG(1, 1))}, nil)
}

// submitAndAnswer answers each call of request with the response for its operation. It returns nil if the request stays pending.
func submitAndAnswer(r *Router, request *wire.Request, responses map[wire.Operation]*wire.Response) (result *wire.Response) {
	request.TimeoutMs = 1000
	r.Submit(request, 0, func(_ int, response *wire.Response) { result = response })
	for range responses {
		for _, call := range r.slots {
			if call.id != 0 {
				r.receiveReply(&wire.Reply{Id: call.id, Response: responses[call.request.Operation]})
			}
		}
	}
	return result
}

func TestTimeoutFiresShortlyBeforeTheDeadline(t *testing.T) {
	for timeout, maxLead := range map[time.Duration]time.Duration{
		25 * time.Millisecond: timing.TickInterval, 100 * time.Millisecond: 10 * time.Millisecond, 2 * time.Second: 25 * time.Millisecond,
	} {
		for startTime := time.Duration(0); startTime < SweepInterval; startTime += timing.TickInterval {
			r := newLeaderlessRouter()
			r.callShard(0, new(wire.Request), time.Hour, 0, nil)
			var endTime time.Duration
			for ; endTime == 0; r.turn.Now += timing.TickInterval {
				if r.Tick(); r.turn.Now == startTime {
					r.callShard(0, new(wire.Request), startTime+timeout, 0, func(int, *wire.Response) { endTime = r.turn.Now })
				}
			}
			require.LessOrEqual(t, endTime-startTime, timeout)
			require.GreaterOrEqual(t, endTime-startTime, timeout-maxLead)
		}
	}
}

func TestPaymentLookupWithALostTokenFails(t *testing.T) {
	r := newLeaderlessRouter()
	lost := token.Position{Origin: r.turn.Cluster.GetTokenOrigin(0), Timestamp: 150}
	r.turn.Cluster.AddLostPeriod(0, config.LostPeriod{After: 100, Until: 200}, time.Unix(0, 300))
	request := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: "us.a", PaymentId: "us.k", ConsistencyToken: lost.String()}
	response := submitAndAnswer(r, request, map[wire.Operation]*wire.Response{wire.Operation_GET_PAYMENT: {Code: wire.Code_NOT_FOUND}})
	require.Equal(t, wire.Code_RESTORED, response.Code)
}

func TestSlotsShrinkAfterABurst(t *testing.T) {
	const burstSize = 1000
	r, answerCounts := newLeaderlessRouter(), map[int]int{}
	startCall := func(index int) uint64 {
		return r.addCall(0, new(wire.Request), time.Hour, index, func(index int, _ *wire.Response) { answerCounts[index]++ }).id
	}
	answerCalls := func(ids ...uint64) {
		for _, id := range ids {
			r.ReceiveReplies([]*wire.Reply{{Id: id, Response: new(wire.Response)}})
		}
		r.turn.Now += SweepInterval
		r.Tick()
	}
	var ids []uint64
	for index := range burstSize {
		ids = append(ids, startCall(index))
	}
	answerCalls(ids[:burstSize-1]...)
	require.Len(t, r.slots, burstSize)
	laterID := startCall(burstSize)
	answerCalls(ids[burstSize-1])
	require.Len(t, r.slots, 1)

	// Repeated replies and resends may name the removed slots.
	r.resendIDs = ids[burstSize-1:]
	require.False(t, r.resendCalls())
	answerCalls(append(ids, laterID)...)
	require.Zero(t, r.countPending())
	for index := range burstSize + 1 {
		require.Equal(t, 1, answerCounts[index], "call %d", index)
	}
}
