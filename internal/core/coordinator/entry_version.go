package coordinator

import (
	"google.golang.org/protobuf/proto"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// getEntryVersion returns the cluster version from which entry may be proposed. A replica of an earlier release would
// ignore a field that it lacks, and so differ from the others.
func getEntryVersion(entry *wire.Cut) version.Number {
	released := &wire.Cut{Number: entry.Number, Components: entry.Components, Clock: entry.Clock, NetChangeEpoch: entry.NetChangeEpoch}
	required := version.V5
	if membership := entry.Membership; membership != nil {
		released.Membership = &wire.Membership{
			Version: membership.Version, ConfigurationVersion: membership.ConfigurationVersion, Region: membership.Region,
		}
		required = config.GetRegionVersion(membership.Region)
	}
	if proto.Equal(entry, released) {
		return required
	}
	copyV6Fields(released, entry)
	if proto.Equal(entry, released) {
		return max(required, version.V6)
	}
	return version.Latest
}

// copyV6Fields copies the fields that version.V6 has added. target has a Membership if source has one.
func copyV6Fields(target, source *wire.Cut) {
	target.PausedShardCount, target.UnsettledTimestamp = source.PausedShardCount, source.UnsettledTimestamp
	target.SealedUntilGeneration = source.SealedUntilGeneration
	if split := source.Split; split != nil {
		target.Split = &wire.SplitDecision{CutNumber: split.CutNumber, MembershipVersion: split.MembershipVersion}
	}
	if source.Membership != nil {
		target.Membership.ShardGroupCount = source.Membership.ShardGroupCount
	}
}

// ProposeEntry reports whether Raft has taken entry. It returns an error if the cluster version does not allow entry.
// The replica must lead.
func (c *Replica) ProposeEntry(entry *wire.Cut) (bool, error) {
	if current := c.turn.ClusterVersion; current < version.Latest {
		if err := version.Require(current, getEntryVersion(entry), "a coordinator entry"); err != nil {
			return false, err
		}
	}
	return c.leader.group.Propose(wire.Marshal(entry)), nil
}
