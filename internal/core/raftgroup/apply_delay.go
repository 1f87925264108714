package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
)

// maxApplyDelay limits how long committed entries wait for a follower's slow disk.
const maxApplyDelay = 10 * time.Millisecond

// applyDelay makes a follower acknowledge an append before it applies the earlier entries that the append commits.
// The leader's next commit waits for the acknowledgement, but not for the follower's state machine.
type applyDelay struct {
	isActive bool
	// isSynced means that the acknowledgement is in an envelope of this turn.
	isSynced bool
	deadline time.Duration
}

// delayApplies is called after an append with entries. Committed entries wait for one append at most, so a steady
// flow of appends cannot starve them.
func (g *Group) delayApplies() {
	if g.state.RaftState != raft.StateFollower || g.applyDelay.isActive || len(g.pendingApplies) > 0 {
		return
	}
	g.applyDelay = applyDelay{isActive: true, deadline: g.now + maxApplyDelay}
	g.Node.AfterSync(func() { g.applyDelay.isSynced = true })
}

// EndTurn is called once the turn's envelopes are sent. It reports whether Process has work for another turn.
func (g *Group) EndTurn() bool {
	if delay := g.applyDelay; !delay.isActive || (!delay.isSynced && g.now < delay.deadline) {
		return false
	}
	g.applyDelay = applyDelay{}
	return len(g.pendingApplies) > 0
}
