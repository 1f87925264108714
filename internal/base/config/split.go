package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
)

// A split doubles the shards in four changes of the configuration (journal/split.md):
//
//  1. PlaceChildGroups, in each region, adds the groups of the children. RemoveChildGroups undoes that.
//  2. Region.IsSplitLocked, in each region, keeps it from adopting a net change, whose totals two halves could not divide.
//  3. CommitSplit raises Cluster.ShardCount. That cannot be undone, and each region then splits without any other.
//  4. FinishSplit, by each region's coordinator, raises Region.ShardCount.

// SplitState is the step of a split that a region has reached.
type SplitState string

// The states, in their order. The zero value means that no split is pending.
const (
	// SplitPreparing means that the children copy their parents, and that the split can be aborted.
	SplitPreparing SplitState = "preparing"
	// SplitLocked is SplitPreparing just before the commit. See RefusesNetChanges.
	SplitLocked SplitState = "locked"
	// SplitCommitted means that the region splits as soon as all its children have caught up.
	SplitCommitted SplitState = "committed"
)

// CountRegionShards returns the number of shards after the last finished split of a region.
func (c *Cluster) CountRegionShards(region int) int {
	return cmp.Or(c.Regions[region].ShardCount, c.GetInitialShardCount())
}

// HasChildGroups reports whether a region has placed the children of a split that it has not finished.
func (c *Cluster) HasChildGroups(region int) bool {
	return c.GetGroupTable(region).ShardGroupCount > c.CountRegionShards(region)
}

// GetSplitState returns the state of a region. A committed one lacks its children only after a concurrent abort or restore.
func (c *Cluster) GetSplitState(region int) SplitState {
	switch {
	case !c.HasRunningNodes(region):
	case c.CountRegionShards(region) < c.ShardCount:
		return SplitCommitted
	case c.Regions[region].IsSplitLocked:
		return SplitLocked
	case c.HasChildGroups(region):
		return SplitPreparing
	}
	return ""
}

// RefusesNetChanges reports whether a region that has shardCount shards is about to split, and so catches up only with plain records.
// A history that is complete then stays so. After its split, the region has another count, also if c does not say so yet.
func (c *Cluster) RefusesNetChanges(region, shardCount int) bool {
	return shardCount == c.CountRegionShards(region) && (c.Regions[region].IsSplitLocked || shardCount < c.ShardCount)
}

// ErrGroupMoving is wrapped by the error of PlaceChildGroups while a replica moves, which the coordinator may have started and will then finish.
var ErrGroupMoving = errors.New("is moving; if a command was interrupted, finish that with `escrowdb cluster rebalance`")

// PlaceChildGroups modifies a result of NewRegionSuccessor: it places the child of each shard on the least loaded nodes that do not
// host the parent, since a node can hold only one replica of the parent's group.
func (c *Cluster) PlaceChildGroups(regionIndex int) error {
	region, shardCount := &c.Regions[regionIndex], c.CountRegionShards(regionIndex)
	if err := cmp.Or(version.Require(c.GetClusterVersion(), version.V6, "a split"), c.CheckNoChangingRegion(-1)); err != nil {
		return err
	}
	if 2*shardCount > MaxShardCount {
		return fmt.Errorf("a split would result in %d shards, the limit is %d", 2*shardCount, MaxShardCount)
	}
	if index := slices.IndexFunc(region.Groups, func(group Group) bool { return len(group.Departing) > 0 || region.HasDrainingTarget(group) }); index >= 0 {
		return fmt.Errorf("%s of region %s %w", c.GetGroupTable(regionIndex).GetGroupName(index), region.Name, ErrGroupMoving)
	}
	if !c.addChildGroups(regionIndex, false) {
		return fmt.Errorf("region %s has too few nodes: each shard needs %d active nodes in different zones that have no replica of it; "+
			"add them with `escrowdb cluster add --no-rebalance`", region.Name, ReplicaCount)
	}
	return nil
}

// addChildGroups changes nothing and returns false if a child finds too few nodes. With mayShareNodes, it finds enough in a valid region.
func (c *Cluster) addChildGroups(regionIndex int, mayShareNodes bool) bool {
	region, placement := &c.Regions[regionIndex], c.PlaceGroups(regionIndex)
	shardCount, zones, loads := len(placement)-1, region.groupByZone(), make([]int, len(region.Nodes))
	for _, nodes := range placement[:shardCount] {
		for _, node := range nodes[:ReplicaCount] {
			loads[node.Index()]++
		}
	}
	children := make([][]NodeID, shardCount)
	for shard := range children {
		var candidates []int
		for _, zone := range zones {
			isExcluded := func(index int) bool {
				return !mayShareNodes && slices.Contains(placement[shard], NewNodeID(regionIndex, index))
			}
			if nodes := slices.DeleteFunc(slices.Clone(zone), isExcluded); len(nodes) > 0 {
				best, _ := findLeastLoaded(nodes, loads)
				candidates = append(candidates, best)
			}
		}
		if len(candidates) < ReplicaCount {
			return false
		}
		slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(loads[a], loads[b]) })
		for _, index := range candidates[:ReplicaCount] {
			loads[index]++
			children[shard] = append(children[shard], NewNodeID(regionIndex, index))
		}
	}
	chooseLeaders(children, len(region.Nodes))
	groups := make([]Group, shardCount)
	for shard, nodes := range children {
		for _, node := range nodes {
			groups[shard].Replicas = append(groups[shard].Replicas, Replica{Node: c.GetNode(node).Name, JoinVersion: region.Version})
		}
	}
	region.Groups = slices.Concat(region.Groups[:shardCount], groups, region.Groups[shardCount:])
	return true
}

// RemoveChildGroups modifies a result of NewRegionSuccessor: it undoes PlaceChildGroups, if that has been done.
func (c *Cluster) RemoveChildGroups(region int) {
	groups := c.Regions[region].Groups
	c.Regions[region].Groups = slices.Concat(groups[:c.CountRegionShards(region)], groups[len(groups)-1:])
	c.Regions[region].IsSplitLocked, c.Regions[region].SplitLockOwner = false, 0
}

// CommitSplit modifies a result of NewSuccessor: it raises ShardCount to shardCount, for which every region has placed the children.
func (c *Cluster) CommitSplit(shardCount int) {
	if shardCount > c.ShardCount {
		c.InitialShardCount, c.ShardCount = c.GetInitialShardCount(), shardCount
	}
}

// FinishSplit modifies a result of NewRegionSuccessor: it records that the children of a region serve their accounts.
func (c *Cluster) FinishSplit(region int) {
	c.Regions[region].ShardCount, c.Regions[region].IsSplitLocked = c.GetGroupTable(region).ShardGroupCount, false
	c.Regions[region].SplitLockOwner = 0
	c.CommitSplit(c.Regions[region].ShardCount)
}

// resolvePendingSplit gives a restored region exactly ShardCount shards: it finishes a committed split, and aborts any other.
func (c *Cluster) resolvePendingSplit(region int) {
	for c.GetSplitState(region) == SplitCommitted {
		if !c.HasChildGroups(region) {
			c.addChildGroups(region, true)
		}
		c.FinishSplit(region)
	}
	c.RemoveChildGroups(region)
}

func (c *Cluster) validateShardGroups(region *Region) error {
	shards := ids.ShardMap{InitialCount: c.GetInitialShardCount(), Count: cmp.Or(region.ShardCount, c.GetInitialShardCount())}
	if !shards.IsValid() || shards.Count > c.ShardCount {
		return fmt.Errorf("shard_count is %d, expected %d times a power of 2, and at most %d", region.ShardCount, shards.InitialCount, c.ShardCount)
	}
	if count := len(region.Groups); count != 2*shards.Count+1 {
		if count != shards.Count+1 && (count != 0 || region.ShardCount != 0) {
			return fmt.Errorf("groups has %d entries, expected none or shard_count + 1 = %d", count, shards.Count+1)
		}
		if region.IsSplitLocked {
			return errors.New("is_split_locked is set, but no split is pending")
		}
		return nil
	}
	for shard, parent := range region.Groups[:shards.Count] {
		for _, replica := range region.Groups[shards.Count+shard].ListMembers() {
			if _, isShared := parent.FindMember(replica.Node); isShared {
				return fmt.Errorf("node %q has replicas of shard %d and of its child, expected at most one until the split has finished", replica.Node, shard)
			}
		}
	}
	return version.Require(c.GetClusterVersion(), version.V6, "a split")
}

// checkSplitRequest rejects an operator's membership that would move a replica during a split, abort a committed one, or finish one.
func (c *Cluster) checkSplitRequest(next *Cluster, region int) error {
	name, nextGroups := c.Regions[region].Name, next.Regions[region].Groups
	switch {
	case next.CountRegionShards(region) != c.CountRegionShards(region):
		return fmt.Errorf("shard_count of region %s is %d, expected %d", name, next.CountRegionShards(region), c.CountRegionShards(region))
	case next.HasChildGroups(region) && slices.ContainsFunc(nextGroups, func(group Group) bool { return len(group.Departing) > 0 }):
		return fmt.Errorf("no replica of region %s can move during a split; finish or abort it with `escrowdb cluster split-shards`", name)
	case c.HasChildGroups(region) && !next.HasChildGroups(region) && c.GetSplitState(region) == SplitCommitted:
		return fmt.Errorf("the split into %d shards is committed, and can no longer be aborted", c.ShardCount)
	}
	return nil
}
