package raftgroup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runAtMost runs single turns until condition holds or timeout has passed.
func (c *testCluster) runAtMost(timeout time.Duration, condition func() bool) {
	for end := c.now + timeout; c.now < end; c.now += testTickInterval {
		for _, node := range c.nodes {
			if node.runTurn(); condition() {
				return
			}
		}
	}
}

func TestVoteRequestWaitsForSyncOfTerm(t *testing.T) {
	for name, startElection := range map[string]func(leader, candidate *testNode){
		"timeout":  func(leader, _ *testNode) { leader.isIsolated = true },
		"handover": func(leader, candidate *testNode) { leader.group.raft.TransferLeader(candidate.group.id) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.runFor(time.Second)
			leader, candidate, voter := c.nodes[0], c.nodes[1], c.nodes[2]
			term := leader.group.GetTerm()
			startElection(leader, candidate)
			c.runUntil(func() bool { return candidate.group.GetTerm() > term })
			candidate.isStalled = true
			c.runFor(2 * testTickInterval)
			require.Equal(t, term, voter.group.GetTerm())
			candidate.isStalled = false
			c.runUntil(func() bool { return candidate.isLeading })
			require.Equal(t, term+1, candidate.group.GetTerm())
		})
	}
}

// A candidate that won before its term was synced could win that term again after a restart, and would then count an
// acknowledgement of its first log toward its second.
func TestRestartedCandidateDoesNotLeadOneTermTwice(t *testing.T) {
	c := startCluster(t)
	first, candidate, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	c.commitEntry(first, "0")
	c.runFor(100 * time.Millisecond)

	// The candidate receives two entries that lagging lacks, and its sync of them stalls.
	require.True(t, first.group.Propose([]byte("p")))
	require.True(t, first.group.Propose([]byte("q")))
	candidate.isStalled, lagging.isIsolated = true, true
	c.runFor(20 * time.Millisecond)
	lagging.isIsolated = false
	first.restart()
	first.group.resetElectionTimer()
	c.isBlocked = func(from, to *testNode) bool { return to == lagging && (from == first || from.group.IsRaftLeader()) }
	c.runAtMost(time.Second, candidate.group.IsRaftLeader)

	// The sync of the candidate's first append stalls, and the candidate loses power.
	first.isStalled, candidate.isStalled = true, false
	first.group.Process()
	candidate.restart()
	c.isBlocked = func(from, to *testNode) bool {
		return from == first || to == first || from == lagging && candidate.group.GetStatus().Role == "follower"
	}
	c.runAtMost(2*time.Second, func() bool { return candidate.isLeading })

	// It proposes two entries that reach no follower, and then the stalled sync ends.
	require.True(t, candidate.group.Propose([]byte("X")))
	require.True(t, candidate.group.Propose([]byte("Y")))
	c.isBlocked, candidate.isIsolated, lagging.isIsolated = nil, true, true
	c.runFor(15 * time.Millisecond)
	first.isStalled, candidate.isIsolated = false, false
	c.runFor(50 * time.Millisecond)

	lagging.isIsolated = false
	c.runFor(5 * time.Second)
	for _, node := range c.nodes {
		require.Equal(t, "0XY", string(node.state), "node %d", node.id)
	}
}

func TestSuccessorOfAnyLeaderIsElectedWithin200Milliseconds(t *testing.T) {
	for rank := range testPlacement {
		c := startCluster(t)
		c.runFor(time.Second)
		leader := c.nodes[rank]
		c.nodes[0].group.raft.TransferLeader(leader.group.id)
		c.runFor(500 * time.Millisecond)
		c.commitEntry(leader, "a")
		term := leader.group.GetTerm()
		leader.isIsolated = true
		c.runFor(200 * time.Millisecond)
		require.True(t, slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.isLeading && node.group.GetTerm() > term }), "rank %d", rank)
	}
}

func TestHealthyStallOfAnIdleLeaderCausesNoElection(t *testing.T) {
	for offset := time.Duration(0); offset < heartbeatInterval; offset += testTickInterval {
		c := startCluster(t)
		c.runFor(time.Second + offset)
		term := c.nodes[0].group.GetTerm()
		for end := c.now + 120*time.Millisecond; c.now < end; c.now += testTickInterval {
			c.nodes[1].runTurn()
			c.nodes[2].runTurn()
		}
		c.runFor(time.Second)
		require.Equal(t, term, c.nodes[1].group.GetTerm(), "offset %v", offset)
	}
}

func TestFreezeOfAllReplicasDoesNotDelayTheNextElection(t *testing.T) {
	c := startCluster(t)
	c.runFor(2 * catchUpPeriod)
	c.now += 700 * time.Millisecond
	c.runFor(time.Second)
	c.nodes[0].isIsolated = true
	c.runFor(200 * time.Millisecond)
	require.True(t, c.nodes[1].isLeading)
}

func TestFollowerCampaignsAtOnceIfTheOtherLacksEntries(t *testing.T) {
	c := startCluster(t)
	c.runFor(time.Second)
	c.commitEntry(c.nodes[0], "a")
	c.nodes[1].isIsolated = true
	c.commitEntry(c.nodes[0], "b")
	c.nodes[0].isIsolated, c.nodes[1].isIsolated = true, false
	c.runFor(leaderTimeout + 2*campaignStagger - testTickInterval)
	require.True(t, c.nodes[2].isLeading)
}
