package raftgroup

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// readQueue batches linearizable reads: one ReadIndex round serves all that arrived before it started.
type readQueue struct {
	waiting []func()
	// batch belongs to the round numbered sequence, which has been confirmed if index is not 0.
	batch    []func()
	sequence uint64
	index    uint64
}

// Read calls serve once the state machine includes everything that was committed before this call. It must be called
// only while leading, and never calls serve if leadership ends first.
func (g *Group) Read(serve func()) { g.reads.waiting = append(g.reads.waiting, serve) }

func (g *Group) getReadContext() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), g.GetTerm()), g.reads.sequence)
}

func (g *Group) startRead() {
	if reads := &g.reads; len(reads.batch) == 0 && len(reads.waiting) > 0 {
		reads.batch, reads.waiting = reads.waiting, reads.batch
		reads.sequence++
		g.raft.ReadIndex(g.getReadContext())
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
