package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/lateness"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// slowDiskTimeout is how long a leader's disk may trail both followers before it hands over. Meanwhile the
	// followers commit without it, so a short lag costs less than a handover. A node stops serving after 1 s in one sync.
	slowDiskTimeout = 600 * time.Millisecond
	// preferredLeaderDelay is how long the preferred leader must have been eligible to lead before it gets leadership back.
	preferredLeaderDelay = 2 * time.Second
	// lateLeaderDelay replaces it after a gap of lateHeartbeatGap between two heartbeats, if the leader's node leads two groups more. That
	// node is becoming saturated, and then no longer sees any follower as eligible.
	lateLeaderDelay  = 300 * time.Millisecond
	lateHeartbeatGap = heartbeatInterval + 2*timing.TickInterval
)

// handover is the last one that this replica began.
type handover struct {
	successor config.NodeID
	// deadline is when Raft abandons it.
	deadline time.Duration
}

// warmUpReports tells a leader which followers are still filling a cache that a leader needs.
type warmUpReports struct {
	isWarmingUp bool
	// timer is due when the next message to the leader carries a report.
	timer timing.Timer
	// endTimes holds, by follower, when its last report of warming up expires.
	endTimes map[config.NodeID]time.Duration
}

// takeReport returns nil if none is due.
func (r *warmUpReports) takeReport(now time.Duration) *wire.FollowerReport {
	if !r.timer.TryFire(now, timing.ReplyTimeout) {
		return nil
	}
	return &wire.FollowerReport{IsWarmingUp: r.isWarmingUp}
}

func (r *warmUpReports) receiveReport(from config.NodeID, report *wire.FollowerReport, now time.Duration) {
	if delete(r.endTimes, from); report.IsWarmingUp {
		r.endTimes[from] = now + 3*timing.ReplyTimeout
	}
}

// SetWarmingUp tells the leader whether this replica is still filling a cache that a leader needs. It is then the successor only of a
// leader that must yield and has no other, and leads only while no follower is warm.
func (g *Group) SetWarmingUp(isWarmingUp bool) {
	if isWarmingUp != g.warmUp.isWarmingUp {
		g.warmUp.isWarmingUp, g.warmUp.timer = isWarmingUp, timing.Timer{}
	}
}

// IsWarmingUp returns the last argument of SetWarmingUp.
func (g *Group) IsWarmingUp() bool { return g.warmUp.isWarmingUp }

// balanceLeadership hands leadership to the best successor if this replica is ineligible or departs. Otherwise it hands it back to the
// preferred leader once that has been eligible for a while, or away from a slow machine, or to a node that leads fewer groups.
func (g *Group) balanceLeadership(caughtUp []uint64) {
	state, preferred := &g.membership, g.Placement[0]
	if state.slowFor += heartbeatInterval; slices.Contains(caughtUp, g.id) && !g.machine.IsBacklogged() {
		state.slowFor = 0
	}
	state.currentFollowers = slices.DeleteFunc(slices.Clone(g.Placement), func(node config.NodeID) bool {
		id := g.getCurrentID(node)
		return id == g.id || !g.isVoter(id) || !slices.Contains(caughtUp, id) || !g.Node.CanLead(node)
	})
	successors := slices.DeleteFunc(slices.Clone(state.currentFollowers), func(node config.NodeID) bool { return g.now < g.warmUp.endTimes[node] })
	if state.preferredFor += heartbeatInterval; !slices.Contains(successors, preferred) || g.isHandbackDeclined() {
		state.preferredFor = 0
	}
	if state.coldFor += heartbeatInterval; !g.warmUp.isWarmingUp || len(successors) == 0 {
		state.coldFor = 0
	}
	isLate := g.now-state.balanceTime > lateHeartbeatGap
	state.balanceTime = g.now
	isHandbackDue := state.preferredFor > preferredLeaderDelay ||
		isLate && state.preferredFor > lateLeaderDelay && g.Node.CountLedGroups(g.Self) > g.Node.CountLedGroups(preferred)+1
	mustYield := state.slowFor > slowDiskTimeout || g.Node.IsStopping() || !slices.Contains(g.Placement, g.Self) && g.hasPlacedVoters()
	if mustYield && len(successors) == 0 {
		successors = slices.Clone(state.currentFollowers)
	}
	switch {
	case len(successors) == 0:
	case mustYield:
		g.Logger.Info("handing over leadership", "to_preferred_leader", false, "disk_lag", state.slowFor.String())
		g.startHandover(slices.MinFunc(successors, g.compareSuccessors))
	case g.IsHandingOver():
	case isHandbackDue:
		if g.isAvoided(preferred) {
			g.Node.StartBackoff() // This node is even later.
		}
		g.Logger.Info("handing over leadership", "to_preferred_leader", true)
		g.startHandover(preferred)
	case !g.leaveColdReplica(slices.Clone(successors)) && !g.leaveSlowMachine(slices.Clone(successors)):
		if index := slices.IndexFunc(successors, g.isSpareNode); index >= 0 && state.preferredFor == 0 {
			g.Logger.Info("handing over leadership to a node that leads fewer groups")
			g.startHandover(successors[index])
		}
	}
}

// leaveColdReplica hands over to a warm replica on a healthy machine if this one, which an election has chosen, is still warming up. It reports
// whether it did.
func (g *Group) leaveColdReplica(successors []config.NodeID) bool {
	successors = slices.DeleteFunc(successors, g.isAvoided)
	if len(successors) == 0 || !g.leading || g.membership.coldFor <= lateLeaderDelay || g.now < g.membership.postponementEnd {
		return false
	}
	g.Logger.Info("handing over leadership, because this replica is warming up")
	g.startHandover(slices.MinFunc(successors, g.compareSuccessors))
	return true
}

func (g *Group) isAvoided(node config.NodeID) bool {
	return lateness.IsAvoided(g.Node.GetLateness(node))
}

func (g *Group) predictLateShare(node config.NodeID) float64 {
	return lateness.PredictShare(g.Node.GetLateness(node))
}

// compareSuccessors puts healthy nodes first: the preferred leader, and then those with the fewest groups. The others follow by lateness.
func (g *Group) compareSuccessors(first, second config.NodeID) int {
	getRank := func(node config.NodeID) []float64 {
		switch {
		case g.isAvoided(node):
			return []float64{2, g.predictLateShare(node)}
		case node == g.Placement[0] && !g.isHandbackDeclined():
			return []float64{0}
		default:
			return []float64{1, float64(g.Node.CountLedGroups(node))}
		}
	}
	return slices.Compare(getRank(first), getRank(second))
}

// leaveSlowMachine hands over to a clearly better machine, and reports whether it did. The successor may lead as many groups
// as this node, unless that load may be what makes this one slow.
func (g *Group) leaveSlowMachine(successors []config.NodeID) bool {
	stallShare, isBusy := g.Node.GetAvoidableStallShare()
	successors = slices.DeleteFunc(successors, func(node config.NodeID) bool {
		return !lateness.IsClearlyWorse(stallShare, g.predictLateShare(node)) || isBusy && g.Node.CountLedGroups(node) >= g.Node.CountLedGroups(g.Self)
	})
	if len(successors) == 0 || !g.leading || g.now < g.membership.postponementEnd {
		return false
	}
	successor := slices.MinFunc(successors, g.compareSuccessors)
	g.Logger.Info("handing over leadership, because this machine is slow", "stall_share", stallShare, "successor_late_share", g.predictLateShare(successor))
	g.Node.IncrementCounter("speed_handovers")
	g.Node.StartBackoff()
	g.startHandover(successor)
	return true
}

// isHandbackDeclined reports whether the preferred leader is slow and later than this node, or has exchanged this group for that of a slow node.
func (g *Group) isHandbackDeclined() bool {
	preferred := g.Placement[0]
	return g.isAvoided(preferred) && g.predictLateShare(preferred) > g.predictLateShare(g.Self) ||
		g.Node.GetLateness(preferred).GetIsSubstitute() && g.Node.CountLedGroups(preferred) >= g.Node.CountLedGroups(g.Self)
}

// isSpareNode reports whether node is healthy and leads at least two groups fewer than this node. Unless this node substitutes for a slow
// one, that applies only to a node without any, after an election. The preferred leader is excluded, since its handback has further conditions.
func (g *Group) isSpareNode(node config.NodeID) bool {
	ledCount := g.Node.CountLedGroups(node)
	return node != g.Placement[0] && !g.isAvoided(node) && g.Node.CountLedGroups(g.Self) > ledCount+1 &&
		(g.Self != g.Placement[0] && ledCount == 0 || g.Node.GetLateness(g.Self).GetIsSubstitute())
}

func (g *Group) startHandover(successor config.NodeID) {
	g.membership.preferredFor, g.membership.slowFor, g.handover = 0, 0, handover{successor, g.now + quorumTimeout}
	g.Node.IncrementCounter("leadership_handovers")
	g.raft.TransferLeader(g.getCurrentID(successor))
}

// IsHandingOver reports whether this replica leads, and has begun to hand over.
func (g *Group) IsHandingOver() bool { return g.raft.BasicStatus().LeadTransferee != raft.None }

// GetSuccessor returns the node to which this replica is handing over or has just done so, or else its own node.
func (g *Group) GetSuccessor() config.NodeID {
	if g.now < g.handover.deadline && (g.IsHandingOver() || !g.IsRaftLeader()) {
		return g.handover.successor
	}
	return g.Self
}

// PostponeHandback delays a handover to the preferred leader, or away from a slow machine.
func (g *Group) PostponeHandback() {
	g.membership.preferredFor, g.membership.postponementEnd = 0, g.now+preferredLeaderDelay
}
