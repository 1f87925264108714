package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestFollowerAcknowledgesBeforeItApplies(t *testing.T) {
	c := startCluster(t)
	leader, follower := c.nodes[0], c.nodes[1]
	c.commitEntry(leader, "a")
	var acknowledgedStates []string
	c.observeMessage = func(_ *testNode, message *wire.RaftMessage) {
		if message.From == follower.group.id && message.Type == int32(raftpb.MsgAppResp) {
			acknowledgedStates = append(acknowledgedStates, string(follower.state))
		}
	}
	c.commitEntry(leader, "b")
	require.Equal(t, []string{""}, acknowledgedStates)
	require.Equal(t, "a", string(follower.state))
}

func TestFollowerKeepsApplyingUnderContinuousAppends(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		c := startCluster(t)
		leader, follower := c.nodes[0], c.nodes[1]
		follower.isStalled = isStalled
		for range 100 {
			require.True(t, leader.group.Propose([]byte("a")))
			c.runFor(testTickInterval)
			require.LessOrEqual(t, len(leader.state)-len(follower.state), int(maxApplyDelay/testTickInterval)+1)
		}
		require.Greater(t, len(follower.state), 90)
	}
}
