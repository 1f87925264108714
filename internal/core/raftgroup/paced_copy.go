package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// historyStepSize is the part of a paced request that one step sends.
const historyStepSize = 64 << 10

// pacedCopy is the state of a snapshot transfer that runs as background work at both ends. That applies to the learner of a
// group that still has three voters. Any other receiver may be needed for the majority, so only its sender is paced, and only while
// it is not needed.
type pacedCopy struct {
	isEnabled, isActive, isOutrun bool
	// previousLag is the number of entries between the last two snapshots, or 0.
	previousLag uint64
	// request is the unsent rest of the request that this replica serves to requester, or nil.
	request   *wire.LogChunk
	requester config.NodeID
}

// EnablePacedCopies obliges the caller to run RunCopyStep while HasCopyStep.
func (g *Group) EnablePacedCopies() { g.pacedCopy.isEnabled = true }

// IsCopyPaced reports whether this replica is a learner that catches up as background work.
func (g *Group) IsCopyPaced() bool { return g.pacedCopy.isActive && !g.isVoter(g.id) }

// selectCopyPace runs for each snapshot. A long copy needs several, since the leader compacts its log meanwhile. If the
// lag does not shrink from one to the next, the writes outrun the budget, so no later snapshot is paced, which would let the lag grow again.
func (g *Group) selectCopyPace(snapshot *raftpb.SnapshotMetadata) {
	state, voters := &g.pacedCopy, snapshot.GetConfState().GetVoters()
	var lag uint64
	if g.snapshotIndex > 0 {
		lag = snapshot.GetIndex() - g.snapshotIndex
	}
	state.isOutrun = state.isOutrun || state.previousLag > 0 && lag >= state.previousLag
	state.isActive = state.isEnabled && !state.isOutrun && len(voters) >= config.ReplicaCount && !slices.Contains(voters, g.id)
	state.previousLag = lag
}

// selectHistorySource returns the snapshot's sender. A paced copy starts with a follower, and moves on after each timeout.
func (g *Group) selectHistorySource(request *wire.LogChunk) config.NodeID {
	leader := getNodeID(g.transfer.snapshot.GetFrom())
	if !g.IsCopyPaced() || request.NeedsSender {
		return leader
	}
	followers := slices.DeleteFunc(slices.Clone(g.Placement), func(node config.NodeID) bool { return node == leader || node == g.Self })
	return append(followers, leader)[g.transfer.timeoutCount%(len(followers)+1)]
}

// HasCopyStep reports whether a paced copy has history to send or to request.
func (g *Group) HasCopyStep() bool { return g.pacedCopy.request != nil || g.transfer.dueRequest != nil }

// RunCopyStep sends one part of the history, or one request for it. It returns the number of bytes sent or requested.
func (g *Group) RunCopyStep() (byteCount int) {
	if request := g.transfer.dueRequest; request != nil {
		g.transfer.dueRequest, request.RemainingSize = nil, historyChunkSize
		g.requestHistory(request)
		return historyChunkSize
	}
	state := &g.pacedCopy
	if request := state.request; request != nil {
		chunk := proto.CloneOf(request)
		g.sendHistory(state.requester, chunk, historyStepSize)
		g.Node.IncrementCounter("paced_history_chunks")
		if len(chunk.Data) != historyStepSize || request.RemainingSize <= historyStepSize {
			state.request, chunk.RemainingSize = nil, 0
		} else {
			request.Offset, request.RemainingSize = request.Offset+historyStepSize, request.RemainingSize-historyStepSize
			chunk.RemainingSize = request.RemainingSize
		}
		return len(chunk.Data)
	}
	return 0
}
