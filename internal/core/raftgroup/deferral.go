package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	// maxDeferredSize is the volume from which the bytes of a message cost more than its packet.
	maxDeferredSize = 64 << 10
	// Each acknowledgement moves a follower's mean latency by 1/latencySmoothing of the difference.
	latencySmoothing = 16
	// latencyMargin is the factor by which a latency must exceed another to count as longer.
	latencyMargin = 1.25
)

func isClearlyLonger(latency, other time.Duration) bool {
	return float64(latency) > latencyMargin*float64(other)
}

// appendDeferral saves a busy leader most of the packets to and from one follower, and that follower most of its syncs.
//
// A commit needs only one follower. So a round goes at once to the faster one, and the other gets the rounds of
// Options.MaxAppendDeferral together. It gets them at once if an entry is not committed in the usual time. Raft tolerates the delay of
// any message, so this affects only timing (journal/fixed-cost.md).
type appendDeferral struct {
	// followers holds the other two voters, the faster one first.
	followers [config.ReplicaCount - 1]followerLatency
	// appends wait for the second follower. Their entries have size bytes.
	appends []deferredAppend
	size    int
	// roundTime is that of the last append for the second follower.
	roundTime time.Duration
}

type deferredAppend struct {
	message *raftpb.Message
	timedIndex
}

// timedIndex is the last index of an append, and when that was deferred or sent.
type timedIndex struct {
	index uint64
	time  time.Duration
}

type followerLatency struct {
	id   uint64
	mean time.Duration
	// sample is the append whose acknowledgement is being timed. Its index is 0 if there is none.
	sample timedIndex
}

// getLatency includes the wait for the current sample, so that a stall counts before it ends.
func (f *followerLatency) getLatency(now time.Duration) time.Duration {
	if f.sample.index == 0 {
		return f.mean
	}
	return max(f.mean, now-f.sample.time)
}

func (d *appendDeferral) findFollower(id uint64) *followerLatency {
	if index := slices.IndexFunc(d.followers[:], func(follower followerLatency) bool { return follower.id == id }); index >= 0 {
		return &d.followers[index]
	}
	return nil
}

func (d *appendDeferral) observeSend(to uint64, sent timedIndex) {
	if follower := d.findFollower(to); follower != nil && follower.sample.index == 0 {
		follower.sample = sent
	}
}

// observeAcknowledgement takes any message from another replica.
func (g *Group) observeAcknowledgement(message *raftpb.Message) {
	follower := g.deferral.findFollower(message.GetFrom())
	if follower == nil || message.GetType() != raftpb.MsgAppResp || message.GetReject() || follower.sample.index == 0 || message.GetIndex() < follower.sample.index {
		return
	}
	latency := min(g.ReadTime()-follower.sample.time, healthyStall)
	follower.mean, follower.sample = follower.mean+(latency-follower.mean)/latencySmoothing, timedIndex{}
}

// deferMessage reports whether it has taken message. Otherwise it sends the deferred appends that must precede message.
func (g *Group) deferMessage(message *raftpb.Message) bool {
	d := &g.deferral
	if d.findFollower(message.GetTo()) == nil {
		return false
	}
	now, isSlower := g.ReadTime(), message.GetTo() == d.followers[1].id
	last := timedIndex{message.GetIndex() + uint64(len(message.Entries)), now}
	if isSlower && len(message.Entries) > 0 {
		// A deferral saves a packet only if another round follows. A follower that is catching up gets committed entries.
		isUseful := g.MustSavePackets() && now-d.roundTime < g.MaxAppendDeferral && message.GetIndex() >= g.log.hardState.GetCommit()
		if d.roundTime = now; isUseful && !g.needsSlowerFollower(now) {
			d.appends = append(d.appends, deferredAppend{message, last})
			for _, entry := range message.Entries {
				d.size += len(entry.Data)
			}
			return true
		}
	}
	if isSlower {
		g.sendDeferredAppends()
	}
	if len(message.Entries) > 0 {
		d.observeSend(message.GetTo(), last)
	}
	return false
}

// needsSlowerFollower reports whether the next commit may wait for the leader or the faster follower, because one is slow, late or behind.
func (g *Group) needsSlowerFollower(now time.Duration) bool {
	faster := &g.deferral.followers[0]
	return g.isAvoided(g.Self) || g.isAvoided(getNodeID(faster.id)) || isClearlyLonger(faster.getLatency(now), faster.mean) ||
		!slices.Contains(g.membership.currentFollowers, getNodeID(faster.id))
}

// GetFasterFollower returns the follower that gets every round at once, unless that is slow or stalls and the other one does not. Without
// their latencies it returns any current follower, or else this node.
func (g *Group) GetFasterFollower() config.NodeID {
	const stallFactor = 2
	current, faster, slower, now := g.membership.currentFollowers, &g.deferral.followers[0], &g.deferral.followers[1], g.ReadTime()
	switch node, other := getNodeID(faster.id), getNodeID(slower.id); {
	case len(current) == 0:
		return g.Self
	case faster.id == 0 || !slices.Contains(current, node):
		return current[0]
	case slices.Contains(current, other) && !g.isAvoided(other) &&
		(g.isAvoided(node) || faster.getLatency(now) > stallFactor*max(faster.mean, slower.getLatency(now))):
		return other
	default:
		return node
	}
}

func (g *Group) sendDeferredAppends() {
	d := &g.deferral
	for _, deferred := range d.appends {
		g.transmitMessage(deferred.message)
		d.observeSend(deferred.message.GetTo(), timedIndex{deferred.index, g.ReadTime()})
	}
	clear(d.appends)
	d.appends, d.size = d.appends[:0], 0
}

// reviewDeferral runs in every turn. It sets no timer, since a busy leader has a turn in nearly every millisecond.
func (g *Group) reviewDeferral() {
	d := &g.deferral
	if g.MaxAppendDeferral == 0 || !g.leading {
		return
	}
	voters, faster, slower := g.log.members.Voters, &d.followers[0], &d.followers[1]
	if len(voters) != config.ReplicaCount || !g.isVoter(g.id) || !g.isVoter(faster.id) || !g.isVoter(slower.id) {
		g.sendDeferredAppends()
		if *d = (appendDeferral{}); len(voters) == config.ReplicaCount && g.isVoter(g.id) {
			others := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == g.id })
			faster.id, slower.id = others[0], others[1]
		}
		return
	}
	now := g.ReadTime()
	uncommitted := slices.IndexFunc(d.appends, func(deferred deferredAppend) bool { return deferred.index > g.log.hardState.GetCommit() })
	isLate := uncommitted >= 0 && isClearlyLonger(now-d.appends[uncommitted].time, faster.mean)
	if isLate {
		g.Node.IncrementCounter("append_hedges")
	}
	isOvertaken := isClearlyLonger(faster.mean, slower.getLatency(now))
	isDue := len(d.appends) > 0 && (now-d.appends[0].time >= g.MaxAppendDeferral || d.size >= maxDeferredSize || g.now < g.handover.deadline)
	if isLate || isOvertaken || isDue {
		g.sendDeferredAppends()
	}
	if isOvertaken {
		*faster, *slower = *slower, *faster
	}
}
