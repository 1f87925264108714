package config

import (
	"cmp"
	"fmt"

	"woodhaven.example/escrowdb/internal/base/version"
)

// A Raft group has two identifiers. Its index addresses slices in memory and Region.Groups: the shards in their order, and then the
// coordinator. Its number is in the write-ahead log and in messages, and so never changes: the coordinator keeps the one after the
// initial shards, and each later shard has its index plus 1. Indexes have the type int, and numbers uint32.

// GetInitialShardCount returns InitialShardCount, or its default.
func (c *Cluster) GetInitialShardCount() int { return cmp.Or(c.InitialShardCount, c.ShardCount) }

// GetInitialRegionCount returns InitialRegionCount, or its default.
func (c *Cluster) GetInitialRegionCount() int { return cmp.Or(c.InitialRegionCount, len(c.Regions)) }

// CountGroups returns the number of Raft groups in a region.
func (c *Cluster) CountGroups() int { return c.ShardCount + 1 }

// GetCoordinatorGroup returns the index of the coordinator's group.
func (c *Cluster) GetCoordinatorGroup() int { return c.ShardCount }

// IsShardGroup reports whether group is the index of a shard's group, and so equals that shard.
func (c *Cluster) IsShardGroup(group int) bool { return group < c.ShardCount }

// GetGroupNumber returns the number of the group with the index group.
func (c *Cluster) GetGroupNumber(group int) uint32 {
	switch coordinatorNumber := c.GetInitialShardCount(); {
	case group == c.GetCoordinatorGroup():
		return uint32(coordinatorNumber)
	case group >= coordinatorNumber:
		return uint32(group + 1)
	default:
		return uint32(group)
	}
}

// GetGroupIndex is the inverse of GetGroupNumber. It returns CountGroups if no group has number.
func (c *Cluster) GetGroupIndex(number uint32) int {
	switch coordinatorNumber := uint32(c.GetInitialShardCount()); {
	case number >= uint32(c.CountGroups()):
		return c.CountGroups()
	case number == coordinatorNumber:
		return c.GetCoordinatorGroup()
	case number > coordinatorNumber:
		return int(number - 1)
	default:
		return int(number)
	}
}

func (c *Cluster) validateInitialCounts() error {
	switch {
	case c.InitialShardCount < 0 || c.InitialShardCount > c.ShardCount:
		return fmt.Errorf("initial_shard_count is %d, expected 1 to shard_count = %d", c.InitialShardCount, c.ShardCount)
	case c.InitialRegionCount < 0 || c.InitialRegionCount > len(c.Regions):
		return fmt.Errorf("initial_region_count is %d, expected 1 to the %d entries of regions", c.InitialRegionCount, len(c.Regions))
	case c.InitialShardCount > 0 || c.InitialRegionCount > 0:
		return version.Require(c.GetClusterVersion(), version.V6, "initial_shard_count or initial_region_count")
	}
	return nil
}
