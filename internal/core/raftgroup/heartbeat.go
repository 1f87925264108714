package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// heartbeatFilter removes the messages without entries that a leader's appends make redundant. An append resets the
// follower's election timer and carries the commit index, and its response counts for CheckQuorum. Raft tolerates the
// loss or delay of any message, so the filter affects only timing (journal/driver-wake-ups.md).
type heartbeatFilter struct{ followers []followerTraffic }

type followerTraffic struct {
	id uint64
	// idleTime is heartbeatInterval after the last append with entries.
	idleTime time.Duration
	// heldHeartbeat is sent at idleTime, unless an append comes first.
	heldHeartbeat *raftpb.Message
	// isProbed means that an empty append was sent since the last heartbeat interval began.
	isProbed bool
}

func (f *heartbeatFilter) getFollower(id uint64) *followerTraffic {
	index := slices.IndexFunc(f.followers, func(follower followerTraffic) bool { return follower.id == id })
	if index < 0 {
		index, f.followers = len(f.followers), append(f.followers, followerTraffic{id: id})
	}
	return &f.followers[index]
}

// admitMessage reports whether message is to be sent now.
func (f *heartbeatFilter) admitMessage(message *raftpb.Message, now time.Duration) bool {
	// A heartbeat with a context belongs to a ReadIndex round.
	isHeartbeat := message.GetType() == raftpb.MsgHeartbeat && len(message.Context) == 0
	if !isHeartbeat && message.GetType() != raftpb.MsgApp {
		return true
	}
	switch follower := f.getFollower(message.GetTo()); {
	case len(message.Entries) > 0:
		follower.idleTime, follower.heldHeartbeat = now+heartbeatInterval, nil
	case isHeartbeat:
		if now < follower.idleTime {
			follower.heldHeartbeat = message
			return false
		}
	case now < follower.idleTime || follower.isProbed:
		return false // Raft sends an empty append after every commit and read.
	default:
		follower.isProbed = true
	}
	return true
}

// sendDueHeartbeats passes to send the held heartbeats of the followers that have become idle.
func (f *heartbeatFilter) sendDueHeartbeats(now time.Duration, send func(*raftpb.Message)) {
	for index, follower := range f.followers {
		if follower.heldHeartbeat != nil && now >= follower.idleTime {
			f.followers[index].heldHeartbeat = nil
			send(follower.heldHeartbeat)
		}
	}
}

// startInterval allows another empty append per follower. The caller has called sendDueHeartbeats with the same now.
func (f *heartbeatFilter) startInterval(now time.Duration) {
	f.followers = slices.DeleteFunc(f.followers, func(follower followerTraffic) bool { return now >= follower.idleTime })
	for index := range f.followers {
		f.followers[index].isProbed = false
	}
}
