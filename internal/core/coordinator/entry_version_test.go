package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestClusterVersionGatesNewEntries(t *testing.T) {
	region := configtest.NewCluster(1, 3, 3, "us").NewRegionSuccessor(0).Regions[0]
	region.Restore = config.Restore{Count: 1, Version: 1, AuthoritySHA256: "hash", LostPeriods: []config.LostPeriod{{After: 1, Until: 2}}}
	region.Groups[0].Departing = region.Groups[0].Replicas
	node := &region.Nodes[0]
	node.Witness, node.State, node.APITLS, node.PeerAddressFrom = true, config.NodeDraining, true, map[string]string{"us": "127.0.0.1:1"}
	cutEntry := &wire.Cut{Number: 1, Components: []uint64{2}, Clock: 3, NetChangeEpoch: 4}
	membershipEntry := &wire.Cut{Membership: &wire.Membership{Version: 1, ConfigurationVersion: 2, Region: region.Encode()}}
	require.Equal(t, version.V5, getEntryVersion(cutEntry))
	require.Equal(t, version.V5, getEntryVersion(membershipEntry))

	newField := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
	cutEntry.ProtoReflect().SetUnknown(newField)
	membershipEntry.Membership.ProtoReflect().SetUnknown(newField)
	regionEntry := &wire.Cut{Membership: &wire.Membership{Region: []byte(`{"restore": {"new_field": true}}`)}}
	replica := NewReplica(Environment{Topology: &turn.Topology{ClusterVersion: version.V6}}, nil)
	for _, entry := range []*wire.Cut{cutEntry, membershipEntry, regionEntry} {
		_, err := replica.ProposeEntry(entry)
		require.ErrorContains(t, err, "escrowdb cluster upgrade", "entry %v", entry)
	}
}

func TestReleasedVersionsAllowTheirOwnEntries(t *testing.T) {
	region := configtest.NewCluster(1, 3, 3, "us").NewRegionSuccessor(0).Regions[0]
	region.Groups[0].IsRecreating = true
	region.Restore = config.Restore{
		Count: 1, Version: 1, DownVersion: 1, State: config.RestoreOpen,
		LostPeriods: []config.LostPeriod{{After: 1, Until: 2, TokenShift: 3, RestorePointLimit: 4}},
	}
	require.Equal(t, version.V5, getEntryVersion(&wire.Cut{Membership: &wire.Membership{Region: region.Encode()}}))
	region.Restore.LostPeriods[0].HistoryID, region.Restore.LostPeriods[0].KeptOffsets = 5, []uint64{6}
	require.Equal(t, version.V5, getEntryVersion(&wire.Cut{Membership: &wire.Membership{Region: region.Encode()}}))
	require.Equal(t, version.Latest, getEntryVersion(&wire.Cut{Membership: &wire.Membership{Region: []byte(`{"restore": {"new_field": true}}`)}}))

	region.ShardCount, region.IsSplitLocked, region.Nodes[0].Gateway, region.Restore.ReplayRound = 2, true, true, 1
	region.Lifecycle = config.Lifecycle{State: config.RegionRetired, Successor: 1, Version: 2, Generation: 3, FinalTimestamp: 4}
	period := &region.Restore.LostPeriods[0]
	period.HasSummaries, period.UnchangedUntil, period.AppliedUntil = true, 1, 2
	for _, entry := range []*wire.Cut{
		{Membership: &wire.Membership{Region: region.Encode(), ShardGroupCount: 2}},
		{Number: 1, PausedShardCount: 2, UnsettledTimestamp: 3, SealedUntilGeneration: 4},
		{Split: &wire.SplitDecision{CutNumber: 1, MembershipVersion: 2}},
	} {
		require.Equal(t, version.V6, getEntryVersion(entry), "entry %v", entry)
	}
}
