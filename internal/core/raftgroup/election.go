package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/timing"
)

// Raft draws its election timeouts from crypto/rand, which would make runs irreproducible. So only a leader's Raft
// clock ticks, and followers keep the timers below.
const (
	// heartbeatInterval is below the 40 ms after which Linux acknowledges the last response with a packet of its own.
	heartbeatInterval = 35 * time.Millisecond
	// A leader shortens the interval by up to maxHeartbeatAdvance, until it is in phase with the node's other groups and shares their packets.
	maxHeartbeatAdvance = 10 * time.Millisecond
	// healthyStall is the longest stall of a healthy one-core machine.
	healthyStall = 100 * time.Millisecond
	// leaderTimeout is the silence after which a follower grants pre-votes. It campaigns one campaignStagger later for
	// each follower up to itself in the placement, so that votes rarely split.
	leaderTimeout   = heartbeatInterval + timing.TickInterval + healthyStall
	campaignStagger = 30 * time.Millisecond
	// quorumTimeout is the silence of a majority after which a leader steps down. It also limits a handover.
	quorumTimeout = 490 * time.Millisecond
	// maxTickStep limits what one tick adds to the silence, so that a replica's own stall does not count as the leader's.
	maxTickStep = 40 * time.Millisecond
	// The timeout of an overloaded replica, which would lead no better, grows by twice the excess of the longest recent stall over
	// healthyStall. That of a healthy one does not: it should replace a leader that stalls (journal/failover.md). A stall is forgotten
	// at the rate of 1/stallDecay. One above maxStall is a fault, not load, and does not count.
	maxStall   = 800 * time.Millisecond
	stallDecay = 64
	// For catchUpPeriod after its start or such a fault, a replica applies a backlog, so its stalls predict no others.
	catchUpPeriod = 3 * time.Second
	// expectedStall is the stall that SetStallExpected allows for.
	expectedStall = 400 * time.Millisecond
)

type timers struct {
	heartbeatTime time.Duration
	// silence is the time since the last message from a leader.
	silence         time.Duration
	campaignSilence time.Duration
	// longestStall is the longest recent gap in the leader's messages, or between this replica's own ticks, while its node was overloaded.
	longestStall    time.Duration
	isStallExpected bool
	catchUpEnd      time.Duration
}

func (g *Group) observeStall(stall time.Duration) {
	if stall <= maxStall && g.Node.IsOverloaded() {
		g.timers.longestStall = max(g.timers.longestStall, stall)
	}
}

func (t *timers) getExtraTimeout() time.Duration {
	stall := t.longestStall
	if t.isStallExpected {
		stall = max(stall, expectedStall)
	}
	return max(0, 2*(stall-healthyStall))
}

// SetStallExpected lengthens the election timeout while the leader is known to have a burst of work.
func (g *Group) SetStallExpected(isExpected bool) { g.timers.isStallExpected = isExpected }

func (g *Group) resetElectionTimer() {
	rank := slices.Index(g.Placement, g.Self)
	if rank < 0 {
		rank = len(g.Placement)
	}
	if g.state.Lead != raft.None && slices.Contains(g.Placement[:rank], getNodeID(g.state.Lead)) {
		rank--
	}
	g.timers.silence, g.timers.campaignSilence = 0, leaderTimeout+time.Duration(rank+1)*campaignStagger
}

// observeMessage postpones the campaign if message is from the leader, or from a candidate that is ahead. It advances the campaign if
// the other follower has lost the leader too, but lacks entries and so cannot win.
func (g *Group) observeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= g.GetTerm() {
			if message.GetFrom() == g.state.Lead {
				g.observeStall(g.timers.silence)
			}
			g.resetElectionTimer()
		}
	case raftpb.MsgPreVote:
		lastIndex, _ := g.log.LastIndex()
		lastTerm, _ := g.log.Term(lastIndex)
		isBehind := slices.Compare([]uint64{message.GetLogTerm(), message.GetIndex()}, []uint64{lastTerm, lastIndex}) < 0
		if isBehind && message.GetTerm() > g.GetTerm() && g.state.RaftState == raft.StateFollower {
			g.timers.campaignSilence = leaderTimeout
		}
	case raftpb.MsgVote:
		if message.GetTerm() > g.GetTerm() {
			g.timers.campaignSilence = max(g.timers.campaignSilence, g.timers.silence-g.timers.getExtraTimeout()+3*campaignStagger)
		}
	}
}

// Tick runs the timers. now is monotonic.
func (g *Group) Tick(now time.Duration) {
	elapsed := min(now-g.now, maxTickStep)
	g.timers.longestStall -= elapsed / stallDecay
	if stall := now - g.now; stall > maxStall {
		g.timers.catchUpEnd = now + catchUpPeriod
	} else if now >= g.timers.catchUpEnd {
		g.observeStall(stall)
	}
	g.now = now
	g.announceID()
	g.sendLogEndQueries()
	g.Node.IncrementCounter("replica_ticks")
	// A transfer ends with a checkpoint of its own, which consecutive regular ones would starve.
	if g.transfer.snapshot != nil {
		g.continueTransfer()
	}
	if g.checkpoints.appliedBytes >= g.CheckpointBytes {
		g.StartCheckpoint()
	}
	if g.IsRaftLeader() {
		g.resetElectionTimer()
		g.releaseAppends()
		g.heartbeats.sendDueHeartbeats(now, g.sendMessage)
		if now >= g.timers.heartbeatTime {
			g.timers.heartbeatTime = now + heartbeatInterval - min(now%heartbeatInterval, maxHeartbeatAdvance)
			g.heartbeats.startInterval(now)
			g.raft.Tick()
			g.superviseFollowers()
		}
		return
	}

	g.timers.silence += elapsed
	silence := g.timers.silence - g.timers.getExtraTimeout()
	if silence >= leaderTimeout && g.state.Lead != raft.None {
		_ = g.raft.ForgetLeader() // It cannot fail on a follower.
	}
	if silence >= g.timers.campaignSilence && g.isVoter(g.id) && g.machine.CanApply() && g.machine.IsReadyToLead() && !g.IsTailUncertain() {
		// The wait grows with the silence, so that an election can finish on a disk of any speed.
		retry := min(4*campaignStagger+g.timers.silence/8, time.Second)
		g.timers.campaignSilence = silence + retry + time.Duration(g.Random.Int64N(int64(retry)))
		_ = g.raft.Campaign() // A declined campaign is repeated.
	}
}
