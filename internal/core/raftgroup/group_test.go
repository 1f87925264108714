package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestEntryCommitsOnlyAfterMajoritySync(t *testing.T) {
	c := startCluster(t)
	c.nodes[1].isStalled, c.nodes[2].isStalled = true, true
	require.True(t, c.nodes[0].group.Propose([]byte("a")))
	c.runFor(time.Second)
	require.Empty(t, c.nodes[0].state)
	c.nodes[2].isStalled = false
	c.runUntil(func() bool { return string(c.nodes[0].state) == "a" })
}

func TestCommittedEntriesSurviveRestartOfAllReplicas(t *testing.T) {
	c := startCluster(t)
	for _, entry := range "abcdefghijkl" {
		c.commitEntry(c.nodes[0], string(entry))
	}
	require.Positive(t, c.nodes[0].counters["checkpoints"])
	for _, node := range c.nodes {
		node.restart()
	}
	c.runFor(time.Second)
	for _, node := range c.nodes {
		require.Equal(t, "abcdefghijkl", string(node.state))
	}
}

func TestSilentLeaderIsReplacedAndServesNoRead(t *testing.T) {
	c := startCluster(t)
	deposed, start, isServed := c.nodes[0], c.now, false
	deposed.isIsolated = true
	c.runUntil(func() bool { return c.nodes[1].isLeading })
	require.Less(t, c.now-start, 400*time.Millisecond)
	c.commitEntry(c.nodes[1], "new")

	require.True(t, deposed.isLeading, "the deposed leader should not have noticed yet")
	deposed.group.Read(func() { isServed = true })
	require.True(t, deposed.group.Propose([]byte("lost")))
	deposed.isIsolated = false
	c.runUntil(func() bool { return deposed.isLeading && string(deposed.state) == "new" })
	require.False(t, isServed)

	deposed.group.Read(func() { isServed = true })
	c.runUntil(func() bool { return isServed })
}

func TestReturningFollowerCausesNoElection(t *testing.T) {
	c := startCluster(t)
	term := c.nodes[0].group.GetTerm()
	for _, isIsolated := range []bool{true, false} {
		c.nodes[2].isIsolated = isIsolated
		c.runFor(3 * time.Second)
	}
	require.True(t, c.nodes[0].isLeading)
	require.Equal(t, term, c.nodes[2].group.GetTerm())
}

func TestOwnStallDelaysElectionUnlessReplicaIsCatchingUp(t *testing.T) {
	for _, uptime := range []time.Duration{time.Second, 2 * catchUpPeriod} {
		c := startCluster(t)
		c.runFor(uptime)
		c.nodes[1].isOverloaded, c.nodes[2].isOverloaded = true, true
		c.now += 400 * time.Millisecond
		c.runFor(time.Second)
		c.nodes[0].isIsolated = true
		c.runFor(400 * time.Millisecond)
		require.Equal(t, uptime < catchUpPeriod, c.nodes[1].isLeading, "uptime %v", uptime)
	}
}

func TestStoppingLeaderHandsOverBeforeAnyTimeout(t *testing.T) {
	c := startCluster(t)
	c.runFor(time.Second)
	c.nodes[0].isStopping = true
	c.runFor(leaderTimeout)
	require.True(t, c.nodes[1].isLeading)
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	c := startCluster(t)
	c.nodes[0].isStalled = true
	require.True(t, c.nodes[0].group.Propose([]byte("a")))
	c.runUntil(func() bool { return c.nodes[1].isLeading })
	require.Equal(t, "a", string(c.nodes[1].state))
}

func TestEmptiedReplicaRejoinsWithoutVotingFirst(t *testing.T) {
	c := startCluster(t)
	leader, emptied, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	lagging.isIsolated = true
	c.commitEntry(leader, "only on the leader and the lost disk")
	emptied.records, emptied.incarnation = nil, 2
	emptied.restart()
	leader.isIsolated, lagging.isIsolated = true, false
	c.runFor(5 * time.Second)
	require.False(t, emptied.isLeading || lagging.isLeading)

	leader.isIsolated = false
	c.runUntil(func() bool {
		status := emptied.group.GetStatus()
		return status.Role == "follower" && status.VoterCount == 3
	})
	require.Equal(t, "only on the leader and the lost disk", string(emptied.state))
	require.Positive(t, emptied.counters["snapshots_installed"])
}

func encodeEntryRecord(term uint64, indexes ...uint64) []byte {
	record := &wire.GroupRecord{Term: term}
	for _, index := range indexes {
		record.Entries = append(record.Entries, &wire.RaftEntry{Term: term, Index: index})
	}
	return wire.Marshal(record)
}

func TestLaterRecordReplacesLogSuffix(t *testing.T) {
	bootstrap := testBootstrap.Encode()
	stored, err := DecodeRecords([][]byte{bootstrap, encodeEntryRecord(2, 2, 3, 4), encodeEntryRecord(3, 3)})
	require.NoError(t, err)
	require.Len(t, stored.entries, 2)
	require.Equal(t, uint64(3), stored.entries[1].Term)
	for _, index := range []uint64{1, 3} {
		_, err = DecodeRecords([][]byte{bootstrap, encodeEntryRecord(2, index)})
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(testBootstrap.Encode(), encodeEntryRecord(2, 2, 3))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		stored, err := DecodeRecords([][]byte{first, second})
		if err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
			return
		}
		for position, entry := range stored.entries {
			require.Equal(t, stored.checkpoint.GetIndex()+uint64(position)+1, entry.Index)
		}
	})
}

// A follower that was stalled answers many heartbeats at once.
func TestBacklogOfHeartbeatResponsesCausesOneAppend(t *testing.T) {
	c := startCluster(t)
	leader, follower := c.nodes[0], c.nodes[2]
	follower.isIsolated = true
	c.commitEntry(leader, "missed")
	leader.group.raft.ReportUnreachable(follower.group.id) // It is now probed, as after an election or a rejected append.
	for range 70 {
		leader.group.Receive(&wire.RaftMessage{
			Type: int32(raftpb.MsgHeartbeatResp), From: follower.group.id, To: leader.group.id, Term: leader.group.GetTerm(),
		})
	}
	leader.group.Process()
	require.Len(t, leader.outbox[follower.id].RaftMessages, 1)
	follower.isIsolated = false
	c.runUntil(func() bool { return string(follower.state) == "missed" })
}

func TestHeartbeatPastTheLogFailsTheNode(t *testing.T) {
	c := startCluster(t)
	leader, follower := c.nodes[0].group, c.nodes[1].group
	recorder := &failureRecorder{Node: follower.Node}
	follower.Node = recorder
	follower.Receive(&wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), From: leader.id, To: follower.id, Term: leader.GetTerm(), Commit: 100})
	require.ErrorIs(t, recorder.failure, storage.ErrCorrupt)
}

type failureRecorder struct {
	Node
	failure error
}

func (r *failureRecorder) Fail(err error) { r.failure = err }

func TestReplicaThatCannotLeadIsRecovering(t *testing.T) {
	follower := startCluster(t).nodes[1]
	require.Equal(t, "follower", follower.group.GetStatus().Role)
	follower.isUnreadyToLead = true
	require.Equal(t, "recovering", follower.group.GetStatus().Role)
}

// proposeUntil proposes an entry at every tick until condition holds.
func (c *testCluster) proposeUntil(leader *testNode, condition func() bool) {
	c.runUntil(func() bool {
		leader.group.Propose([]byte("a"))
		return condition()
	})
}

func TestLearnerWithSlowDiskIsPromotedUnderLoad(t *testing.T) {
	c := startCluster(t)
	leader, emptied := c.nodes[0], c.nodes[2]
	emptied.records, emptied.incarnation, emptied.syncTime = nil, 2, 300*time.Millisecond
	emptied.restart()
	leader.group.CheckpointBytes = 1 << 30
	c.proposeUntil(leader, func() bool { return leader.group.isVoter(emptied.group.id) })
}

func TestSlowFollowerDoesNotDelayRemovalOfDepartingVoter(t *testing.T) {
	c := startCluster(t)
	leader := c.nodes[0]
	c.nodes[1].syncTime, leader.group.CheckpointBytes = 700*time.Millisecond, 1<<30
	start := c.now
	c.proposeUntil(leader, func() bool { return c.now > start+time.Second })
	added := &testNode{cluster: c, id: 3, incarnation: 1, counters: map[string]int{}}
	c.nodes = append(c.nodes, added)
	added.restart()
	for _, node := range c.nodes {
		node.group.Placement = []config.NodeID{0, 1, 3}
	}
	c.proposeUntil(leader, func() bool { return leader.group.GetStatus().IsPlaced })
}
