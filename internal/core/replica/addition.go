package replica

import (
	"cmp"
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/wire"
)

// ErrRegionAdded is wrapped by the failure of a Host that must be reopened at once, with its last configuration.
var ErrRegionAdded = history.ErrRegionAdded

// HandoverTimeout bounds the wait of a stopping node for others to take over its groups.
const HandoverTimeout = time.Second

// reopening is the state with which a node makes room for an added region.
//
// A Host sizes its rows and vectors when it opens, so every node reopens once while the region is preparing. The replicas of a group take turns
// in the order of their zones, and each starts only while the others are settled. So a group keeps its majority, without any coordinator.
type reopening struct {
	// settledPeers has the last envelope of each node of this region, if that had is_settled.
	settledPeers map[config.NodeID]settledPeer
	// isSettled is that field of this node's envelopes.
	isSettled bool
	// deadline is 0 until the handover starts.
	deadline time.Duration
}

type settledPeer struct {
	receiveTime time.Duration
	regionCount int
}

// includeStoredRegions returns cluster with the added regions of the node record, and records those of the result.
func (d *disk) includeStoredRegions(cluster *config.Cluster) (_ *config.Cluster, err error) {
	if len(d.record.AddedRegions) > 0 {
		if cluster, err = cluster.IncludeStoredRegions(d.record.AddedRegions); err != nil {
			return nil, fmt.Errorf("%w: decode the added regions of the node record: %w", ErrDiskUnusable, err)
		}
	}
	if len(cluster.Regions) > cluster.GetInitialRegionCount() {
		d.record.AddedRegions = cluster.EncodeAddedRegions()
	}
	return cluster, nil
}

// followAddition returns the failure that ends the Host, if its region is aborted or the layouts may have a region for which it has no room.
func (h *Host) followAddition() error {
	switch {
	case h.Lifecycles[h.Region].State == config.RegionAborted:
		return fmt.Errorf("%w: the addition of its region was aborted", ErrRemoved)
	case h.isGateway:
		h.RegionCount = len(h.Cluster.Regions)
	case h.Lifecycles.CountAdmitted() > h.RegionCount:
		return ErrRegionAdded
	}
	return nil
}

func (h *Host) stampRegionCounts(envelope *wire.Envelope) {
	if initialCount := h.Cluster.GetInitialRegionCount(); len(h.Cluster.Regions) > initialCount {
		envelope.RegionCount, envelope.CommittedRegionCount = uint32(h.RegionCount), uint32(len(h.Cluster.ListCommittedRegions()))
		envelope.IsSettled = h.reopening.isSettled
	}
}

// receiveRegionCounts reports whether the configuration has every region that envelope may refer to. Each count rises a whole step of
// the addition after the configuration that the receiver needs, so only a node that has missed a step drops messages.
func (h *Host) receiveRegionCounts(from config.NodeID, envelope *wire.Envelope) bool {
	if envelope.IsSettled && from.Region() == h.Region {
		h.reopening.settledPeers[from] = settledPeer{h.Now, int(envelope.RegionCount)}
	} else if len(h.reopening.settledPeers) > 0 {
		delete(h.reopening.settledPeers, from)
	}
	return envelope.RegionCount == 0 ||
		int(envelope.RegionCount) <= len(h.Cluster.Regions) && int(envelope.CommittedRegionCount) <= h.Lifecycles.CountAdmitted()
}

func (h *Host) tickReopening() {
	state, regionCount := &h.reopening, len(h.Cluster.Regions)
	isPreparing := h.Lifecycles[regionCount-1].State == config.RegionPreparing
	state.isSettled = isPreparing && h.isSettled()
	if state.deadline == 0 && isPreparing && h.RegionCount < regionCount && (!h.startup.running || h.hasTurnToReopen()) {
		h.BeginShutdown()
		state.deadline, state.isSettled = h.Now+HandoverTimeout, false
	}
	if state.deadline != 0 && (!h.IsLeading() || h.Now >= state.deadline) {
		h.Counters["reopenings"]++
		h.RecordFailure(ErrRegionAdded)
	}
}

// isSettled reports whether the node's groups could do without any other of their replicas.
func (h *Host) isSettled() bool {
	if !h.canLead() || h.countWarmingReplicas() > 0 {
		return false
	}
	for _, replica := range h.replicas {
		if replica.GetGroup().GetStatus().VoterCount < config.ReplicaCount {
			return false
		}
	}
	return true
}

func (h *Host) hasTurnToReopen() bool {
	for _, placement := range h.listHostedPlacements() {
		for _, node := range placement[:config.ReplicaCount] {
			peer, found := h.reopening.settledPeers[node]
			precedes := cmp.Or(cmp.Compare(h.Cluster.GetNode(node).Zone, h.Cluster.GetNode(h.Node).Zone), cmp.Compare(node, h.Node)) < 0
			if node != h.Node && (!found || h.Now-peer.receiveTime > timing.ReplyTimeout || precedes && peer.regionCount < len(h.Cluster.Regions)) {
				return false
			}
		}
	}
	return true
}
