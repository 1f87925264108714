package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func startFreshCluster(t *testing.T) *testCluster {
	c := startCluster(t)
	for _, node := range c.nodes {
		node.group.EnableFreshness()
	}
	c.runFor(time.Second)
	for _, node := range c.nodes {
		require.True(t, node.group.IsFreshSince(c.now-4*heartbeatInterval), "node %d of an idle group", node.id)
	}
	return c
}

func TestIsolatedReplicaIsNotFresh(t *testing.T) {
	for index := range 2 {
		c := startFreshCluster(t)
		isolationTime := c.now
		c.nodes[index].isIsolated = true
		c.runFor(2 * time.Second)
		for other, node := range c.nodes {
			require.Equal(t, other != index, node.group.IsFreshSince(isolationTime+1), "node %d, while node %d is isolated", other, index)
		}
	}
}

func TestDelayedMessagesMakeNoReplicaFresh(t *testing.T) {
	c := startFreshCluster(t)
	follower, delayed := c.nodes[1], []*wire.RaftMessage(nil)
	c.observeMessage = func(to *testNode, message *wire.RaftMessage) {
		if to == follower {
			delayed = append(delayed, message)
		}
	}
	c.runFor(time.Second)
	isolationTime := c.now
	follower.isIsolated = true
	c.commitEntry(c.nodes[0], "a")
	c.runFor(time.Second)
	require.NotEmpty(t, delayed)
	for _, message := range delayed {
		follower.group.Receive(message)
	}
	require.False(t, follower.group.IsFreshSince(isolationTime+1))
}

func TestFollowerIsFreshOnlyWithTheCommittedEntries(t *testing.T) {
	c := startFreshCluster(t)
	follower := c.nodes[1]
	follower.isIsolated = true
	c.commitEntry(c.nodes[0], "a")
	commitTime := c.now
	follower.isIsolated = false
	c.runUntil(func() bool { return follower.group.IsFreshSince(commitTime) })
	require.Equal(t, "a", string(follower.state))
}
