package outbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestCallKeepsItsDeadlineAcrossClockOffsets(t *testing.T) {
	const timeoutMs = 2000
	region := newGatewayRegion(t, 1)
	leader, gateway := region.leader, region.gateways[0]
	leader.turn.ClusterVersion, gateway.turn.ClusterVersion = version.V7, version.V7
	// sendCall returns the timeout that the leader finds after delay, which is 0 for an expired call.
	sendCall := func(delay time.Duration) uint32 {
		sent, sendTime := &wire.Envelope{Calls: []*wire.Call{{TimeoutMs: timeoutMs}}}, gateway.turn.Now
		gateway.stampCallTimes(&gateway.getPeer(leader.turn.Node).calls, sent)
		leader.turn.Now, gateway.turn.Now = leader.turn.Now+delay, gateway.turn.Now+delay
		require.False(t, gateway.IsAcknowledged(leader.turn.Node, sendTime))
		leader.ObserveEnvelope(gateway.turn.Node, sent)
		answer, received := new(wire.Envelope), sent.Calls[0]
		leader.stampCallTimes(&leader.getPeer(gateway.turn.Node).calls, answer)
		gateway.ObserveEnvelope(leader.turn.Node, answer)
		require.True(t, gateway.IsAcknowledged(leader.turn.Node, sendTime))
		require.Equal(t, sent.RemoveExpiredCalls(leader.turn.Now) == 1, received.TimeoutMs == 0)
		return received.TimeoutMs
	}
	gateway.turn.Now = time.Hour
	// The leader's clock jumps back at its restart, and ahead if that of the gateway has stopped.
	for _, leaderTime := range []time.Duration{2 * time.Hour, time.Second, 3 * time.Hour} {
		leader.turn.Now = leaderTime
		sendCall(time.Millisecond)
		require.EqualValues(t, timeoutMs, sendCall(time.Millisecond))
		require.EqualValues(t, timeoutMs-1500, sendCall(1501*time.Millisecond))
		require.Zero(t, sendCall(3*time.Second))
		require.EqualValues(t, timeoutMs, sendCall(time.Millisecond))
	}
}
