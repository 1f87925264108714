package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (n *testNode) rebuildReplica() {
	n.records = nil
	n.rebuildCount++
	n.restart()
}

func TestRebuiltReplicaRejoinsWithoutVotingFirst(t *testing.T) {
	c := startCluster(t)
	rebuilt, complete, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	for _, expected := range []string{"a", "aa"} {
		lagging.isIsolated = true
		c.commitEntry(rebuilt, "a")
		rebuilt.rebuildReplica()
		complete.isIsolated, lagging.isIsolated = true, false
		c.runFor(5 * time.Second)
		require.False(t, rebuilt.isLeading || lagging.isLeading)

		complete.isIsolated = false
		c.runUntil(func() bool { return rebuilt.isLeading })
		require.Equal(t, expected, string(rebuilt.state))
	}
	lagging.restart()
	c.runUntil(func() bool { return lagging.group.GetStatus().IsPlaced })
}

func TestRaftIDIsAnnouncedOnlyAfterSync(t *testing.T) {
	c := startCluster(t)
	c.nodes[2].rebuildReplica()
	c.nodes[2].isStalled = true
	c.runFor(time.Second)
	require.Zero(t, c.nodes[0].counters["membership_changes"])
	c.nodes[2].isStalled = false
	c.runUntil(func() bool { return c.nodes[2].group.GetStatus().IsPlaced })
}
