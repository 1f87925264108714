package config

import (
	"cmp"
	"fmt"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
)

// GetInitialShardCount returns InitialShardCount, or its default.
func (c *Cluster) GetInitialShardCount() int { return cmp.Or(c.InitialShardCount, c.ShardCount) }

// GetInitialRegionCount returns InitialRegionCount, or its default.
func (c *Cluster) GetInitialRegionCount() int { return cmp.Or(c.InitialRegionCount, len(c.Regions)) }

// GetShardMap returns the map of ShardCount. A region may not have reached that count yet.
func (c *Cluster) GetShardMap() ids.ShardMap {
	return ids.ShardMap{InitialCount: c.GetInitialShardCount(), Count: c.ShardCount}
}

// GroupTable identifies the Raft groups of one region.
//
// A Raft group has two identifiers. Its index addresses slices in memory and Region.Groups: the shards in their order, and then the
// coordinator. Its number is in the write-ahead log and in messages, and so never changes: the coordinator keeps the one after the
// initial shards, and each later shard has its index plus 1. Indexes have the type int, and numbers uint32.
type GroupTable struct {
	InitialShardCount int
	// ShardGroupCount includes the children that a pending split has placed.
	ShardGroupCount int
}

// GetGroupTable returns the table of a region.
func (c *Cluster) GetGroupTable(region int) GroupTable {
	table := GroupTable{InitialShardCount: c.GetInitialShardCount(), ShardGroupCount: c.GetInitialShardCount()}
	if count := len(c.Regions[region].Groups); count > 0 {
		table.ShardGroupCount = count - 1
	}
	return table
}

// CountGroups returns the number of Raft groups in a region.
func (t GroupTable) CountGroups() int { return t.ShardGroupCount + 1 }

// GetCoordinatorGroup returns the index of the coordinator's group.
func (t GroupTable) GetCoordinatorGroup() int { return t.ShardGroupCount }

// IsShardGroup reports whether group is the index of a shard's group, and so equals that shard.
func (t GroupTable) IsShardGroup(group int) bool { return group < t.ShardGroupCount }

// GetGroupNumber returns the number of the group with the index group.
func (t GroupTable) GetGroupNumber(group int) uint32 {
	switch coordinatorNumber := t.InitialShardCount; {
	case group == t.GetCoordinatorGroup():
		return uint32(coordinatorNumber)
	case group >= coordinatorNumber:
		return uint32(group + 1)
	default:
		return uint32(group)
	}
}

// GetGroupIndex is the inverse of GetGroupNumber. It returns CountGroups if no group has number.
func (t GroupTable) GetGroupIndex(number uint32) int {
	switch coordinatorNumber := uint32(t.InitialShardCount); {
	case number >= uint32(t.CountGroups()):
		return t.CountGroups()
	case number == coordinatorNumber:
		return t.GetCoordinatorGroup()
	case number > coordinatorNumber:
		return int(number - 1)
	default:
		return int(number)
	}
}

// GetGroupName returns the name of a group in statuses and logs.
func (t GroupTable) GetGroupName(group int) string {
	if !t.IsShardGroup(group) {
		return "coordinator"
	}
	return fmt.Sprintf("shard-%d", group)
}

func (c *Cluster) validateInitialCounts() error {
	switch {
	case !c.GetShardMap().IsValid():
		return fmt.Errorf("initial_shard_count is %d, expected shard_count = %d divided by a power of 2", c.InitialShardCount, c.ShardCount)
	case c.InitialRegionCount < 0 || c.InitialRegionCount > len(c.Regions):
		return fmt.Errorf("initial_region_count is %d, expected 1 to the %d entries of regions", c.InitialRegionCount, len(c.Regions))
	case c.InitialShardCount > 0 || c.InitialRegionCount > 0:
		return version.Require(c.GetClusterVersion(), version.V6, "initial_shard_count or initial_region_count")
	}
	return nil
}
