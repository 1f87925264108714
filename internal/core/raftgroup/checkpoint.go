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
	// The sync can last for most of a checkpoint interval. The entries that arrive meanwhile stay where they are in the write-ahead log.
	logAtStart := g.describeLogAfter(g.applied)
	g.Node.BeginBaseRecord(g.getRecordKey())
	g.checkpoints.running, g.checkpoints.appliedBytes = true, 0
	g.machine.SyncFiles(func(files []byte, release func()) {
		g.transfer.files = files
		// An install stores a later checkpoint over the same files.
		if !g.finishTransfer() {
			g.storeCheckpoint(snapshot, files, logAtStart)
		}
		g.Node.AfterSync(func() {
			if !g.stopped {
				release()
			}
			g.checkpoints.running = false
		})
	})
}

// describeLogAfter returns a record of the hard state and of the entries after index. It returns nil after a failure.
func (g *Group) describeLogAfter(index uint64) *wire.GroupRecord {
	var entries []*raftpb.Entry
	lastIndex, err := g.log.LastIndex()
	if err == nil && lastIndex > index {
		entries, err = g.log.Entries(index+1, lastIndex+1, math.MaxUint64)
	}
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		g.Node.Fail(fmt.Errorf("checkpoint group %d: %w", g.Group, err))
		return nil
	}
	return g.log.newRecord(entries)
}

// storeCheckpoint writes a base record: snapshot, with the rest of the log. logAtStart, unless nil, is that rest at BeginBaseRecord.
func (g *Group) storeCheckpoint(snapshot *raftpb.Snapshot, files []byte, logAtStart *wire.GroupRecord) {
	index, checkpoint := snapshot.Metadata.GetIndex(), encodeSnapshot(snapshot)
	encodeBase := func(record *wire.GroupRecord) []byte {
		record.Checkpoint, record.Files = checkpoint, files
		return wire.Marshal(record)
	}
	if logAtStart == nil || !g.Node.FinishBaseRecord(g.getRecordKey(), encodeBase(logAtStart)) {
		record := g.describeLogAfter(index)
		if record == nil {
			return
		}
		g.Node.AppendRecord(g.getRecordKey(), true, encodeBase(record))
	}
	g.log.checkpoint, g.log.files = checkpoint, files
	// The entries since the previous checkpoint stay in memory for slow followers.
	if err := g.compactLog(index); err != nil && !errors.Is(err, raft.ErrCompacted) {
		g.Node.Fail(fmt.Errorf("checkpoint group %d: %w", g.Group, err))
	}
	g.Node.IncrementCounter("checkpoints")
	g.checkpoints.index = index
}
