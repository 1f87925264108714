package client

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/timing"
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

func TestRedirectAppliesWhileItIsCurrentAndItsTargetWorks(t *testing.T) {
	c, now := new(Client), time.Now()
	leader, follower := &node{client: c, name: "us-1"}, &node{client: c, index: 1, name: "us-2"}
	c.nodes.Store(&[]*node{leader, follower})
	c.leaders.Store(&[]*node{leader})
	leader.followRedirect("unknown", now)
	require.Same(t, leader, c.selectNode("us.a", nil, 0))

	leader.followRedirect("us-2", now)
	leader.expireRedirect(now.Add(timing.RedirectDuration - 1))
	require.Same(t, follower, c.selectNode("us.a", nil, 0))
	require.Same(t, leader, c.selectNode("us.a", follower, 0), "after a failed attempt on the follower")
	follower.failure.Store(new(attemptError))
	require.Same(t, leader, c.selectNode("us.a", nil, 0), "while the follower is silent")

	follower.failure.Store(nil)
	leader.expireRedirect(now.Add(timing.RedirectDuration))
	require.Same(t, leader, c.selectNode("us.a", nil, 0))
}
