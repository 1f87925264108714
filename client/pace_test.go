package client

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	c := &Client{options: Options{SilenceTimeout: DefaultSilenceTimeout, AttemptTimeout: DefaultAttemptTimeout, DisableLeaderRouting: true}}
	nodes := make([]*node, gatewayCount)
	for index := range nodes {
		nodes[index] = newNode(c, index, "us-gateway", newUnconnected())
		nodes[index].isGateway = true
	}
	c.nodes.Store(&nodes)
	c.route.start(c, uint64(seed), now)
	for _, gateway := range nodes {
		gateway.handleStreamStart()
		gateway.takeAnswered(nil, nil)
	}
	c.route.update(now)
	return c
}

// getPair returns the primary and the standby of a client without routes.
func (r *gatewayRoute) getPair() (primary, standby *node) {
	primary = r.selector.selectGateway("", nil)
	return primary, r.selector.selectGateway("", primary)
}

func TestEarlyRepeatsAreBounded(t *testing.T) {
	now := time.Now()
	route := &newGatewayClient(3, now).route
	primary, standby := route.getPair()
	standby.loadPercent.Store(saturatedPercent)
	require.False(t, route.admitEarlyRepeat(primary, now), "at a saturated standby")
	standby.loadPercent.Store(saturatedPercent - 1)
	require.True(t, route.admitEarlyRepeat(primary, now))
	require.False(t, route.admitEarlyRepeat(primary, now.Add(earlyRepeatInterval-1)))
	require.True(t, route.admitEarlyRepeat(primary, now.Add(earlyRepeatInterval)))
}

func TestGatewayThatAnswersProbesKeepsItsSlowOperations(t *testing.T) {
	for writeID, expectedProbeCount := range map[string]int{"": 10, "us.borrowing": 11} {
		c := newGatewayClient(2, time.Now())
		primary, probeCount := c.route.selector.selectGateway("", nil), 0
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
