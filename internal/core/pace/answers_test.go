package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestOnlyAccountReadsOnALoadedGatewayAreDelayed(t *testing.T) {
	getDelay := func(state NodeState, request *wire.Request) time.Duration {
		pacer := new(Pacer)
		for range 20 {
			pacer.SetNodeState(state)
		}
		return pacer.GetResponseDelay(request)
	}
	loaded, read := NodeState{IsGateway: true, Utilization: 0.7}, &wire.Request{Operation: wire.Operation_GET_ACCOUNT}
	require.Equal(t, 40*time.Millisecond, getDelay(loaded, read))
	require.Zero(t, getDelay(NodeState{IsGateway: true, Utilization: 0.4}, read))
	require.Zero(t, getDelay(NodeState{IsLeader: true, Utilization: 0.7, RoundInterval: time.Millisecond}, read))
	require.Zero(t, getDelay(loaded, &wire.Request{Operation: wire.Operation_OPEN}))
	for _, lowLatencyRead := range []*wire.Request{
		{Operation: wire.Operation_GET_ACCOUNT, Session: new(wire.SessionRead)}, {Operation: wire.Operation_GET_ACCOUNT, AllowPendingCredits: true},
	} {
		require.Zero(t, getDelay(NodeState{IsGateway: true, Utilization: 0.55}, lowLatencyRead))
		require.Equal(t, 40*time.Millisecond, getDelay(NodeState{IsGateway: true, Utilization: 0.75}, lowLatencyRead))
	}
}
