package raftgroup

import (
	"cmp"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxRetainedBytes limits the memory of the entries that a leader keeps only for the receivers of snapshots.
const maxRetainedBytes = 64 << 20

// snapshotReceivers maps the Raft ID of each follower that is catching up from a snapshot to the indexes of its snapshots. The
// leader retains the entries after first, without which the follower would need another snapshot (journal/snapshot-loop.md).
type snapshotReceivers map[uint64]snapshotIndexes

type snapshotIndexes struct{ first, last uint64 }

// recordSnapshot keeps the first index for id, since a running transfer ignores later snapshots.
func (r snapshotReceivers) recordSnapshot(id, index uint64) {
	r[id] = snapshotIndexes{first: cmp.Or(r[id].first, index), last: index}
}

// observeResponse restarts the retention for a follower that has installed a snapshot from before it. That follower has ignored the
// snapshots since, and takes the last one or a later one, whose transfer must get all of maxRetainedBytes.
func (r snapshotReceivers) observeResponse(message *raftpb.Message) {
	if sent := r[message.GetFrom()]; message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetIndex() < sent.first {
		r[message.GetFrom()] = snapshotIndexes{first: sent.last, last: sent.last}
	}
}

// compactLog discards the entries up to the previous checkpoint, except those that a snapshot's receiver needs. It
// forgets the receivers that have reached checkpointIndex, left the group, or need more than maxRetainedBytes.
func (g *Group) compactLog(checkpointIndex uint64) error {
	compactionIndex, remaining := g.checkpoints.index, snapshotReceivers{}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		sent, isReceiver := g.snapshotReceivers[id]
		if !isReceiver || progress.Match >= max(sent.first, checkpointIndex) {
			return
		}
		if index := max(sent.first, progress.Match); g.canRetainEntriesAfter(index) {
			compactionIndex, remaining[id] = min(compactionIndex, index), sent
		}
	})
	g.snapshotReceivers = remaining
	return g.log.Compact(compactionIndex)
}

// canRetainEntriesAfter reports whether the entries between index and the previous checkpoint fit in maxRetainedBytes.
func (g *Group) canRetainEntriesAfter(index uint64) bool {
	if index >= g.checkpoints.index {
		return true
	}
	entries, err := g.log.Entries(index+1, g.checkpoints.index+1, math.MaxUint64)
	byteCount := 0
	for _, entry := range entries {
		byteCount += len(entry.Data) + entryOverhead
	}
	return err == nil && byteCount <= maxRetainedBytes
}
