package client

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/gatewayset"
)

func TestBatchIntervalFollowsTheNodeWithinItsLimits(t *testing.T) {
	n := &node{client: &Client{options: Options{BatchInterval: DefaultBatchInterval}}}
	for microseconds, expected := range map[uint32]time.Duration{
		0: DefaultBatchInterval, 3000: 3 * time.Millisecond, math.MaxUint32: MaxBatchInterval,
	} {
		n.paceMicroseconds.Store(microseconds)
		require.Equal(t, expected, n.getBatchInterval())
	}
}

// newGatewayClient returns a client without goroutines or sockets, whose gateways have all answered.
func newGatewayClient(gatewayCount int, now time.Time) *Client {
	return newSeededGatewayClient(gatewayCount, 1, now)
}

func newSeededGatewayClient(gatewayCount, seed int, now time.Time) *Client {
	return newClientOfLoadedGateways(make([]uint32, gatewayCount), seed, now)
}

func newClientOfLoadedGateways(loadPercents []uint32, seed int, now time.Time) *Client {
	c := &Client{options: Options{SilenceTimeout: DefaultSilenceTimeout, AttemptTimeout: DefaultAttemptTimeout, DisableLeaderRouting: true}}
	nodes := make([]*node, len(loadPercents))
	for index := range nodes {
		nodes[index] = newNode(c, index, "us-gateway", newUnconnected())
		nodes[index].isGateway = true
	}
	c.nodes.Store(&nodes)
	c.route.start(c, uint64(seed), now)
	for _, gateway := range nodes {
		gateway.handleStreamStart()
		gateway.loadPercent.Store(loadPercents[gateway.index])
		gateway.takeAnswered(nil, nil)
	}
	c.route.update(now)
	return c
}

// getPair returns the primary and the standby of a client with one set.
func (r *gatewayRoute) getPair() (primary, standby *node) {
	primary = r.selectGateway("", nil, 0)
	return primary, r.selectGateway("", primary, 0)
}

func TestEarlyRepeatsAreBounded(t *testing.T) {
	now := time.Now()
	route := &newGatewayClient(3, now).route
	primary, standby := route.getPair()
	standby.loadPercent.Store(gatewayset.SaturatedPercent)
	require.False(t, route.admitEarlyRepeat(primary, now), "at a saturated standby")
	standby.loadPercent.Store(gatewayset.SaturatedPercent - 1)
	require.True(t, route.admitEarlyRepeat(primary, now))
	require.False(t, route.admitEarlyRepeat(primary, now.Add(gatewayset.EarlyRepeatInterval-1)))
	require.True(t, route.admitEarlyRepeat(primary, now.Add(gatewayset.EarlyRepeatInterval)))
}

func TestGatewayThatAnswersProbesKeepsItsSlowOperations(t *testing.T) {
	for writeID, expectedProbeCount := range map[string]int{"": 10, "us.borrowing": 11} {
		c := newGatewayClient(2, time.Now())
		primary, probeCount := c.route.selectGateway("", nil, 0), 0
		primary.roundTrip, primary.isProbeUnsent = 0, false
		require.True(t, primary.enqueueOperations([]*operation{{writeID: writeID, call: &call{ctx: t.Context(), startTime: time.Now()}}}, time.Now()))
		for range 105 {
			if _, needsProbe := primary.takeUnsent(nil, time.Now()); needsProbe {
				probeCount++
				primary.takeAnswered(nil, nil)
				primary.roundTrip = 0
			}
			primary.checkSilence()
		}
		require.Equal(t, expectedProbeCount, probeCount, "write ID %q", writeID)
		require.True(t, primary.isResponsive())
		require.False(t, primary.attempts.isEmpty())
	}
}

func TestClientsEvenOutTheLoadsOfGateways(t *testing.T) {
	const gatewayCount, clientCount, slowIndex = 12, 240, 0
	now, clients := time.Now(), make([]*Client, clientCount)
	for index := range clients {
		clients[index] = newSeededGatewayClient(gatewayCount, index, now)
	}
	var loads [gatewayCount]uint32
	for range 600 {
		clear(loads[:])
		for _, c := range clients {
			if loads[c.route.selectGateway("", nil, 0).index] += 3; c.route.selectGateway("", nil, 0).index == slowIndex {
				loads[slowIndex] += 3
			}
		}
		now = now.Add(100 * time.Millisecond)
		for _, c := range clients {
			primary, standby := c.route.getPair()
			// A client learns its standby's load only from a probe.
			for _, gateway := range []*node{primary, standby} {
				if gateway == c.route.selectGateway("", nil, 0) || gateway.IsProbing() {
					gateway.loadPercent.Store(loads[gateway.index])
					gateway.takeAnswered(nil, nil)
				}
			}
			c.route.update(now)
		}
	}
	// The mean is 63. A random choice leaves the slow gateway at about 120, and the busiest other one at about 85.
	require.LessOrEqual(t, slices.Max(loads[:]), uint32(78), "loads %v", loads)
}
