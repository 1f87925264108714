package outbox

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	gatewayTestStep = 50 * time.Microsecond
	testCommitTime  = 3 * time.Millisecond
)

// gatewayRegion has a leader on node 0, which commits the writes of each round after testCommitTime and answers reads at once.
// Each gateway has its own distance from the leader.
type gatewayRegion struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	leader *gatewayTestNode
	// nodes is indexed by node, and gateways is its tail.
	nodes, gateways []*gatewayTestNode
	events          map[time.Duration][]func()
	queued          []config.NodeID
	roundTime       time.Duration
	result          gatewayResult
}

type gatewayResult struct{ batchCount, answerCount, callCount, replyCount int }

type gatewayTestNode struct {
	*Outbox
	region    *gatewayRegion
	linkDelay time.Duration
}

func newGatewayRegion(t *testing.T, gatewayCount int) *gatewayRegion {
	settings := configtest.NewCluster(1, config.ReplicaCount+gatewayCount, config.ReplicaCount, "us")
	for index := range gatewayCount {
		settings.Regions[0].Nodes[config.ReplicaCount+index].Gateway = true
	}
	r := &gatewayRegion{t: t, random: rand.New(rand.NewPCG(1, 2)), events: map[time.Duration][]func(){}}
	for id := range settings.IterateNodes() {
		node := &gatewayTestNode{region: r, linkDelay: r.drawDuration(time.Millisecond)}
		node.Outbox = New(NewEnvironment(turn.NewContext(settings, id, turn.NewSingleCoreTuning(), nil, slog.New(slog.DiscardHandler))), node)
		r.nodes = append(r.nodes, node)
	}
	r.leader, r.gateways = r.nodes[0], r.nodes[config.ReplicaCount:]
	return r
}

func (r *gatewayRegion) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1+r.random.Int64N(int64(limit/gatewayTestStep))) * gatewayTestStep
}

func (r *gatewayRegion) scheduleEvent(delay time.Duration, run func()) {
	r.events[r.now+delay] = append(r.events[r.now+delay], run)
}

func (n *gatewayTestNode) Send(to config.NodeID, _ bool, payload []byte) {
	r, target := n.region, n.region.nodes[to.Index()]
	delay := r.drawDuration(400 * time.Microsecond)
	if n == r.leader {
		r.result.answerCount++
		delay += target.linkDelay
	} else {
		r.result.batchCount++
		delay += n.linkDelay
	}
	r.scheduleEvent(delay, func() {
		envelope := new(wire.Envelope)
		require.NoError(r.t, envelope.UnmarshalVT(payload))
		target.ObserveEnvelope(n.turn.Node, envelope)
		r.result.replyCount += len(envelope.Replies)
		for _, call := range envelope.Calls {
			if call.Request.IsWrite() {
				r.queued = append(r.queued, n.turn.Node)
			} else {
				target.SendReply(n.turn.Node, 0, nil)
			}
		}
	})
}

func (r *gatewayRegion) startRound() {
	writes := r.queued
	r.queued, r.roundTime = nil, r.leader.turn.Now
	r.scheduleEvent(testCommitTime, func() {
		for _, from := range writes {
			envelope := r.leader.GetWriteEnvelope(from)
			envelope.Replies = append(envelope.Replies, new(wire.Reply))
		}
	})
}

// runFor has each gateway make requestRate calls per second, half of them writes.
func (r *gatewayRegion) runFor(duration time.Duration, requestRate float64) gatewayResult {
	r.result = gatewayResult{}
	for range duration / gatewayTestStep {
		r.now += gatewayTestStep
		for _, node := range r.nodes {
			node.turn.Now = r.now
		}
		for _, run := range r.events[r.now] {
			run()
		}
		delete(r.events, r.now)
		for _, gateway := range r.gateways {
			if r.random.Float64() < requestRate*gatewayTestStep.Seconds() {
				operation := []wire.Operation{wire.Operation_OPEN, wire.Operation_GET_ACCOUNT}[r.random.IntN(2)]
				envelope := gateway.GetWriteEnvelope(r.leader.turn.Node)
				envelope.Calls = append(envelope.Calls, &wire.Call{Request: &wire.Request{Operation: operation}})
				r.result.callCount++
			}
		}
		if r.leader.turn.Now >= r.roundTime+r.leader.turn.GetRoundInterval() {
			r.startRound()
		}
		for _, node := range r.nodes {
			node.Flush(func(config.NodeID, bool, *wire.Envelope) {})
		}
	}
	return r.result
}

func TestPacketsDependOnTheGatewaysAndNotOnTheirRequests(t *testing.T) {
	const duration = time.Second
	for gatewayCount, interval := range map[int]time.Duration{2: 4200 * time.Microsecond, 16: maxBatchInterval} {
		for _, requestRate := range []float64{500, 5000} {
			r := newGatewayRegion(t, gatewayCount)
			r.runFor(spacingPeriod, requestRate)
			result := r.runFor(duration, requestRate)
			require.Equal(t, interval, r.leader.turn.BatchInterval)
			require.LessOrEqual(t, result.batchCount, gatewayCount*int(duration/interval+1))
			require.LessOrEqual(t, result.answerCount, result.batchCount+gatewayCount)
			require.InEpsilon(t, result.callCount, result.replyCount, 0.02)
		}
	}
}

func TestIdleGatewaySendsAtOnce(t *testing.T) {
	r := newGatewayRegion(t, 16)
	r.runFor(time.Second, 500)
	require.Positive(t, r.leader.turn.BatchInterval)
	r.runFor(time.Second, 0)
	require.Zero(t, r.leader.turn.BatchInterval)
	envelope := r.gateways[0].GetWriteEnvelope(r.leader.turn.Node)
	envelope.Calls = append(envelope.Calls, &wire.Call{Request: &wire.Request{Operation: wire.Operation_OPEN}})
	require.Equal(t, 1, r.runFor(gatewayTestStep, 0).batchCount)
}

func TestGatewaySendsTheBatchesOfAllLeadersInOneTurn(t *testing.T) {
	const duration = time.Second
	r := newGatewayRegion(t, 1)
	gateway, batchCounts := r.gateways[0], map[int]int{}
	for now := gatewayTestStep; now <= duration; now += gatewayTestStep {
		gateway.turn.Now, r.result = now, gatewayResult{}
		for index, leader := range r.nodes[:config.ReplicaCount] {
			// Each leader gets its first call at another time, and states the same interval.
			if now > time.Duration(index)*(maxBatchInterval+time.Millisecond) {
				gateway.ObserveEnvelope(leader.turn.Node, &wire.Envelope{BatchIntervalUs: uint32(maxBatchInterval.Microseconds())})
				envelope := gateway.GetWriteEnvelope(leader.turn.Node)
				envelope.Calls = append(envelope.Calls, &wire.Call{Request: &wire.Request{Operation: wire.Operation_OPEN}})
			}
		}
		if gateway.Flush(func(config.NodeID, bool, *wire.Envelope) {}); now > duration/10 && r.result.batchCount > 0 {
			batchCounts[r.result.batchCount]++
		}
	}
	require.Len(t, batchCounts, 1, "the turns by their number of batches: %v", batchCounts)
	require.InDelta(t, int(duration*9/10/maxBatchInterval), batchCounts[config.ReplicaCount], 1)
}
