package outbox

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// recordingNode is node 1 of the first of two regions.
type recordingNode struct {
	*Outbox
	t    *testing.T
	sent map[config.NodeID]*wire.Envelope
}

func newRecordingNode(t *testing.T) *recordingNode {
	node := &recordingNode{t: t}
	context := turn.NewContext(configtest.NewCluster(2, 6, config.ReplicaCount, "us", "eu"), 1, turn.NewSingleCoreTuning(), nil, slog.New(slog.DiscardHandler))
	context.Now, node.Outbox = time.Minute, New(NewEnvironment(context), node)
	return node
}

func (n *recordingNode) Send(to config.NodeID, _ bool, payload []byte) {
	n.sent[to] = new(wire.Envelope)
	require.NoError(n.t, n.sent[to].UnmarshalVT(payload))
}

// flushAfter returns the envelopes that leave after delay.
func (n *recordingNode) flushAfter(delay time.Duration) map[config.NodeID]*wire.Envelope {
	n.turn.Now, n.sent = n.turn.Now+delay, map[config.NodeID]*wire.Envelope{}
	n.Flush(func(config.NodeID, bool, *wire.Envelope) {})
	return n.sent
}

func TestNodeForwardsOnlyAlongValidProxiedPaths(t *testing.T) {
	node, remote := newRecordingNode(t), uint32(config.NewNodeID(1, 3))
	require.True(t, node.ReceiveProxied(4, &wire.ProxiedEnvelope{Source: 3, SourceProxy: 4, TargetProxy: 1, Target: 1}))
	for _, invalid := range []*wire.ProxiedEnvelope{
		{Source: 3, SourceProxy: 1, TargetProxy: 2, Target: 2}, {Source: 0, SourceProxy: 1, TargetProxy: 9, Target: 9},
		{Source: 0, SourceProxy: 1, TargetProxy: 2, Target: remote}, {Source: 1, SourceProxy: 0, TargetProxy: 2, Target: 2},
	} {
		require.False(t, node.ReceiveProxied(0, invalid))
	}
	require.Empty(t, node.flushAfter(0))
	for _, path := range [][4]uint32{{0, 1, 4, 3}, {0, 1, remote, remote}, {0, 0, 1, 2}, {0, 1, 1, 5}} {
		require.False(t, node.ReceiveProxied(0, &wire.ProxiedEnvelope{Source: path[0], SourceProxy: path[1], TargetProxy: path[2], Target: path[3]}))
	}
	sent := node.flushAfter(0)
	for _, next := range []config.NodeID{4, config.NodeID(remote), 2, 5} {
		require.Len(t, sent[next].GetProxiedEnvelopes(), 1)
	}
}

func TestNodeAcknowledgesOnlyPeersThatUseProxies(t *testing.T) {
	node := newRecordingNode(t)
	node.ObserveEnvelope(0, &wire.Envelope{RouteStatus: &wire.RouteStatus{ProbeId: 7}})
	require.Equal(t, uint64(7), node.flushAfter(0)[0].RouteStatus.ReceivedProbeId)
	for _, sequence := range []uint64{9, 8} {
		node.ObserveEnvelope(0, &wire.Envelope{RouteStatus: &wire.RouteStatus{Sequence: sequence, RequestsAck: true}})
	}
	status := node.flushAfter(saturatedReadSpacing)[0].RouteStatus
	require.Equal(t, []uint64{2, 9, 0, 1}, []uint64{status.Sequence, status.ReceivedSequence, status.ReceivedProbeId, uint64(status.Proxy)})
	node.GetEnvelope(0, false)
	require.Nil(t, node.flushAfter(routeLifetime)[0].RouteStatus)
}

func TestCallsOfALoadedFollowerWaitForItsNextRaftMessage(t *testing.T) {
	for load, expectedCount := range map[float64]int{0: 1, 1: 0} {
		node := newRecordingNode(t)
		node.turn.Load = load
		for range 2 {
			node.GetEnvelope(0, false).RaftMessages = []*wire.RaftMessage{{}}
			require.Len(t, node.flushAfter(6*time.Millisecond), 1)
		}
		node.GetEnvelope(0, false).Calls = []*wire.Call{{}}
		require.Len(t, node.flushAfter(5*time.Millisecond), expectedCount)
		require.Len(t, node.flushAfter(7*time.Millisecond), 1-expectedCount, "the rounds have stopped")
	}
}

func TestReadsToASaturatedLeaderWaitForAWrite(t *testing.T) {
	node := newRecordingNode(t)
	node.ObserveEnvelope(3, &wire.Envelope{SaturationPercent: 100})
	node.GetReadEnvelope(3).Calls = []*wire.Call{{}}
	require.Len(t, node.flushAfter(0), 1)
	node.GetReadEnvelope(3).Calls = []*wire.Call{{}}
	require.Empty(t, node.flushAfter(saturatedReadSpacing/2))
	node.GetEnvelope(3, false)
	require.Len(t, node.flushAfter(0)[3].GetCalls(), 1)
}
