package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

const catchUpEntrySize, backlogEntryCount = 16 << 10, 256

// startLaggingFollower returns a cluster whose node 2 has just returned, and lacks 4 MiB of entries.
func startLaggingFollower(t *testing.T) (c *testCluster, leader, follower *testNode) {
	c = startCluster(t)
	for _, node := range c.nodes {
		node.group.CheckpointBytes = 1 << 30
	}
	leader, follower = c.nodes[0], c.nodes[2]
	c.runFor(time.Second)
	follower.isIsolated = true
	for range backlogEntryCount {
		require.True(t, leader.group.Propose(make([]byte, catchUpEntrySize)))
	}
	c.runFor(time.Second)
	follower.isIsolated = false
	return c, leader, follower
}

// measureCatchUp calls beforeTick until the follower has the backlog, and returns the time that took, and the most bytes of one tick.
func (c *testCluster) measureCatchUp(follower *testNode, beforeTick func()) (duration time.Duration, maxTickSize int) {
	startTime, tickSizes := c.now, map[time.Duration]int{}
	c.observeMessage = func(to *testNode, message *wire.RaftMessage) {
		if to == follower {
			tickSizes[c.now] += len(message.Entries) * catchUpEntrySize
			maxTickSize = max(maxTickSize, tickSizes[c.now])
		}
	}
	c.runUntil(func() bool {
		beforeTick()
		return len(follower.state) >= backlogEntryCount*catchUpEntrySize
	})
	return c.now - startTime, maxTickSize
}

func TestCatchUpIsPaced(t *testing.T) {
	c, leader, follower := startLaggingFollower(t)
	duration, maxTickSize := c.measureCatchUp(follower, func() {})
	require.Equal(t, 32<<10, maxTickSize)
	require.Less(t, duration, 800*time.Millisecond)
	require.Equal(t, leader.state, follower.state)
}

func TestCatchUpOutrunsTheWrites(t *testing.T) {
	c, leader, follower := startLaggingFollower(t)
	c.measureCatchUp(follower, func() {
		for range 4 {
			require.True(t, leader.group.Propose(make([]byte, catchUpEntrySize)))
		}
	})
	require.Less(t, len(leader.state)-len(follower.state), backlogEntryCount*catchUpEntrySize*2/3)
}

func TestCatchUpIsNotPacedForTheQuorum(t *testing.T) {
	c, leader, follower := startLaggingFollower(t)
	c.runUntil(func() bool { return len(follower.state) > 0 })
	c.nodes[1].isIsolated = true
	duration, _ := c.measureCatchUp(follower, func() {})
	require.Less(t, duration, 100*time.Millisecond)
	c.commitEntry(leader, "a")
}

func TestCatchUpSurvivesLostMessages(t *testing.T) {
	c, leader, follower := startLaggingFollower(t)
	c.measureCatchUp(follower, func() { follower.isIsolated = c.now%(200*time.Millisecond) < 20*time.Millisecond })
	require.Equal(t, leader.state, follower.state)
}

func TestCatchUpFromHistoryIsPacedUnlessForTheQuorum(t *testing.T) {
	c, leader, follower := startLaggingFollower(t)
	leader.group.ServeHistory(follower.id, &wire.LogChunk{RemainingSize: historyChunkSize})
	require.True(t, leader.group.HasCopyStep())
	leader.group.RunCopyStep()
	c.nodes[1].isIsolated = true
	c.runFor(100 * time.Millisecond)
	leader.group.ServeHistory(follower.id, &wire.LogChunk{RemainingSize: historyChunkSize})
	require.False(t, leader.group.HasCopyStep())
}
