package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

const testAppendDeferral = 20 * time.Millisecond

// startDeferringCluster returns a cluster whose leader has had time to find that node 1 is its slower follower.
func startDeferringCluster(t *testing.T) *testCluster {
	c := startCluster(t)
	c.nodes[0].group.MaxAppendDeferral, c.nodes[0].isBusy, c.nodes[1].syncTime = testAppendDeferral, true, testTickInterval
	c.runRounds(200)
	return c
}

// runRounds proposes an entry in each of roundCount ticks. It returns the number of those in which each node was sent entries.
func (c *testCluster) runRounds(roundCount int) (appendCounts [3]int) {
	var appendTimes [3]time.Duration
	c.observeMessage = func(to *testNode, message *wire.RaftMessage) {
		if len(message.Entries) > 0 && appendTimes[to.id] != c.now {
			appendCounts[to.id], appendTimes[to.id] = appendCounts[to.id]+1, c.now
		}
	}
	for range roundCount {
		require.True(c.t, c.nodes[0].group.Propose([]byte("a")))
		c.runFor(testTickInterval)
	}
	return appendCounts
}

func TestDeferralGathersTheRoundsOfTheSlowerFollower(t *testing.T) {
	c := startDeferringCluster(t)
	appendCounts := c.runRounds(210)
	require.Equal(t, 210, appendCounts[2])
	require.LessOrEqual(t, appendCounts[1], 210/3)
	require.Len(t, c.nodes[0].group.ListCurrentFollowers(), 2)
	c.runFor(3 * heartbeatInterval)
	require.Equal(t, c.nodes[0].state, c.nodes[1].state)
}

func TestDeferralEndsWhenACommitIsLate(t *testing.T) {
	for offset := range int(heartbeatInterval / testTickInterval) {
		c := startDeferringCluster(t)
		c.runRounds(offset)
		c.nodes[2].isIsolated = true
		c.runRounds(3)
		require.Equal(t, 100, c.runRounds(100)[1], "offset %d", offset)
	}
}

func TestDeferralNeedsALeaderThatMustSavePackets(t *testing.T) {
	c := startDeferringCluster(t)
	c.nodes[0].isBusy = false
	require.Equal(t, [3]int{0, 100, 100}, c.runRounds(100))
}

func TestDeferralNeedsAHealthyLeaderAndFollower(t *testing.T) {
	for _, slowIndex := range []int{0, 2} {
		c := startDeferringCluster(t)
		c.nodes[slowIndex].lateness = &wire.Lateness{IsSlow: true}
		require.Equal(t, [3]int{0, 100, 100}, c.runRounds(100), "node %d is slow", slowIndex)
	}
}

func TestDeferralEndsWithoutAnotherRound(t *testing.T) {
	c := startDeferringCluster(t)
	leader := c.nodes[0].group
	for len(leader.deferral.appends) != 0 {
		c.runRounds(1)
	}
	c.nodes[2].isIsolated, leader.MaxAppendDeferral, leader.timers.heartbeatTime = true, time.Second, c.now+time.Second
	c.runRounds(1)
	require.Len(t, leader.deferral.appends, 1)
	c.runFor(testAppendDeferral)
	require.Empty(t, leader.deferral.appends)
}
