package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// restartWithUncertainTail keeps only the first recordCount records.
func (n *testNode) restartWithUncertainTail(recordCount int) {
	n.records = n.records[:recordCount]
	n.restart()
	n.group.ListMemberNodes = func() []config.NodeID { return testPlacement }
	n.group.MarkTailUncertain()
}

func (c *testCluster) requireNoLeaderFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.runFor(testTickInterval) {
		for _, node := range c.nodes {
			require.False(c.t, node.group.IsRaftLeader(), "node %d leads", node.id)
		}
	}
}

func TestUncertainReplicaSupportsNoCandidateWithoutItsLostEntry(t *testing.T) {
	c := startCluster(t)
	leader, damaged, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	c.runFor(time.Second)
	leaderRecordCount, damagedRecordCount := len(leader.records), len(damaged.records)
	lagging.isIsolated = true
	c.commitEntry(leader, "confirmed")
	leader.restart()
	damaged.restartWithUncertainTail(damagedRecordCount)
	leader.isIsolated, lagging.isIsolated = true, false
	c.requireNoLeaderFor(3 * time.Second)

	// The former leader reports its log end, but does not campaign.
	leader.isIsolated, leader.isUnreadyToLead = false, true
	c.requireNoLeaderFor(3 * time.Second)

	intactRecords := leader.records
	leader.isUnreadyToLead = false
	leader.restartWithUncertainTail(leaderRecordCount)
	damaged.restartWithUncertainTail(len(damaged.records))
	c.requireNoLeaderFor(3 * time.Second)

	leader.records = intactRecords
	leader.restart()
	c.runUntil(func() bool { return string(lagging.state) == "confirmed" && string(damaged.state) == "confirmed" })
	require.False(t, damaged.group.IsTailUncertain())
}

func TestUncertainReplicaDoesNotVoteInReportedTerm(t *testing.T) {
	c := startCluster(t)
	leader, damaged, other := c.nodes[0], c.nodes[1], c.nodes[2]
	c.runFor(time.Second)
	leader.isUnreadyToLead, other.isUnreadyToLead = true, true
	leader.restart()
	damaged.restartWithUncertainTail(1)
	c.runFor(time.Second)

	end := leader.group.getLogEnd()
	damaged.group.Receive(&wire.RaftMessage{
		Type: int32(raftpb.MsgVote), From: other.group.id, To: damaged.group.id, Term: leader.group.GetTerm(), LogTerm: end.term, Index: end.index,
	})
	damaged.group.Process()
	require.Equal(t, leader.group.GetTerm(), damaged.group.GetTerm())
	require.Equal(t, damaged.group.id, damaged.group.log.hardState.GetVote())
}
