package raftgroup

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// Before a split, the replicas of a shard's child are learners of its group. They never vote there, and keep their Raft IDs in the child's group.

func (g *Group) getRecordKey() uint32 { return cmp.Or(g.RecordKey, g.Group) }

func (g *Group) isChildLearner(id uint64) bool { return slices.Contains(g.ChildNodes, getNodeID(id)) }

// findMemberID returns the Raft ID of the member on node, or 0.
func (g *Group) findMemberID(node config.NodeID) uint64 {
	for _, id := range slices.Concat(g.log.members.Voters, g.log.members.Learners) {
		if getNodeID(id) == node {
			return id
		}
	}
	return 0
}

// countChildLearners omits the IDs that a later one of their node has replaced, and the learners that could not lead yet.
func (g *Group) countChildLearners(ids []uint64) (count int) {
	for _, id := range ids {
		if g.isChildLearner(id) && id == g.announcements.ids[getNodeID(id)] && g.now >= g.warmUp.endTimes[getNodeID(id)] {
			count++
		}
	}
	return count
}

// CountCurrentChildren returns, on a leader, the number of learners on ChildNodes that had caught up at the last heartbeat.
func (g *Group) CountCurrentChildren() int { return g.membership.currentChildCount }

// ListChildVoters returns the Raft IDs with which the child's group can start. A node without a learner gets one that no replica has, which
// the child's leader replaces. The cluster's first node is omitted instead while its incarnation is unknown, since its ID would be raft.None.
func (g *Group) ListChildVoters() (ids []uint64) {
	for _, node := range g.ChildNodes {
		if id := max(g.findMemberID(node), g.getCurrentID(node)); id != raft.None {
			ids = append(ids, id)
		}
	}
	return ids
}

// IsLeading reports whether OnLeadership was last called with true.
func (g *Group) IsLeading() bool { return g.leading }

// RestartTerm makes a leader end its term, and campaign for the next at once.
func (g *Group) RestartTerm() {
	if !g.IsRaftLeader() {
		return
	}
	if g.leading {
		g.setLeading(false)
	}
	g.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(g.id), To: new(g.id), Term: new(g.raft.BasicStatus().GetTerm() + 1)})
}

// HastenFirstElection repeats the pre-vote of a new child's preferred leader. The other replicas start at about the same time, and miss an earlier one.
func (g *Group) HastenFirstElection() {
	if g.Placement[0] == g.Self && g.GetTerm() == g.log.checkpoint.GetTerm() && g.log.checkpoint.GetIndex() == 1 {
		g.timers.campaignSilence = g.timers.silence - g.timers.getExtraTimeout()
	}
}

// IsCheckpointing reports whether a checkpoint or a snapshot transfer is running.
func (g *Group) IsCheckpointing() bool { return g.checkpoints.running || g.IsTransferring() }

// NewChildStored returns the start of a replica of the child's group, from the checkpoint of its learner. With voters, that must have the
// first state of the child. Without, it is an earlier state, and the replica waits for a snapshot like an empty one.
func (s *Stored) NewChildStored(voters []uint64, term uint64) *Stored {
	stored := &Stored{checkpoint: &wire.RaftSnapshot{State: s.checkpoint.GetState()}, files: s.files, last: new(wire.GroupRecord)}
	if len(voters) > 0 {
		stored.checkpoint.Index, stored.checkpoint.Term, stored.checkpoint.Voters = 1, term, voters
		stored.last.Term, stored.last.Commit = term, 1
	}
	return stored
}
