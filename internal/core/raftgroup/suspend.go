package raftgroup

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/wire"
)

// Suspend stops the replica without using its state machine. Once the write-ahead log is synced, Start resumes from the
// result under the same Raft ID, as after a crash.
func (g *Group) Suspend() (*Stored, error) {
	g.Stop()
	return g.GetStored()
}

// GetStored returns, from memory, the state that the replica has appended to the write-ahead log.
func (g *Group) GetStored() (*Stored, error) {
	var entries []*raftpb.Entry
	lastIndex, err := g.log.LastIndex()
	if index := g.log.checkpoint.GetIndex(); err == nil && lastIndex > index {
		entries, err = g.log.Entries(index+1, lastIndex+1, math.MaxUint64)
	}
	record := g.log.newRecord(entries)
	return &Stored{checkpoint: g.log.checkpoint, files: g.log.files, entries: record.Entries, last: record}, err
}

// Encode returns a base record that DecodeRecords turns into s.
func (s *Stored) Encode() []byte {
	return wire.Marshal(&wire.GroupRecord{
		Term: s.last.GetTerm(), Vote: s.last.GetVote(), Commit: s.last.GetCommit(),
		Entries: s.entries, Checkpoint: s.checkpoint, Files: s.files,
	})
}
