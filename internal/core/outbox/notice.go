package outbox

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// directNoticeInterval is how often a shard's leader sends each node a notice while the coordinator relays them. That keeps their
// connection open, and is a spare's source of clock samples, which expire after 10 s.
const directNoticeInterval = 4 * time.Second

// Announcer tells the region's nodes who leads a group, for one term. Its zero value has sent nothing.
//
// The first notice goes to all nodes at once, and the repeats to one after another, since a burst would stall the leader of a large
// region. From cluster version 6 a shard's leader repeats its notice mainly to the coordinator's leader, whose own notices relay it.
type Announcer struct {
	hasStarted bool
	// noticeTime is that of the last call.
	noticeTime time.Duration
	// coordinatorTime is when the coordinator's leader was last sent a notice. This leader has known coordinatorTerm since termTime.
	coordinatorTime, termTime time.Duration
	coordinatorTerm           uint64
}

// AnnounceLeadership sends the notices that are due for the leader of group.
func (o *Outbox) AnnounceLeadership(group int, term uint64, state *Announcer) {
	nodes, interval, now := o.turn.Cluster.Regions[o.turn.Region].Nodes, o.turn.GetNoticeInterval(), o.turn.Now
	if o.turn.IsShardGroup(group) && o.turn.ClusterVersion >= version.V6 {
		coordinator := o.turn.Leaders[o.turn.GetCoordinatorGroup()]
		if coordinator.Term != state.coordinatorTerm {
			state.coordinatorTerm, state.termTime = coordinator.Term, now
		}
		// A new leader of either group may have lost its first notices.
		if coordinator.Term != 0 && now-coordinator.NoticeTime < interval*5/4 && now-state.termTime >= 2*interval {
			if now-state.coordinatorTime >= interval/2 {
				state.coordinatorTime = now
				o.sendNotice(coordinator.Node, group, term)
				o.sendNotice(o.turn.Node, group, term)
			}
			interval = max(interval, directNoticeInterval)
		}
	}
	step := interval / time.Duration(len(nodes))
	slot, count := int(now/step), len(nodes)
	if state.hasStarted {
		count = min(count, slot-int(state.noticeTime/step))
	} else {
		state.hasStarted = true
	}
	state.noticeTime = now
	for offset := range count {
		if index := (slot + len(nodes) - offset) % len(nodes); nodes[index].IsServing() {
			o.sendNotice(config.NewNodeID(o.turn.Region, index), group, term)
		}
	}
}

func (o *Outbox) sendNotice(to config.NodeID, group int, term uint64) {
	envelope := o.GetEnvelope(to, false)
	envelope.LeaderNotices = append(envelope.LeaderNotices, &wire.LeaderNotice{Group: o.turn.Cluster.GetGroupNumber(group), Term: term})
	if o.turn.IsShardGroup(group) || o.turn.ClusterVersion < version.V6 || to == o.turn.Node {
		return
	}
	for shard, leader := range o.turn.Leaders[:o.turn.ShardCount] {
		if age := o.turn.Now - leader.NoticeTime; leader.Term != 0 && age < o.turn.GetNoticeLifetime() {
			envelope.RelayedNotices = append(envelope.RelayedNotices, &wire.RelayedNotice{
				Group: o.turn.Cluster.GetGroupNumber(shard), Term: leader.Term, Node: uint32(leader.Node), AgeMs: uint32(age.Milliseconds()),
			})
		}
	}
}
