package hub

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

const testStep, testCommitTime = 500 * time.Microsecond, 4 * time.Millisecond

// testRegion has three one-core nodes per shard. A message takes one testStep. While isLoaded is set, each shard's leader sends a
// round to every other one in each answer.
type testRegion struct {
	t        *testing.T
	now      time.Duration
	nodes    []*testNode
	leaders  []*testNode
	inFlight []testMessage
	isLoaded bool
	lateness map[config.NodeID]*wire.Lateness
	isLost   func(from, to config.NodeID) bool
}

type testMessage struct {
	from, to config.NodeID
	payload  []byte
}

type testNode struct {
	*turn.Context
	region *testRegion
	outbox *outbox.Outbox
	hub    *Hub
	client *Client
	// commitTime is the end of the Raft round for the last pulse, and receiveTimes when the last round of each shard arrived.
	commitTime                            time.Duration
	receiveTimes                          map[uint32]time.Duration
	packetCount, repeatCount, answerCount int
}

func startTestRegion(t *testing.T, shardCount int) *testRegion {
	r := &testRegion{t: t, now: time.Second, isLoaded: true, lateness: map[config.NodeID]*wire.Lateness{}}
	settings := configtest.NewCluster(shardCount, config.ReplicaCount*shardCount, config.ReplicaCount, "us")
	for id := range settings.IterateNodes() {
		node := &testNode{
			Context: turn.NewContext(settings, id, turn.NewSingleCoreTuning(), nil, slog.New(slog.DiscardHandler)),
			region:  r, receiveTimes: map[uint32]time.Duration{},
		}
		for group, replicas := range node.Placement[0] {
			node.Leaders[group] = turn.Leader{Node: replicas[0], Term: 1}
		}
		node.ClusterVersion, node.outbox = version.V6, outbox.New(outbox.NewEnvironment(node.Context), node)
		node.hub = New(NewEnvironment(node.Context), node.outbox)
		node.client = NewClient(NewEnvironment(node.Context), node.outbox, r)
		r.nodes = append(r.nodes, node)
	}
	for _, leader := range r.nodes[0].Leaders[:shardCount] {
		r.leaders = append(r.leaders, r.nodes[leader.Node.Index()])
	}
	r.runFor(100 * time.Millisecond)
	return r
}

func (r *testRegion) GetLateness(node config.NodeID) *wire.Lateness { return r.lateness[node] }
func (r *testRegion) TakeReport(config.NodeID) *wire.Lateness       { return nil }

func (r *testRegion) getCoordinator() *testNode {
	return r.nodes[r.nodes[0].Leaders[len(r.leaders)].Node.Index()]
}

// runFor returns the longest time in which a leader had no round of another, apart from those that ignored lists.
func (r *testRegion) runFor(duration time.Duration, ignored ...*testNode) (longestGap time.Duration) {
	for _, node := range r.nodes {
		node.packetCount, node.answerCount = 0, 0
	}
	for range duration / testStep {
		r.now += testStep
		arrived := r.inFlight
		r.inFlight = nil
		for _, node := range r.nodes {
			node.Now = r.now
		}
		for _, message := range arrived {
			envelope := new(wire.Envelope)
			require.NoError(r.t, envelope.UnmarshalVT(message.payload))
			r.nodes[message.to.Index()].packetCount++
			r.nodes[message.to.Index()].receiveEnvelope(message.from, envelope)
		}
		for _, node := range r.nodes {
			node.endTurn()
			for source, receiveTime := range node.receiveTimes {
				if !slices.Contains(ignored, node) && !slices.Contains(ignored, r.leaders[source]) {
					longestGap = max(longestGap, r.now-receiveTime)
				}
			}
		}
	}
	return longestGap
}

func (r *testRegion) listHubs() (hubs []*testNode) {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(node *testNode) bool { return node.answerCount == 0 })
}

func (n *testNode) Send(to config.NodeID, _ bool, payload []byte) {
	if n.packetCount++; n.region.isLost == nil || !n.region.isLost(n.Node, to) {
		n.region.inFlight = append(n.region.inFlight, testMessage{n.Node, to, payload})
	}
}

func (n *testNode) receiveEnvelope(from config.NodeID, envelope *wire.Envelope) {
	for _, answer := range envelope.GetPulseAnswers() {
		n.answerCount += min(len(answer.Parts), 1)
		n.hub.ReceiveAnswer(from, answer)
	}
	for _, pulse := range envelope.GetPulses() {
		parts := new(wire.Envelope)
		require.NoError(n.region.t, parts.UnmarshalVT(pulse.Payload))
		n.client.ObservePulse(from, pulse)
		n.receiveEnvelope(from, parts)
	}
	for _, round := range envelope.GetCreditRounds() {
		require.Same(n.region.t, n.region.leaders[round.FromShard], n)
		n.receiveTimes[round.ToShard], n.commitTime = n.Now, n.Now+testCommitTime
	}
}

func (n *testNode) endTurn() {
	if slices.Contains(n.region.leaders, n) {
		n.client.Flush([]Participant{n})
	}
	n.receiveEnvelope(n.Node, n.outbox.TakeLocal())
	n.hub.Flush()
	n.receiveEnvelope(n.Node, n.outbox.TakeLocal())
	n.outbox.Flush(func(config.NodeID, bool, *wire.Envelope) {})
}

func (n *testNode) NeedsAnswer() bool          { return n.region.isLoaded }
func (n *testNode) IsCommittingPulse() bool    { return n.Now < n.commitTime }
func (n *testNode) FillReplies(EnvelopeGetter) {}
func (n *testNode) RepeatMessages()            { n.repeatCount++ }

func (n *testNode) FillAnswer(getEnvelope EnvelopeGetter) {
	for shard, leader := range n.region.leaders {
		if leader != n {
			envelope := getEnvelope(shard)
			envelope.CreditRounds = append(envelope.CreditRounds,
				&wire.CreditRound{FromShard: uint32(shard), ToShard: uint32(slices.Index(n.region.leaders, n))})
		}
	}
}

func isolateNode(node *testNode) func(from, to config.NodeID) bool {
	return func(from, to config.NodeID) bool { return from == node.Node || to == node.Node }
}

func TestLeaderHasOnePacketEachWayPerInterval(t *testing.T) {
	for _, shardCount := range []int{4, 16} {
		r := startTestRegion(t, shardCount)
		interval := r.nodes[0].Tuning.PulseInterval
		require.LessOrEqual(t, r.runFor(50*interval), interval)
		require.Equal(t, []*testNode{r.getCoordinator()}, r.listHubs())
		for _, leader := range r.leaders {
			require.Len(t, leader.receiveTimes, shardCount-1)
			require.InDelta(t, 100, leader.packetCount, 2)
		}
	}
}

func TestSaturatedHubOrLeaderSlowsThePulses(t *testing.T) {
	r := startTestRegion(t, 4)
	r.getCoordinator().Saturation = 1
	require.Equal(t, 12*time.Millisecond, r.runFor(time.Second)+testStep)
	r.getCoordinator().Saturation, r.leaders[0].Saturation = 0, 1
	require.Equal(t, 16*time.Millisecond, r.runFor(time.Second)+testStep)
	require.Len(t, r.listHubs(), 1)
}

func TestIdleRegionSendsNothing(t *testing.T) {
	r := startTestRegion(t, 4)
	r.isLoaded = false
	r.runFor(50 * time.Millisecond)
	r.runFor(time.Second)
	for _, node := range r.nodes {
		require.Zero(t, node.packetCount+node.repeatCount)
	}
}

func TestLeadersLeaveASilentHubAndReturn(t *testing.T) {
	r := startTestRegion(t, 4)
	r.isLost = isolateNode(r.getCoordinator())
	require.Less(t, r.runFor(time.Second), 60*time.Millisecond)
	require.Len(t, r.listHubs(), 1)
	require.NotContains(t, r.leaders, r.listHubs()[0])
	for _, leader := range r.leaders {
		require.Equal(t, 1, leader.repeatCount)
	}
	r.isLost = nil
	require.Less(t, r.runFor(300*time.Millisecond), 20*time.Millisecond)
	r.runFor(100 * time.Millisecond)
	require.Equal(t, []*testNode{r.getCoordinator()}, r.listHubs())
}

func TestLeaderRepeatsALostAnswerToTheSameHub(t *testing.T) {
	r := startTestRegion(t, 4)
	r.isLost = func(from, _ config.NodeID) bool { return from == r.leaders[1].Node }
	r.runFor(r.nodes[0].Tuning.PulseInterval)
	r.isLost = nil
	r.runFor(100 * time.Millisecond)
	require.Equal(t, 1, r.leaders[1].repeatCount)
	require.Len(t, r.listHubs(), 1)
}

func TestLeaderThatCannotReachTheHubUsesASecondOne(t *testing.T) {
	r := startTestRegion(t, 4)
	r.isLost = func(from, to config.NodeID) bool { return from == r.leaders[1].Node && to == r.getCoordinator().Node }
	r.runFor(100 * time.Millisecond)
	require.Less(t, r.runFor(time.Second), 30*time.Millisecond)
	require.Len(t, r.listHubs(), 2)
}

func TestSmallRegionUsesNoHub(t *testing.T) {
	r := startTestRegion(t, 2)
	for _, node := range r.nodes {
		node.Tuning.MaxDirectNodeCount = len(r.nodes)
	}
	r.runFor(50 * time.Millisecond)
	require.LessOrEqual(t, r.runFor(time.Second), r.nodes[0].Tuning.DirectInterval)
	require.Empty(t, r.listHubs())
}

func TestLeadersAreTheLastHubs(t *testing.T) {
	r := startTestRegion(t, 3)
	r.isLost = func(_, to config.NodeID) bool { return !slices.Contains(r.leaders, r.nodes[to.Index()]) }
	r.runFor(5 * time.Second)
	require.Less(t, r.runFor(time.Second), 20*time.Millisecond)
}

func TestSearchPassesManyDeadCandidatesInFewTimeouts(t *testing.T) {
	for shardCount, maxTimeoutCount := range map[int]uint64{4: 2, 16: 3} {
		r := startTestRegion(t, shardCount)
		r.isLost = func(_, to config.NodeID) bool { return !slices.Contains(r.leaders, r.nodes[to.Index()]) }
		require.Less(t, r.runFor(time.Second), 400*time.Millisecond)
		for _, leader := range r.leaders {
			require.Equal(t, maxTimeoutCount, leader.Counters["hub_timeouts"])
		}
		require.Less(t, r.runFor(time.Second), 20*time.Millisecond)
		require.Len(t, r.listHubs(), 1)
	}
}

func TestSearchEndsAtALiveCandidateThatLeadsNoShard(t *testing.T) {
	r := startTestRegion(t, 8)
	followers := slices.DeleteFunc(slices.Clone(r.nodes), func(node *testNode) bool { return slices.Contains(r.leaders, node) })
	dead := append(slices.Clone(followers[:len(followers)-2]), r.getCoordinator())
	r.isLost = func(_, to config.NodeID) bool { return slices.Contains(dead, r.nodes[to.Index()]) }
	require.Less(t, r.runFor(500*time.Millisecond), 350*time.Millisecond)
	r.runFor(100 * time.Millisecond)
	require.Len(t, r.listHubs(), 1)
	require.NotContains(t, r.leaders, r.listHubs()[0])
}

func TestSilentLeaderDelaysOnePulse(t *testing.T) {
	r := startTestRegion(t, 4)
	r.isLost = isolateNode(r.leaders[0])
	require.LessOrEqual(t, r.runFor(100*time.Millisecond, r.leaders[0]), r.getCoordinator().hub.turn.getPulseTimeout())
	require.LessOrEqual(t, r.runFor(time.Second, r.leaders[0]), r.nodes[0].Tuning.PulseInterval)
}

func TestHubAvoidsSlowNodesAndShardLeaders(t *testing.T) {
	for name, spoilCoordinator := range map[string]func(r *testRegion){
		"slow": func(r *testRegion) { r.lateness[r.getCoordinator().Node] = &wire.Lateness{IsSlow: true} },
		"leader": func(r *testRegion) {
			for _, node := range r.nodes {
				node.Leaders[len(r.leaders)].Node = r.leaders[2].Node
			}
		},
	} {
		r := startTestRegion(t, 4)
		spoilCoordinator(r)
		require.Less(t, r.runFor(50*time.Millisecond), 20*time.Millisecond, name)
		r.runFor(100 * time.Millisecond)
		require.Len(t, r.listHubs(), 1, name)
		require.NotContains(t, append(r.leaders, r.getCoordinator()), r.listHubs()[0], name)
	}
}

func TestEachLeaderSwitchesToTheHubWithItsClusterVersion(t *testing.T) {
	r := startTestRegion(t, 4)
	for _, node := range r.nodes {
		node.ClusterVersion = version.V5
	}
	r.runFor(50 * time.Millisecond)
	r.runFor(100 * time.Millisecond)
	require.Empty(t, r.listHubs())
	for _, leader := range r.leaders {
		leader.ClusterVersion = version.V6
		require.Less(t, r.runFor(100*time.Millisecond), 30*time.Millisecond)
		require.Len(t, r.listHubs(), 1)
	}
}

func TestHubDropsPartsForUnknownNodes(t *testing.T) {
	r := startTestRegion(t, 4)
	r.isLoaded = false
	r.runFor(50 * time.Millisecond)
	r.getCoordinator().hub.ReceiveAnswer(r.leaders[0].Node, &wire.PulseAnswer{
		Parts: []*wire.PulsePart{{Node: 1 << 16}, {Node: uint32(len(r.nodes))}, {Node: uint32(config.NewNodeID(1, 0))}},
	})
	r.runFor(50 * time.Millisecond)
	require.Zero(t, r.getCoordinator().packetCount)
}
