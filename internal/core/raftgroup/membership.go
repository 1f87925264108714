package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// catchUpRound is the time that a replica has to reach one commit index. An entry waits for two syncs, of under 1 s each unless the disk is stalled.
const catchUpRound = 3 * time.Second

// membershipState is a leader's volatile state for supervising its followers.
type membershipState struct {
	changePending bool
	snapshotTime  time.Duration
	// previousCommit is the commit index at the previous heartbeat. A follower that has reached it is caught up.
	previousCommit uint64
	// roundCommit is the commit index at the start of this catchUpRound. A change of membership needs only that, since a slow disk never
	// reaches previousCommit while the others commit.
	roundCommit uint64
	roundTimer  timing.Timer
	// currentFollowers lists the other voters of the placement that had caught up then, and were able to lead.
	currentFollowers []config.NodeID
	// currentChildCount is the number of learners on ChildNodes that had caught up then.
	currentChildCount int
	// slowFor is how long this replica has been behind or backlogged, and preferredFor how long the preferred leader has been.
	slowFor, preferredFor time.Duration
	// coldFor is how long this replica has been warming up beside a follower that could succeed it.
	coldFor time.Duration
	// balanceTime is that of the last balanceLeadership.
	balanceTime time.Duration
	// postponementEnd is set by PostponeHandback.
	postponementEnd time.Duration
}

func (g *Group) isVoter(id uint64) bool { return slices.Contains(g.log.members.Voters, id) }

func (g *Group) hasPlacedVoters() bool {
	return !slices.ContainsFunc(g.Placement, func(node config.NodeID) bool { return !g.isVoter(g.getCurrentID(node)) })
}

// Stop makes the replica ignore the syncs that complete later. No other method may be called afterwards.
func (g *Group) Stop() { g.stopped = true }

// superviseFollowers runs on the leader at every heartbeat.
func (g *Group) superviseFollowers() {
	state := &g.membership
	if state.roundTimer.TryFire(g.now, catchUpRound) {
		state.roundCommit = g.log.hardState.GetCommit()
	}
	var caughtUp, following, awaitingSnapshot []uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		switch {
		case progress.State == tracker.StateSnapshot:
			awaitingSnapshot = append(awaitingSnapshot, id)
		case progress.Match >= state.previousCommit && state.previousCommit > 0:
			caughtUp = append(caughtUp, id)
		case progress.Match >= state.roundCommit && state.roundCommit > 0 && progress.RecentActive:
			following = append(following, id)
		}
	})
	// Every follower has a whole interval to reach this index.
	state.previousCommit = g.log.hardState.GetCommit()
	g.sendDeferredAppends()
	state.currentChildCount = g.countChildLearners(caughtUp)
	if len(awaitingSnapshot) == 0 {
		state.snapshotTime = g.now
	} else if g.now-state.snapshotTime >= timing.ReplyTimeout {
		state.snapshotTime = g.now
		for _, id := range awaitingSnapshot {
			g.raft.ReportSnapshot(id, raft.SnapshotFailure)
		}
	}

	if change := g.planMembershipChange(slices.Concat(caughtUp, following)); change != nil && g.leading && !state.changePending {
		state.changePending = g.raft.ProposeConfChange(change) == nil
	}
	g.balanceLeadership(caughtUp)
}

// planMembershipChange returns the next single step toward a membership that holds, as voters, the current
// incarnation of each node in the placement. A new replica is a learner until it has caught up, and a departing
// voter is removed only after that, by a leader in the placement.
func (g *Group) planMembershipChange(caughtUp []uint64) *raftpb.ConfChange {
	newChange := func(kind raftpb.ConfChangeType, id uint64) *raftpb.ConfChange {
		return &raftpb.ConfChange{Type: &kind, NodeId: &id}
	}
	members := slices.Concat(g.log.members.Voters, g.log.members.Learners)
	for _, id := range members {
		if g.getCurrentID(getNodeID(id)) > id {
			return newChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	if !g.Node.IsPlacementCurrent() {
		return nil
	}
	isDeparting := func(id uint64) bool { return !slices.Contains(g.Placement, getNodeID(id)) }
	if index := slices.IndexFunc(g.log.members.Learners, func(id uint64) bool { return isDeparting(id) && !g.isChildLearner(id) }); index >= 0 {
		return newChange(raftpb.ConfChangeRemoveNode, g.log.members.Learners[index])
	}
	for _, node := range g.Placement {
		isMember := slices.ContainsFunc(members, func(id uint64) bool { return getNodeID(id) == node })
		if !isMember && g.Node.GetIncarnation(node) != 0 {
			return newChange(raftpb.ConfChangeAddLearnerNode, g.getCurrentID(node))
		}
	}
	for _, node := range g.ChildNodes {
		if id := g.announcements.ids[node]; id != 0 && g.findMemberID(node) == 0 {
			return newChange(raftpb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range g.log.members.Learners {
		if slices.Contains(caughtUp, id) && !g.isChildLearner(id) {
			return newChange(raftpb.ConfChangeAddNode, id)
		}
	}
	isLagging := func(node config.NodeID) bool { return !slices.Contains(caughtUp, g.getCurrentID(node)) }
	index := slices.IndexFunc(g.log.members.Voters, isDeparting)
	if index >= 0 && !isDeparting(g.id) && g.hasPlacedVoters() && !slices.ContainsFunc(g.Placement, isLagging) {
		return newChange(raftpb.ConfChangeRemoveNode, g.log.members.Voters[index])
	}
	return nil
}

func (g *Group) applyMembershipChange(entry *raftpb.Entry) error {
	change := new(raftpb.ConfChange)
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return err
	}
	g.log.members, g.membership.changePending = g.raft.ApplyConfChange(change), false
	g.Node.IncrementCounter("membership_changes")
	g.Logger.Info("membership changed", "change", change.GetType().String(), "raft_id", change.GetNodeId())
	return nil
}

// ListCurrentFollowers returns a leader's voting followers that had caught up at the last heartbeat, in the order of the placement.
func (g *Group) ListCurrentFollowers() []config.NodeID { return g.membership.currentFollowers }
