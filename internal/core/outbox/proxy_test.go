package outbox

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	testStep, testRoundInterval = time.Millisecond, 4 * time.Millisecond
	testRemoteDelay             = 40 * time.Millisecond
)

// testCluster has two regions of two shards on six nodes. Each leader runs rounds, and sends one numbered message per round
// to the other shard of its region, and one on each lane to its own shard in the other region.
type testCluster struct {
	t             *testing.T
	now           time.Duration
	roundInterval time.Duration
	placement     [][][]config.NodeID
	nodes         []*testNode
	// inFlight is indexed by arrival time.
	inFlight  map[time.Duration][]testMessage
	isBlocked func(from, to config.NodeID) bool
	// batch is the template of the bulk messages.
	batch *wire.StreamBatch
	// sendTimes holds, by number, when each message of a stream was queued.
	sendTimes      map[testStream][]time.Duration
	receivedCounts map[testStream]int
	statistics     testStatistics
}

type testStatistics struct {
	// leaderMessageCount counts the messages that leaders sent and received, and directCount those not shared with their followers.
	leaderMessageCount, directCount int
	// The delays exclude that of the direct link.
	maxLocalDelay, maxRemoteDelay time.Duration
}

type testStream struct {
	from, to config.NodeID
	isBulk   bool
}

type testMessage struct {
	testStream
	payload []byte
}

type testNode struct {
	*Outbox
	cluster *testCluster
}

func startTestCluster(t *testing.T, roundInterval time.Duration) *testCluster {
	settings := configtest.NewCluster(2, 6, config.ReplicaCount, "us", "eu")
	c := &testCluster{
		t: t, roundInterval: roundInterval, placement: settings.PlaceAllGroups(), batch: new(wire.StreamBatch),
		inFlight: map[time.Duration][]testMessage{}, sendTimes: map[testStream][]time.Duration{}, receivedCounts: map[testStream]int{},
	}
	for id := range settings.IterateNodes() {
		context := turn.NewContext(settings, id, turn.Tuning{UsesProxies: true}, nil, slog.New(slog.DiscardHandler))
		for group, nodes := range c.placement[id.Region()] {
			context.Leaders[group] = turn.Leader{Node: nodes[0], Term: 1}
		}
		node := &testNode{cluster: c}
		node.Outbox, c.nodes = New(NewEnvironment(context), node), append(c.nodes, node)
	}
	c.runFor(3 * time.Second)
	return c
}

func (c *testCluster) runFor(duration time.Duration) testStatistics {
	c.statistics = testStatistics{}
	for range duration / testStep {
		c.now += testStep
		for _, node := range c.nodes {
			node.turn.Now = c.now
			for _, message := range c.inFlight[c.now] {
				if message.to == node.turn.Node {
					node.receivePayload(message.from, message.payload)
				}
			}
			if shard := c.findLedShard(node.turn.Node); shard >= 0 && c.now%c.roundInterval == 0 {
				node.startRound(shard)
			}
			node.Flush(func(_ config.NodeID, _ bool, envelope *wire.Envelope) { envelope.CanLead = true })
		}
		delete(c.inFlight, c.now)
	}
	for stream, sendTimes := range c.sendTimes {
		if count := c.receivedCounts[stream]; count < len(sendTimes) {
			c.recordDelay(stream, count)
		}
	}
	return c.statistics
}

func (c *testCluster) findLedShard(node config.NodeID) int {
	return slices.IndexFunc(c.placement[node.Region()][:2], func(nodes []config.NodeID) bool { return nodes[0] == node })
}

func (c *testCluster) sumCounter(name string) (sum uint64) {
	for _, node := range c.nodes {
		sum += node.turn.Counters[name]
	}
	return sum
}

func (c *testCluster) assignNumber(stream testStream) uint64 {
	c.sendTimes[stream] = append(c.sendTimes[stream], c.now)
	return uint64(len(c.sendTimes[stream]) - 1)
}

// receiveNumber accepts duplicates, but no gap.
func (c *testCluster) receiveNumber(stream testStream, number int) {
	require.LessOrEqual(c.t, number, c.receivedCounts[stream], "gap in stream %+v at %v", stream, c.now)
	if number == c.receivedCounts[stream] {
		c.receivedCounts[stream]++
		c.recordDelay(stream, number)
	}
}

func (c *testCluster) recordDelay(stream testStream, number int) {
	if delay := c.now - c.sendTimes[stream][number]; stream.from.Region() == stream.to.Region() {
		c.statistics.maxLocalDelay = max(c.statistics.maxLocalDelay, delay-testStep)
	} else {
		c.statistics.maxRemoteDelay = max(c.statistics.maxRemoteDelay, delay-testRemoteDelay)
	}
}

func (n *testNode) startRound(shard int) {
	c, self := n.cluster, n.turn.Node
	for _, follower := range c.placement[self.Region()][shard][1:] {
		n.GetEnvelope(follower, false).RaftMessages = []*wire.RaftMessage{{Group: uint32(shard)}}
	}
	local, remote := c.placement[self.Region()][1-shard][0], c.placement[1-self.Region()][shard][0]
	for _, target := range []config.NodeID{local, remote} {
		n.SendReply(target, c.assignNumber(testStream{self, target, false}), nil)
	}
	envelope := n.GetEnvelope(remote, true)
	envelope.RegionMessages = append(envelope.RegionMessages,
		&wire.RegionMessage{BarrierNonce: c.assignNumber(testStream{self, remote, true}), Batches: []*wire.StreamBatch{c.batch}})
}

func (n *testNode) receivePayload(from config.NodeID, payload []byte) {
	envelope := new(wire.Envelope)
	require.NoError(n.cluster.t, envelope.UnmarshalVT(payload))
	n.ObserveEnvelope(from, envelope)
	if len(envelope.RaftMessages) > 0 && n.cluster.findLedShard(from) >= 0 {
		n.GetEnvelope(from, false).RaftMessages = envelope.RaftMessages
	}
	for _, reply := range envelope.Replies {
		n.cluster.receiveNumber(testStream{from, n.turn.Node, false}, int(reply.Id))
	}
	for _, message := range envelope.RegionMessages {
		n.cluster.receiveNumber(testStream{from, n.turn.Node, true}, int(message.BarrierNonce))
	}
	for _, proxied := range envelope.ProxiedEnvelopes {
		if n.ReceiveProxied(from, proxied) {
			n.receivePayload(config.NodeID(proxied.Source), proxied.Payload)
		}
	}
}

func (n *testNode) Send(to config.NodeID, bulk bool, payload []byte) {
	c, from := n.cluster, n.turn.Node
	for _, ends := range [][2]config.NodeID{{from, to}, {to, from}} {
		if shard := c.findLedShard(ends[0]); shard >= 0 {
			if c.statistics.leaderMessageCount++; !slices.Contains(c.placement[ends[0].Region()][shard], ends[1]) {
				c.statistics.directCount++
			}
		}
	}
	arrivalTime := c.now + testStep
	if from.Region() != to.Region() {
		arrivalTime = c.now + testRemoteDelay
	}
	if c.isBlocked == nil || !c.isBlocked(from, to) {
		c.inFlight[arrivalTime] = append(c.inFlight[arrivalTime], testMessage{testStream{from, to, bulk}, payload})
	}
}

func TestBusyLeaderExchangesOnlyRaftMessages(t *testing.T) {
	const leaderCount, messagesPerRound = 4, 4
	statistics := startTestCluster(t, testRoundInterval).runFor(time.Second)
	require.Zero(t, statistics.directCount)
	require.Equal(t, leaderCount*messagesPerRound*int(time.Second/testRoundInterval), statistics.leaderMessageCount)
	require.LessOrEqual(t, max(statistics.maxLocalDelay, statistics.maxRemoteDelay), testRoundInterval+2*testStep)
}

func TestIdleLeaderAddsNoDelay(t *testing.T) {
	c := startTestCluster(t, testRoundInterval)
	c.roundInterval = 40 * time.Millisecond
	require.Less(t, c.runFor(time.Second).maxLocalDelay, 20*time.Millisecond)
	statistics := c.runFor(time.Second)
	require.Positive(t, statistics.directCount)
	require.Zero(t, max(statistics.maxLocalDelay, statistics.maxRemoteDelay))
}

func TestOtherFollowerReplacesAnUnreachableProxy(t *testing.T) {
	for name, isBlocked := range map[string]func(proxy, from, to config.NodeID) bool{
		"both directions": func(proxy, from, to config.NodeID) bool { return from == proxy || to == proxy },
		"outgoing":        func(proxy, from, _ config.NodeID) bool { return from == proxy },
		"incoming":        func(proxy, _, to config.NodeID) bool { return to == proxy },
	} {
		t.Run(name, func(t *testing.T) {
			for rank := 1; rank < config.ReplicaCount; rank++ {
				c := startTestCluster(t, testRoundInterval)
				c.isBlocked = func(from, to config.NodeID) bool { return isBlocked(c.placement[0][0][rank], from, to) }
				statistics := c.runFor(time.Second)
				require.LessOrEqual(t, statistics.maxLocalDelay, 35*time.Millisecond)
				require.LessOrEqual(t, statistics.maxRemoteDelay, 135*time.Millisecond+2*testRemoteDelay)
				require.Zero(t, c.runFor(time.Second).directCount)
				t.Logf("rank %d: %+v", rank, statistics)
			}
		})
	}
}

func TestPartitionBehindAProxyCausesOneFallback(t *testing.T) {
	c := startTestCluster(t, testRoundInterval)
	group := c.placement[0][0]
	c.isBlocked = func(from, to config.NodeID) bool {
		return slices.Contains(group[1:], from) && !slices.Contains(group, to)
	}
	statistics := c.runFor(2 * time.Second)
	require.LessOrEqual(t, statistics.maxLocalDelay, 230*time.Millisecond)
	require.LessOrEqual(t, statistics.maxRemoteDelay, 230*time.Millisecond+2*testRemoteDelay)
	t.Logf("%+v", statistics)

	fallbackCount := c.sumCounter("proxy_fallbacks")
	statistics = c.runFor(5 * time.Second)
	require.Equal(t, fallbackCount, c.sumCounter("proxy_fallbacks"))
	require.LessOrEqual(t, max(statistics.maxLocalDelay, statistics.maxRemoteDelay), testRoundInterval+2*testStep)

	c.isBlocked = nil
	c.runFor(2 * probeInterval)
	require.Zero(t, c.runFor(time.Second).directCount)
}

func TestCatchUpTrafficTakesTheDirectPath(t *testing.T) {
	for name, batch := range map[string]*wire.StreamBatch{
		"backfill": {IsBackfill: true}, "net change": {NetChangeId: 1}, "large": {Records: make([]byte, maxProxiedSize)},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, testRoundInterval)
			c.batch = batch
			c.runFor(100 * time.Millisecond)
			require.LessOrEqual(t, c.runFor(100*time.Millisecond).maxRemoteDelay, c.nodes[0].turn.Tuning.RemoteSpacing-testStep)
			c.batch = new(wire.StreamBatch)
			c.runFor(directPeriod + 2*probeInterval)
			require.Zero(t, c.runFor(time.Second).directCount)
		})
	}
}

func TestDirectPathStaysInUse(t *testing.T) {
	const leaderCount, laneCount, endCount = 4, 3, 2
	require.Equal(t, leaderCount*laneCount*endCount, startTestCluster(t, testRoundInterval).runFor(keepaliveInterval).directCount)
}

func TestProxyDropsAnEnvelopeWithAnInvalidPath(t *testing.T) {
	proxy, remote := startTestCluster(t, time.Hour).nodes[1], uint32(config.NewNodeID(1, 0))
	for name, hops := range map[string][4]uint32{
		"other sender": {2, 1, 3, 3}, "other proxy": {0, 2, 3, 3}, "unknown target": {0, 1, 99, 99},
		"overflow": {0, 1, 3, 1<<16 + 3}, "proxy in another region": {0, 1, remote, 3}, "own envelope": {1, 0, 1, 3},
	} {
		require.False(t, proxy.ReceiveProxied(0,
			&wire.ProxiedEnvelope{Source: hops[0], SourceProxy: hops[1], TargetProxy: hops[2], Target: hops[3]}), name)
		require.Empty(t, proxy.pending, name)
	}
}

func TestBackgroundEnvelopeWaitsUntilAnUrgentMessageJoinsIt(t *testing.T) {
	c := startTestCluster(t, time.Hour)
	sender := c.nodes[c.placement[0][0][0].Index()]
	sender.GetBackgroundEnvelope(1)
	require.Positive(t, c.runFor(testStep).directCount, "an idle lane sends at once")
	sender.GetBackgroundEnvelope(1)
	require.Zero(t, c.runFor(sender.turn.Tuning.BackgroundSpacing-testStep).directCount)
	require.Positive(t, c.runFor(testStep).directCount)
	sender.GetBackgroundEnvelope(1)
	sender.GetLeaderEnvelope(1)
	require.Positive(t, c.runFor(testStep).directCount)
}

func TestProxiesFollowAHandoverAtOnce(t *testing.T) {
	c := startTestCluster(t, testRoundInterval)
	replicas := c.placement[0][0]
	previous, successor := c.nodes[replicas[0].Index()], c.nodes[replicas[1].Index()]
	replicas[0], replicas[1] = replicas[1], replicas[0]
	for _, node := range c.nodes {
		if node.turn.Region == 0 {
			node.turn.Leaders[0] = turn.Leader{Node: replicas[0], Term: 2}
			node.ObserveNewLeader(0, replicas[1])
		}
	}
	require.Empty(t, previous.proxies)
	for range 3 {
		require.ElementsMatch(t, []*peer{successor.getPeer(replicas[1]), successor.getPeer(replicas[2])}, successor.proxies)
		c.runFor(spacingPeriod)
	}
	require.Zero(t, c.runFor(time.Second).directCount)
}

func TestEnvelopesShareMessagesWhileARoundIsLate(t *testing.T) {
	const stallDuration = 42 * time.Millisecond
	c := startTestCluster(t, testRoundInterval)
	c.roundInterval = time.Hour
	leader, target := c.nodes[c.placement[0][0][0].Index()], c.placement[0][1][0]
	previousCount := leader.turn.Counters["messages_sent"]
	for range stallDuration / testStep {
		leader.SendReply(target, c.assignNumber(testStream{leader.turn.Node, target, false}), nil)
		c.runFor(testStep)
	}
	sentCount := leader.turn.Counters["messages_sent"] - previousCount
	require.InDelta(t, int(stallDuration/leader.turn.Tuning.BusyRoundInterval), sentCount, 1)
}

func TestFallbackResendsTheEnvelopesOfALaneInOneMessage(t *testing.T) {
	c := startTestCluster(t, testRoundInterval)
	leader := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.turn.Node == c.placement[0][0][0] })]
	target := leader.getPeer(c.placement[1][0][0])
	require.Greater(t, len(target.route.unacknowledged), 10)
	c.isBlocked = func(from, to config.NodeID) bool {
		return slices.Contains(c.placement[0][0][1:], from) && to.Region() == 1
	}
	c.runFor(3 * testRoundInterval) // The proxy loses these envelopes, so only the resend can prevent a gap.
	c.isBlocked = nil
	sentCount := leader.turn.Counters["messages_sent"]
	leader.returnToDirectPath(target)
	require.Equal(t, sentCount+2, leader.turn.Counters["messages_sent"])
	require.Less(t, c.runFor(time.Second).maxRemoteDelay, 10*testRoundInterval)
}
