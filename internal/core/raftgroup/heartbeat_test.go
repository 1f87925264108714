package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestBusyLeaderSendsOnlyEntries(t *testing.T) {
	for _, roundInterval := range []time.Duration{testTickInterval, 30 * time.Millisecond} {
		c := startCluster(t)
		c.runFor(time.Second)
		messageCount, roundCount := 0, int(3*time.Second/roundInterval)
		c.observeMessage = func(_ *testNode, message *wire.RaftMessage) {
			if !message.IsAnnouncement {
				messageCount++
			}
		}
		for range roundCount {
			require.True(t, c.nodes[0].group.Propose([]byte("a")))
			c.runFor(roundInterval)
		}
		t.Logf("%d messages in %d rounds of %v", messageCount, roundCount, roundInterval)
		if messageCount > 4*roundCount {
			t.Errorf("expected at most an append and a response per round and follower")
		}
	}
}

func TestFollowerHasAMessageInEveryHeartbeatInterval(t *testing.T) {
	c := startCluster(t)
	c.runFor(time.Second)
	lastReceiveTime := c.now
	c.observeMessage = func(to *testNode, message *wire.RaftMessage) {
		if to == c.nodes[1] && !message.IsAnnouncement {
			require.LessOrEqual(t, c.now-lastReceiveTime, heartbeatInterval)
			lastReceiveTime = c.now
		}
	}
	for pause := testTickInterval; pause < 4*heartbeatInterval; pause += testTickInterval {
		require.True(t, c.nodes[0].group.Propose([]byte("a")))
		c.runFor(pause)
	}
	require.Equal(t, c.nodes[0].state, c.nodes[1].state)
}

func TestLostLastAppendIsRepeated(t *testing.T) {
	c := startCluster(t)
	leader := c.nodes[0]
	leader.isIsolated = true
	require.True(t, leader.group.Propose([]byte("a")))
	c.runFor(testTickInterval)
	leader.isIsolated = false
	c.runFor(2 * heartbeatInterval)
	require.Equal(t, "a", string(leader.state))
}

func TestReadAfterAnAppendDoesNotWaitForTheHeartbeatInterval(t *testing.T) {
	c := startCluster(t)
	c.commitEntry(c.nodes[0], "a")
	isServed := false
	c.nodes[0].group.Read(func() { isServed = true })
	c.runFor(2 * testTickInterval)
	require.True(t, isServed)
}
