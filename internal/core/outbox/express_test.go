package outbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// countExpressEnvelopes has the leader of shard 0 send a write's message to target in each step of one second.
func countExpressEnvelopes(c *testCluster, load float64, target config.NodeID) int {
	leader, previousCount := c.nodes[c.placement[0][0][0].Index()], c.sumCounter("express_envelopes")
	leader.turn.Load = load
	for range time.Second / testStep {
		envelope := leader.GetWriteEnvelope(target)
		envelope.Calls = append(envelope.Calls, new(wire.Call))
		c.runFor(testStep)
	}
	return int(c.sumCounter("express_envelopes") - previousCount)
}

func TestExpressRateFallsWithTheLoad(t *testing.T) {
	for _, load := range []float64{0, 0.5, 1} {
		c := startTestCluster(t, testRoundInterval)
		idleRate := float64(time.Second/expressSpacing) / float64(len(c.nodes)/2)
		require.InDelta(t, (1-load)*idleRate, countExpressEnvelopes(c, load, c.placement[0][1][0]), expressBurstSize, "load %v", load)
	}
}

func TestRepliesToAProxyLeaveAtOnceOrWithARaftMessage(t *testing.T) {
	c := startTestCluster(t, testRoundInterval)
	require.Equal(t, int(time.Second/testStep-time.Second/testRoundInterval), countExpressEnvelopes(c, 1, c.placement[0][0][1]))
}

func TestDirectRouteNeedsNoExpressLane(t *testing.T) {
	c := startTestCluster(t, 100*time.Millisecond)
	require.Zero(t, countExpressEnvelopes(c, 0, c.placement[0][1][0]))
}
