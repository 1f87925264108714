package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/wire"
)

// freshness bounds how far a replica is behind its group, without a message of its own and without comparing two clocks.
//
// Appends, heartbeats and their responses carry the sender's monotonic time, and echo the last one from the receiver. An echo of time E
// in the current term shows that neither the leader nor that follower had voted in a later term at E. If the other voters are no
// majority, no later leader existed at E. So the state has all that was committed before E, once it reaches the leader's commit index.
// A message that waited in a queue, or for a paused process, echoes an old time, and so proves little.
type freshness struct {
	// timeBase is added to the times in messages, so that an echo from before a restart is out of range. It is 0 until EnableFreshness.
	timeBase uint64
	peers    []peerTime
	// reached is the newest bound whose index is applied, and pending one that may not be yet.
	reached, pending freshnessBound
}

type peerTime struct{ id, sendTime uint64 }

// freshnessBound says that index is at or past all that was committed before time. The zero value says nothing.
type freshnessBound struct {
	index uint64
	time  time.Duration
}

// EnableFreshness starts the exchange of times on which IsFreshSince depends. Every member must support it.
func (g *Group) EnableFreshness() {
	if g.freshness.timeBase == 0 {
		g.freshness.timeBase = 1 + g.Random.Uint64()>>1
	}
}

// IsFreshSince reports whether the state machine has everything that the group committed before start, a monotonic time.
func (g *Group) IsFreshSince(start time.Duration) bool {
	g.freshness.advanceBound(g.applied)
	return g.freshness.reached.index != 0 && g.freshness.reached.time >= start
}

func (f *freshness) advanceBound(applied uint64) {
	if f.pending.index != 0 && f.pending.index <= applied {
		f.reached, f.pending = f.pending, freshnessBound{}
	}
}

func (f *freshness) getPeer(id uint64) *peerTime {
	index := slices.IndexFunc(f.peers, func(peer peerTime) bool { return getNodeID(peer.id) == getNodeID(id) })
	if index < 0 {
		index, f.peers = len(f.peers), append(f.peers, peerTime{})
	}
	if f.peers[index].id != id {
		f.peers[index] = peerTime{id: id}
	}
	return &f.peers[index]
}

// findProvenIndex returns the commit index if this replica leads, and no election can succeed without it and follower. Otherwise it returns 0.
func (g *Group) findProvenIndex(follower uint64) uint64 {
	otherCount := 0
	for _, id := range g.log.members.Voters {
		if id != g.id && id != follower {
			otherCount++
		}
	}
	if !g.leading || 2*otherCount > len(g.log.members.Voters) {
		return 0
	}
	return max(g.applied, g.log.hardState.GetCommit())
}

func (g *Group) stampFreshness(encoded *wire.RaftMessage) {
	f := &g.freshness
	if f.timeBase == 0 {
		return
	}
	switch raftpb.MessageType(encoded.Type) {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		encoded.ProvenIndex = g.findProvenIndex(encoded.To)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
	default:
		return
	}
	encoded.SendTime, encoded.EchoedTime = f.timeBase+uint64(g.now), f.getPeer(encoded.To).sendTime
}

func (g *Group) observeFreshness(encoded *wire.RaftMessage) {
	f := &g.freshness
	if f.timeBase == 0 || encoded.SendTime == 0 || encoded.Term != g.GetTerm() {
		return
	}
	f.getPeer(encoded.From).sendTime = encoded.SendTime
	bound := freshnessBound{index: encoded.ProvenIndex, time: time.Duration(encoded.EchoedTime - f.timeBase)}
	if g.leading {
		bound.index = g.findProvenIndex(encoded.From)
	}
	// A pending bound is not replaced, or a replica that always lags by one entry would reach none.
	if f.advanceBound(g.applied); f.pending.index == 0 && f.reached.time <= bound.time && bound.time <= g.now {
		f.pending = bound
	}
}
