package raftgroup

import (
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/wire"
)

// A Raft ID is the sum of a node's incarnation and a replica's join version and rebuild count, followed by the NodeID.
// The sum only rises, so neither a node that lost its disk nor one that deleted its replica reuses an ID.
const nodeIDBits = 16

func newRaftID(node config.NodeID, incarnation, offset uint64) uint64 {
	return (incarnation+offset)<<nodeIDBits | uint64(node)
}

func getNodeID(raftID uint64) config.NodeID { return config.NodeID(raftID) }

// announcements spreads the Raft IDs that include a rebuild count, which only a replica's own node stores, and those of the
// learners on ChildNodes, whose incarnations the leader may not witness.
type announcements struct {
	ids       map[config.NodeID]uint64
	sendTimer timing.Timer
}

func (a *announcements) recordID(id uint64) { a.ids[getNodeID(id)] = max(a.ids[getNodeID(id)], id) }

// getCurrentID returns the newest known Raft ID of this group on node.
func (g *Group) getCurrentID(node config.NodeID) uint64 {
	joinVersion := uint64(0)
	if index := slices.Index(g.Placement, node); index >= 0 {
		joinVersion = g.JoinVersions[index]
	}
	announcedID := g.announcements.ids[node]
	if node == g.Self {
		announcedID = g.id
	}
	return max(newRaftID(node, g.Node.GetIncarnation(node), joinVersion), announcedID)
}

func (g *Group) announceID() {
	if g.RebuildCount == 0 && g.RecordKey == 0 || !g.announcements.sendTimer.TryFire(g.now, timing.LocalResendInterval) {
		return
	}
	// The leader removes the previous ID for good, so the node must not return to it after a power loss.
	g.Node.AfterSync(func() {
		for _, node := range g.Placement {
			if node != g.Self {
				envelope := g.Node.GetEnvelope(node, false)
				envelope.RaftMessages = append(envelope.RaftMessages, &wire.RaftMessage{Group: g.Group, From: g.id, IsAnnouncement: true})
			}
		}
	})
}
