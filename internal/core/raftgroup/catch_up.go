package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	// A follower that catches up gets catchUpBytesPerTick, about 6 MB/s, plus catchUpFactor times what the leader proposes meanwhile.
	catchUpBytesPerTick = 32 << 10
	catchUpFactor       = 2
	// maxAppendSize is the size of the entries in one message from Raft.
	maxAppendSize = 1 << 20
)

// pacedAppends holds the entries that Raft has sent to one lagging follower. Raft sends a returning follower megabytes at once, during which a
// leader on one core serves nobody (journal/planned-outages.md). It tolerates the loss or delay of any message, so this affects only timing.
type pacedAppends struct {
	// pending is one MsgApp with all entries that are not released yet, or nil.
	pending *raftpb.Message
	// allowance is the number of bytes that the next tick may release besides catchUpBytesPerTick.
	allowance int
}

// hasQuorumWithout reports whether this replica leads, and can commit without node.
func (g *Group) hasQuorumWithout(node config.NodeID) bool {
	otherCount := len(g.membership.currentFollowers)
	if slices.Contains(g.membership.currentFollowers, node) {
		otherCount--
	}
	return g.leading && otherCount >= len(g.log.members.Voters)/2
}

// holdAppend reports whether it has taken over message, which it does for a large append of committed entries, and for those that follow it.
func (g *Group) holdAppend(message *raftpb.Message) bool {
	pending := g.catchUp.pending
	switch {
	case message.GetType() != raftpb.MsgApp:
		return false
	case pending != nil && pending.GetTo() != message.GetTo():
		return false
	case pending != nil && message.GetIndex() == pending.GetIndex()+uint64(len(pending.Entries)):
		pending.Entries, pending.Commit = append(pending.Entries, message.Entries...), message.Commit
		return true
	}
	// Raft has gone back to an earlier index, if any entries were pending.
	g.catchUp = pacedAppends{}
	if message.GetIndex() >= message.GetCommit() || countLeadingEntries(message.Entries, catchUpBytesPerTick) == len(message.Entries) ||
		!g.hasQuorumWithout(getNodeID(message.GetTo())) {
		return false
	}
	message.Entries = slices.Clone(message.Entries) // They belong to the log.
	g.catchUp.pending = message
	return true
}

// countLeadingEntries returns the length of the shortest prefix of entries that has size bytes, or len(entries).
func countLeadingEntries(entries []*raftpb.Entry, size int) (count int) {
	for ; count < len(entries) && size > 0; count++ {
		size -= len(entries[count].Data)
	}
	return count
}

// observeProposal lets a follower catch up at any rate of writes.
func (p *pacedAppends) observeProposal(size int) {
	if p.pending != nil {
		p.allowance += catchUpFactor * size
	}
}

// releaseAppends sends one tick's part of the held entries, or maxAppendSize of them if the follower is needed for a commit.
func (g *Group) releaseAppends() {
	pending, size := g.catchUp.pending, catchUpBytesPerTick+g.catchUp.allowance
	if pending == nil {
		return
	}
	if !g.hasQuorumWithout(getNodeID(pending.GetTo())) {
		size = max(size, maxAppendSize)
	}
	count := countLeadingEntries(pending.Entries, size)
	released, last := pending.Entries[:count:count], pending.Entries[count-1]
	g.Node.IncrementCounter("paced_appends")
	g.sendUnheldMessage(&raftpb.Message{
		Type: pending.Type, To: pending.To, From: pending.From, Term: pending.Term, Commit: pending.Commit,
		Index: pending.Index, LogTerm: pending.LogTerm, Entries: released,
	})
	if pending.Index, pending.LogTerm, pending.Entries = last.Index, last.Term, pending.Entries[count:]; len(pending.Entries) == 0 {
		pending = nil
	}
	g.catchUp = pacedAppends{pending: pending}
}
