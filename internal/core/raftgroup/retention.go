package raftgroup

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// maxRetainedBytes limits the memory of the entries that a leader keeps only for the receivers of snapshots.
const maxRetainedBytes = 64 << 20

// snapshotReceivers maps the Raft ID of each follower that is catching up from a snapshot to the snapshot's index. The
// leader retains the later entries, without which the follower would need another snapshot (journal/snapshot-loop.md).
type snapshotReceivers map[uint64]uint64

// recordSnapshot keeps the first index for id, since a running transfer ignores later snapshots.
func (r snapshotReceivers) recordSnapshot(id, index uint64) {
	if _, exists := r[id]; !exists {
		r[id] = index
	}
}

// compactLog discards the entries up to the previous checkpoint, except those that a snapshot's receiver needs. It
// forgets the receivers that have reached checkpointIndex, left the group, or need more than maxRetainedBytes.
func (g *Group) compactLog(checkpointIndex uint64) error {
	compactionIndex, remaining := g.checkpoints.index, snapshotReceivers{}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		snapshotIndex, isReceiver := g.snapshotReceivers[id]
		if !isReceiver || progress.Match >= max(snapshotIndex, checkpointIndex) {
			return
		}
		if index := max(snapshotIndex, progress.Match); g.canRetainEntriesAfter(index) {
			compactionIndex, remaining[id] = min(compactionIndex, index), snapshotIndex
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
