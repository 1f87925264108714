package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// configurationExchange is the state with which a node spreads its configuration.
//
// Every envelope carries the digest of the sender's configuration. Two nodes whose digests differ exchange and merge
// their configurations, so a change that one node accepts reaches all. A region's membership enters this exchange only
// once its coordinator has committed it, which takes no other region.
type configurationExchange struct {
	// encoded is nil until the configuration is first sent.
	encoded []byte
	// settingsDigest omits the placements.
	digest, settingsDigest uint64
	// lastReceived is the last configuration from a peer, which other peers are likely to send too. The envelope's digest
	// does not identify it, since the sender's configuration can change while the envelope waits.
	lastReceived []byte
	// lastOffered and lastCommitted are the inputs that were merged last. Both are polled at every tick. Neither advances
	// while Host.Err is set, since no merge happens then, and the host continues if the error was damage.
	lastOffered   *config.Cluster
	lastCommitted *wire.Membership
	// isConfirmed is the result of HasCurrentConfiguration.
	isConfirmed bool
	// isUnstored means that the node's file lacks a part of the running configuration.
	isUnstored bool
}

func (e *configurationExchange) setCluster(cluster *config.Cluster) {
	e.encoded, e.digest, e.settingsDigest = nil, cluster.ComputeDigest(), cluster.ComputeSettingsDigest()
}

// SetCluster merges a configuration into the running one. Its memberships must be committed; see ProposeMembership.
func (h *Host) SetCluster(cluster *config.Cluster) {
	if state := &h.membership; h.Err == nil && cluster != h.Cluster && cluster != state.lastOffered {
		state.lastOffered = cluster
		h.mergeCluster(cluster)
	}
}

// mergeCluster reports whether it accepted all of other.
func (h *Host) mergeCluster(other *config.Cluster) bool {
	if h.Err != nil {
		return false
	}
	if err := h.Cluster.CheckSameCluster(other); err != nil {
		h.RaiseAlarm(fmt.Sprintf("configuration version %d is rejected: %v", other.Version, err))
		return false
	}
	merged, conflict := h.Cluster.MergeAtNode(other, h.Region)
	if conflict != nil {
		h.RaiseAlarm(fmt.Sprintf("configuration version %d is rejected: %v", other.Version, conflict))
		h.supersedeMembership(other.Regions[h.Region].Version)
	}
	if merged != h.Cluster {
		h.switchCluster(merged)
	}
	return conflict == nil
}

func (h *Host) switchCluster(merged *config.Cluster) {
	if merged.GetNode(h.Node) == nil {
		h.RecordFailure(fmt.Errorf("%w: it is fenced, since configuration version %d restored the region without this node",
			ErrWrongDisk, merged.Regions[h.Region].Restore.Version))
		return
	}
	if h.Cluster = merged; h.options.OnCluster != nil {
		h.options.OnCluster(merged)
	}
	h.applyCluster()
}

// applyCluster makes the running node follow h.Cluster.
func (h *Host) applyCluster() {
	h.RecordFailure(h.adoptCluster())
	h.verifier.check.SetWitnesses(h.verifier.witnesses, h.listHostedPlacements())
	for group := range h.membership.groups {
		if running := h.findGroup(group); running != nil {
			running.Placement, running.JoinVersions = h.getTargetPlacement(group)
		}
	}
}

// ProposeMembership asks the coordinator to commit this region's membership in next, a result of NewRegionSuccessor that
// has passed CheckRequest. The request may be lost, so the caller repeats it until the running configuration has that
// membership version. Of several proposals for one version, one is committed.
func (h *Host) ProposeMembership(next *config.Cluster) {
	if h.isCoordinatorLeader() {
		h.receiveMembershipProposal(encodeMembership(next, h.Region))
	} else if envelope := h.outbox.GetLeaderEnvelope(h.GetCoordinatorGroup()); envelope != nil {
		envelope.MembershipProposal = encodeMembership(next, h.Region)
	}
}

func encodeMembership(cluster *config.Cluster, region int) *wire.Membership {
	stamped := &cluster.Clone().Regions[region]
	encoded := &wire.Membership{Version: stamped.Version, ConfigurationVersion: cluster.Version, Region: stamped.Encode()}
	if table := cluster.GetGroupTable(region); table.ShardGroupCount != table.InitialShardCount {
		encoded.ShardGroupCount = uint32(table.ShardGroupCount)
	}
	return encoded
}

func (h *Host) isCoordinatorLeader() bool { return h.coordinator != nil && h.coordinator.IsLeader() }

func (h *Host) receiveMembershipProposal(proposal *wire.Membership) {
	if h.Err == nil && h.isCoordinatorLeader() && proposal.Version == h.getMembershipVersion()+1 {
		h.proposeMembershipEntry(proposal)
	}
}

func (h *Host) proposeMembershipEntry(proposal *wire.Membership) {
	if _, err := h.coordinator.ProposeEntry(&wire.Cut{Membership: proposal}); err != nil {
		h.RaiseAlarm(fmt.Sprintf("configuration version %d is rejected: %v", proposal.ConfigurationVersion, err))
	}
}

// supersedeMembership commits the running membership again, above a version that this region never committed. Only a
// file that was edited, or migrated from the other side of a partition, has such a version.
func (h *Host) supersedeMembership(foreignVersion uint64) {
	h.Counters["membership_conflicts"]++
	if h.isCoordinatorLeader() {
		next := h.Cluster.NewRegionSuccessor(h.Region)
		next.Version, next.Regions[h.Region].Version = max(next.Version, foreignVersion+1), foreignVersion+1
		h.proposeMembershipEntry(encodeMembership(next, h.Region))
	}
}

// adoptCommittedMembership merges the membership in the state of this node's replica of the coordinator.
func (h *Host) adoptCommittedMembership(committed *wire.Membership) {
	if h.Err != nil || committed.GetVersion() <= h.getMembershipVersion() || committed == h.membership.lastCommitted {
		return
	}
	next, err := h.Cluster.ReplaceRegion(h.Region, committed.Region, committed.ConfigurationVersion)
	if errors.Is(err, config.ErrDecisionMissing) {
		return
	}
	if h.membership.lastCommitted = committed; err != nil {
		h.RaiseAlarm(fmt.Sprintf("configuration version %d is rejected: %v", committed.ConfigurationVersion, err))
	} else {
		h.mergeCluster(next)
	}
}

// stampVersions marks an outgoing envelope, and the region messages in it that this node does not merely relay.
func (h *Host) stampVersions(envelope *wire.Envelope) {
	region := &h.Cluster.Regions[h.Region]
	envelope.ConfigurationVersion, envelope.ConfigurationDigest = h.Cluster.Version, h.membership.digest
	envelope.MembershipVersion, envelope.RestoreVersion = region.Version, region.Restore.Version
	if h.ShardCount != h.InitialShardCount {
		envelope.ShardCount = uint32(h.ShardCount)
	}
	for _, message := range envelope.RegionMessages {
		if int(message.FromRegion) == h.Region {
			message.RestoreVersion, message.ShardCount = h.disk.record.RestoreVersion, envelope.ShardCount
		}
	}
}

// exchangeConfiguration reports whether the rest of the envelope may be processed.
func (h *Host) exchangeConfiguration(from config.NodeID, envelope *wire.Envelope) bool {
	state := &h.membership
	if len(envelope.Configuration) > 0 && envelope.ConfigurationDigest != state.digest && !bytes.Equal(envelope.Configuration, state.lastReceived) {
		if cluster, err := config.Parse(envelope.Configuration); err != nil {
			h.RaiseAlarm(fmt.Sprintf("the configuration from node %s is rejected: %v", h.Cluster.GetNode(from).Name, err))
		} else if h.mergeCluster(cluster) {
			state.lastReceived = bytes.Clone(envelope.Configuration)
		}
	}
	if envelope.PlacementAnswer != nil {
		h.adoptPlacements(envelope.PlacementAnswer)
	}
	if sender := h.Cluster.GetNode(from); h.Err != nil || sender == nil || sender.State == config.NodeRemoved {
		return false
	}
	if envelope.ConfigurationDigest != state.digest {
		h.answerOtherDigest(from, envelope)
	}
	if envelope.RestoreVersion < h.Cluster.Regions[from.Region()].Restore.Version {
		return false
	}
	if from.Region() == h.Region {
		state.newestVersion = max(state.newestVersion, envelope.MembershipVersion)
		if envelope.MembershipProposal != nil {
			h.receiveMembershipProposal(envelope.MembershipProposal)
		}
	}
	return true
}

// HasCurrentConfiguration is false from a start without stored state, as is every start of a gateway, until confirmConfiguration. Meanwhile, the
// configuration may lack a revocation that the node had received before it lost its volume.
func (h *Host) HasCurrentConfiguration() bool { return h.membership.isConfirmed }

// ObserveConfigurationFile tells the next Tick whether the node's file has the running configuration. A Host without a file needs no call.
func (h *Host) ObserveConfigurationFile(isStored bool) { h.membership.isUnstored = !isStored }

func (h *Host) hasDurableConfiguration() bool {
	return h.membership.isConfirmed && !h.membership.isUnstored
}

// confirmConfiguration looks for a sender with the same configuration that leads a group, and so exchanges its own with a majority.
// Any other node may have missed a revocation, and no command waits for a witness.
func (h *Host) confirmConfiguration(from config.NodeID, envelope *wire.Envelope) {
	if state := &h.membership; !state.isConfirmed && envelope.ConfigurationDigest == state.digest {
		state.isConfirmed = slices.ContainsFunc(h.Leaders, func(leader turn.Leader) bool { return leader.Term > 0 && leader.Node == from })
	}
}

// answerOtherDigest takes an envelope whose sender runs another configuration.
func (h *Host) answerOtherDigest(from config.NodeID, envelope *wire.Envelope) {
	state := &h.membership
	if request := envelope.PlacementRequest; request != nil && request.ConfigurationDigest != state.digest {
		h.answerPlacementRequest(from, request)
	}
	if h.Now < state.sendTimes[from] {
		return
	}
	state.sendTimes[from] = h.Now + timing.RemoteResendInterval
	h.outbox.GetEnvelope(from, false).PlacementRequest = h.summarizePlacements()
}

// sendConfiguration sends an empty envelope instead if peerVersion is higher. The peer then sends first, which usually ends the difference.
func (h *Host) sendConfiguration(to config.NodeID, peerVersion uint64) {
	if state, envelope := &h.membership, h.outbox.GetEnvelope(to, false); peerVersion <= h.Cluster.Version {
		if state.encoded == nil {
			state.encoded = h.Cluster.Encode()
		}
		envelope.Configuration = state.encoded
	}
}
