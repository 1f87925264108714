package raftgroup

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/wire"
)

// entryOverhead approximates the memory of an entry besides its data.
const entryOverhead = 200

type checkpointState struct {
	running bool
	// index is the applied index of the last checkpoint, and appliedBytes the volume of entries since.
	index        uint64
	appliedBytes int
}

// StartCheckpoint starts a checkpoint unless one is running.
func (g *Group) StartCheckpoint() {
	if g.checkpoints.running {
		return
	}
	snapshot, err := g.log.Snapshot()
	if err != nil {
		g.Node.Fail(fmt.Errorf("checkpoint group %d: %w", g.Group, err))
		return
	}
	g.checkpoints.running, g.checkpoints.appliedBytes = true, 0
	g.machine.SyncFiles(func(files []byte, release func()) {
		g.transfer.files = files
		// An install stores a later checkpoint over the same files.
		if !g.finishTransfer() {
			g.storeCheckpoint(snapshot, files)
		}
		g.Node.AfterSync(func() {
			if !g.stopped {
				release()
			}
			g.checkpoints.running = false
		})
	})
}

// storeCheckpoint writes a base record: snapshot, with the rest of the log.
func (g *Group) storeCheckpoint(snapshot *raftpb.Snapshot, files []byte) {
	index := snapshot.Metadata.GetIndex()
	var entries []*raftpb.Entry
	lastIndex, err := g.log.LastIndex()
	if err == nil && lastIndex > index {
		entries, err = g.log.Entries(index+1, lastIndex+1, math.MaxUint64)
	}
	if err == nil {
		// The entries since the previous checkpoint stay in memory for slow followers.
		err = g.compactLog(index)
	}
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		g.Node.Fail(fmt.Errorf("checkpoint group %d: %w", g.Group, err))
		return
	}
	record := g.log.newRecord(entries)
	record.Checkpoint, record.Files = encodeSnapshot(snapshot), files
	g.log.checkpoint, g.log.files = record.Checkpoint, files
	g.Node.AppendRecord(g.Group, true, wire.Marshal(record))
	g.Node.IncrementCounter("checkpoints")
	g.checkpoints.index = index
}
