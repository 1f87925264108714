package raftgroup

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

// On a slow disk, the next regular checkpoint is due before the last one has ended.
func TestRegularCheckpointsDoNotStarveATransfer(t *testing.T) {
	c := startCluster(t)
	leader, follower := c.nodes[0], c.nodes[2]
	follower.isIsolated = true
	for range 20 {
		c.commitEntry(leader, strings.Repeat("x", 500))
	}
	follower.isIsolated, follower.group.CheckpointBytes = false, 0
	c.runUntil(func() bool { return follower.counters["snapshots_installed"] > 0 })
}

// commitCheckpoints commits entries until leader has stored checkpointCount more checkpoints.
func (c *testCluster) commitCheckpoints(leader *testNode, checkpointCount int) {
	for end := leader.counters["checkpoints"] + checkpointCount; leader.counters["checkpoints"] < end; {
		c.commitEntry(leader, "x")
	}
}

// startStalledTransfer returns a cluster in which follower has received a snapshot, and its disk is stalled.
func startStalledTransfer(t *testing.T) (c *testCluster, leader, follower *testNode) {
	c = startCluster(t)
	leader, follower = c.nodes[0], c.nodes[2]
	follower.isIsolated = true
	c.commitCheckpoints(leader, 3)
	follower.isIsolated = false
	c.stallNextTransfer(follower)
	return c, leader, follower
}

func (c *testCluster) stallNextTransfer(follower *testNode) {
	c.observeMessage = func(_ *testNode, message *wire.RaftMessage) {
		if message.Type == int32(raftpb.MsgSnap) {
			follower.isStalled, c.observeMessage = true, nil
			follower.group.StartCheckpoint() // The transfer waits for it.
		}
	}
	c.runUntil(follower.group.IsTransferring)
}

func (n *testNode) getFirstLogIndex() uint64 {
	index, err := n.group.log.FirstIndex()
	require.NoError(n.cluster.t, err)
	return index
}

func TestTransferThatSpansCheckpointsNeedsOneSnapshot(t *testing.T) {
	c, leader, follower := startStalledTransfer(t)
	for range 3 {
		c.commitCheckpoints(leader, 3)
		c.runFor(timing.ReplyTimeout)
	}
	require.Greater(t, leader.counters["snapshots_sent"], 1)
	follower.isStalled = false
	c.runUntil(func() bool { return string(follower.state) == string(leader.state) })
	require.Equal(t, 1, follower.counters["snapshots_installed"])

	// After it has caught up, the follower no longer delays compaction.
	c.commitCheckpoints(leader, 2)
	follower.isIsolated = true
	c.commitCheckpoints(leader, 3)
	require.Greater(t, leader.getFirstLogIndex(), leader.group.raft.Status().Progress[follower.group.id].Match+1)
}

func TestRetentionForATransferEndsAtMaxRetainedBytes(t *testing.T) {
	const entryCount = 8
	c, leader, _ := startStalledTransfer(t)
	snapshotIndex, entry := leader.group.applied, strings.Repeat("x", maxRetainedBytes/entryCount)
	for range entryCount {
		c.commitEntry(leader, entry)
		leader.state, c.nodes[1].state = nil, nil // Keeps the checkpoints small.
	}
	require.Equal(t, snapshotIndex+1, leader.getFirstLogIndex())
	c.commitCheckpoints(leader, 3)
	require.Greater(t, leader.getFirstLogIndex(), snapshotIndex+entryCount)
}

// The log reaches maxRetainedBytes every 64 s. The first transfer takes longer, and the second 50 s.
func TestTransferAfterAnOutdatedOneGetsTheWholeRetention(t *testing.T) {
	c, leader, follower := startStalledTransfer(t)
	entry := strings.Repeat("x", maxRetainedBytes/64)
	runLoad := func(secondCount int) {
		for range secondCount {
			require.True(t, leader.group.Propose([]byte(entry)))
			c.runFor(2 * testTickInterval)
			leader.state, c.nodes[1].state = nil, nil // Keeps the checkpoints small.
			c.runFor(time.Second)
		}
	}
	leader.group.CheckpointBytes, c.nodes[1].group.CheckpointBytes = 4*len(entry), 4*len(entry)
	runLoad(110)
	follower.isStalled = false
	c.runUntil(func() bool { return follower.counters["snapshots_installed"] == 1 })
	c.stallNextTransfer(follower)
	runLoad(50)
	follower.isStalled = false
	c.runUntil(func() bool { return follower.group.applied == leader.group.applied })
	require.Equal(t, 2, follower.counters["snapshots_installed"])
}

func TestTransfersThatEachOutlastTheRetentionEnd(t *testing.T) {
	c, leader, follower := startStalledTransfer(t)
	for installCount := 1; installCount <= 2; installCount++ {
		for range 11 {
			c.commitEntry(leader, strings.Repeat("x", maxRetainedBytes/8))
			leader.state, c.nodes[1].state = nil, nil
		}
		follower.isStalled = false
		c.runUntil(func() bool { return follower.counters["snapshots_installed"] == installCount })
		if installCount == 1 {
			c.stallNextTransfer(follower)
		}
	}
	c.runUntil(func() bool { return follower.group.applied == leader.group.applied })
	knownbugs.ExpectFailure(t, "k20-snapshot-loop", func(t require.TestingT) { require.Equal(t, 2, follower.counters["snapshots_installed"]) })
}

// The shard writes four times as fast as a paced copy, and half as fast as an unpaced one.
func TestLagOfALearnerShrinksOnceTheWritesHaveOutrunItsPacedCopy(t *testing.T) {
	learner, lag := &Group{id: 4}, uint64(1000)
	learner.EnablePacedCopies()
	for snapshotCount := 0; lag > 10; snapshotCount++ {
		require.Less(t, snapshotCount, 20, "the lag is %d entries", lag)
		snapshot := &raftpb.SnapshotMetadata{Index: new(learner.snapshotIndex + lag), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}}
		learner.selectCopyPace(snapshot)
		if learner.snapshotIndex = snapshot.GetIndex(); learner.pacedCopy.isActive {
			lag *= 4
		} else {
			lag /= 2
		}
	}
}
