package raftgroup

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

// uncertainTail is the state of a replica that may have lost a vote or entries that it had acknowledged.
//
// It takes no part in Raft until every other member has reported its term and log end. Whatever it voted for or helped to commit is on one
// of them. It then gives up its vote in the highest term, and supports only a candidate whose log is as recent as all of theirs. That ends
// once its own log is. A member that is uncertain itself, or has lost its replica, may lack the same entries, so its report does not count.
type uncertainTail struct {
	nonce      uint64
	queryTimer timing.Timer
	// logEnds has the lowest log end that each member has reported. A member may lose uncommitted entries, which no log would then reach.
	logEnds     map[config.NodeID]logEnd
	highestTerm uint64
	// requiredEnd is the highest of logEnds, and is valid if hasAllReports.
	requiredEnd   logEnd
	hasAllReports bool
}

// logEnd identifies the last entry of a log.
type logEnd struct{ term, index uint64 }

func (e logEnd) isBefore(other logEnd) bool {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index)) < 0
}

func (g *Group) getLogEnd() logEnd {
	index, _ := g.log.LastIndex()
	term, _ := g.log.Term(index) // Neither fails for the last entry of a raft.MemoryStorage.
	return logEnd{term, index}
}

// MarkTailUncertain must directly follow Start if the write-ahead log may have lost acknowledged records of this replica.
func (g *Group) MarkTailUncertain() {
	g.uncertainTail = &uncertainTail{nonce: g.Random.Uint64() | 1, logEnds: map[config.NodeID]logEnd{}}
}

// IsTailUncertain reports whether the effect of MarkTailUncertain lasts. Once it has ended, the records that end it have been appended.
func (g *Group) IsTailUncertain() bool { return g.uncertainTail != nil }

func (g *Group) sendLogEndQueries() {
	if tail := g.uncertainTail; tail != nil && tail.queryTimer.TryFire(g.now, timing.LocalResendInterval) {
		for _, node := range g.ListMemberNodes() {
			if node != g.Self {
				envelope := g.Node.GetEnvelope(node, false)
				envelope.RaftMessages = append(envelope.RaftMessages, &wire.RaftMessage{Group: g.Group, From: g.id, LogEndQuery: tail.nonce})
			}
		}
	}
}

func (g *Group) answerLogEndQuery(query *wire.RaftMessage) {
	if g.IsTailUncertain() {
		return
	}
	end, envelope := g.getLogEnd(), g.Node.GetEnvelope(getNodeID(query.From), false)
	envelope.RaftMessages = append(envelope.RaftMessages, &wire.RaftMessage{
		Group: g.Group, From: g.id, Term: g.GetTerm(), LogTerm: end.term, Index: end.index,
		LogEndReport: &wire.LogEndReport{Nonce: query.LogEndQuery, IsVoter: g.isVoter(g.id)},
	})
}

func (g *Group) receiveLogEndReport(message *wire.RaftMessage) {
	tail, node, end := g.uncertainTail, getNodeID(message.From), logEnd{message.LogTerm, message.Index}
	replacesVoter := slices.ContainsFunc(g.log.members.Voters, func(id uint64) bool { return getNodeID(id) == node && id != message.From })
	if tail == nil || message.LogEndReport.Nonce != tail.nonce || replacesVoter && !message.LogEndReport.IsVoter {
		return
	}
	if previous, found := tail.logEnds[node]; !found || end.isBefore(previous) {
		tail.logEnds[node] = end
	}
	tail.highestTerm = max(tail.highestTerm, message.Term, g.GetTerm(), 1) // Raft takes term 0 for a local message.

	var requiredEnd logEnd
	for _, member := range g.ListMemberNodes() {
		if reported, found := tail.logEnds[member]; !found && member != g.Self {
			return
		} else if requiredEnd.isBefore(reported) {
			requiredEnd = reported
		}
	}
	if !g.Node.IsPlacementCurrent() {
		return
	}
	if tail.requiredEnd = requiredEnd; !tail.hasAllReports {
		tail.hasAllReports = true
		// A vote for itself, unless it has a stored one, keeps the replica from voting twice in that term, and from following an earlier leader.
		own := g.getLogEnd()
		g.stepRaft(&raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: new(g.id), To: new(g.id), Term: new(tail.highestTerm), LogTerm: &own.term, Index: &own.index,
		})
	}
}

// isBlockedByUncertainTail reports whether Raft must not see message.
func (g *Group) isBlockedByUncertainTail(message *wire.RaftMessage) bool {
	tail := g.uncertainTail
	if tail == nil {
		return false
	}
	kind := raftpb.MessageType(message.Type)
	isVoteRequest := kind == raftpb.MsgVote || kind == raftpb.MsgPreVote
	return !tail.hasAllReports || kind == raftpb.MsgTimeoutNow || isVoteRequest && logEnd{message.LogTerm, message.Index}.isBefore(tail.requiredEnd)
}

// resolveUncertainTail must be called only while Raft has no work ready.
func (g *Group) resolveUncertainTail() {
	if tail := g.uncertainTail; tail != nil && tail.hasAllReports && !g.getLogEnd().isBefore(tail.requiredEnd) {
		g.uncertainTail = nil
		g.Logger.Info("the log has every entry that the damaged frame may have committed")
	}
}
