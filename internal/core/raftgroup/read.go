package raftgroup

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// readQueue batches linearizable reads. An entry that commits proves, as a ReadIndex round does, that the replica led
// after the entry was proposed. So reads wait for the next entry if one is coming, and cost no message of their own.
type readQueue struct {
	waiting []func()
	// byEntry holds the reads of each proposed entry that is not yet applied.
	byEntry [][]func()
	// batch belongs to the round numbered sequence, which has been confirmed if index is not 0.
	batch    []func()
	sequence uint64
	index    uint64
}

// Read calls serve once the state machine includes everything that was committed before this call. It must be called
// only while leading, and never calls serve if leadership ends first.
func (g *Group) Read(serve func()) { g.reads.waiting = append(g.reads.waiting, serve) }

// ConfirmQuorum calls done once a majority has followed this replica after the call, and never if it does not lead until then.
func (g *Group) ConfirmQuorum(done func()) {
	if !g.leading {
		return
	}
	if g.Read(done); g.CanStartReads() {
		g.StartReads()
	}
}

func (g *Group) getReadContext() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), g.GetTerm()), g.reads.sequence)
}

// CanStartReads reports whether reads are waiting, and no ReadIndex round is running.
func (g *Group) CanStartReads() bool { return len(g.reads.batch) == 0 && len(g.reads.waiting) > 0 }

// StartReads starts a ReadIndex round for the waiting reads. It is for a leader that has nothing to propose.
func (g *Group) StartReads() {
	reads := &g.reads
	reads.batch, reads.waiting = reads.waiting, reads.batch
	reads.sequence++
	g.raft.ReadIndex(g.getReadContext())
}

func (q *readQueue) attachToEntry() {
	q.byEntry, q.waiting = append(q.byEntry, q.waiting), make([]func(), 0, len(q.waiting))
}

func (q *readQueue) serveEntry() {
	batch := q.byEntry[0]
	q.byEntry = slices.Delete(q.byEntry, 0, 1)
	for _, serve := range batch {
		serve()
	}
}

func (g *Group) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if string(state.RequestCtx) == string(g.getReadContext()) {
			g.reads.index = state.Index
		}
	}
}

func (g *Group) serveReads() {
	reads := &g.reads
	if reads.index == 0 || g.applied < reads.index {
		return
	}
	for _, serve := range reads.batch {
		serve()
	}
	clear(reads.batch)
	reads.batch, reads.index = reads.batch[:0], 0
}
