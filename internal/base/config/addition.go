package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/version"
)

// A region is added in four changes of the configuration (journal/add-region.md): AppendRegion makes it RegionPreparing,
// and SetRegionState then RegionJoining, RegionMember and RegionOpen. RegionMember is the commit.
//
// Only the last region can be uncommitted. The others store nothing of it, so the next addition replaces an aborted one.

// FindUncommittedRegion returns the index of the region that is preparing, joining or aborted.
func (c *Cluster) FindUncommittedRegion() (region int, found bool) {
	region = len(c.Regions) - 1
	return region, !c.Regions[region].Lifecycle.State.IsCommitted()
}

// ListCommittedRegions returns the regions whose names IDs may have. They are a prefix of Regions.
func (c *Cluster) ListCommittedRegions() []Region {
	if region, found := c.FindUncommittedRegion(); found {
		return c.Regions[:region]
	}
	return c.Regions
}

// FindCommittedRegion is FindRegion among ListCommittedRegions.
func (c *Cluster) FindCommittedRegion(name string) (index int, found bool) {
	index, found = c.FindRegion(name)
	return index, found && c.Regions[index].Lifecycle.State.IsCommitted()
}

// HasRunningNodes reports whether region is neither retired nor aborted.
func (c *Cluster) HasRunningNodes(region int) bool {
	return c.Regions[region].Lifecycle.State != RegionAborted && !c.IsRetired(region)
}

// CheckNewRegion returns an error unless a region with the given name can be added now.
func (c *Cluster) CheckNewRegion(name string) error {
	if err := cmp.Or(version.Require(c.GetClusterVersion(), version.V6, "adding a region"), c.CheckNoPendingChange(-1)); err != nil {
		return err
	}
	switch _, exists := c.FindCommittedRegion(name); {
	case !regionNamePattern.MatchString(name):
		return fmt.Errorf("the region's name is %q, expected 1 to 16 of a-z0-9-", name)
	case exists:
		return fmt.Errorf("the cluster has a region %s already, and a name cannot be used again", name)
	case len(c.ListCommittedRegions()) == MaxRegions:
		return fmt.Errorf("the cluster has had %d regions, retired ones included, which is the limit", MaxRegions)
	}
	for index, region := range c.Regions {
		if c.IsClosed(index) && region.Lifecycle.State.IsMember() {
			return fmt.Errorf("region %s is closed after a restore; run `escrowdb replay` and `escrowdb open %[1]s` first", region.Name)
		}
	}
	return nil
}

// AppendRegion modifies a result of NewSuccessor: it adds a region with the name and the nodes of added, and returns its index.
// archiveURL must be empty unless the cluster has an archive.
func (c *Cluster) AppendRegion(added Region, archiveURL string) (int, error) {
	index := len(c.ListCommittedRegions())
	switch err := c.CheckNewRegion(added.Name); {
	case err != nil:
		return 0, err
	case c.Archive == nil && archiveURL != "":
		return 0, fmt.Errorf("region %s has an archive URL, but the cluster has no archive", added.Name)
	case c.Archive != nil && !isArchiveURL(archiveURL):
		return 0, newArchiveURLError(added.Name)
	}
	// The version of a restore fences the disks of an aborted addition, and of one that another operator has made concurrently.
	added.Version, added.Restore = c.Version, Restore{Version: c.Version, AuthoritySHA256: c.getAuthoritySHA256()}
	if index < len(c.Regions) {
		added.Lifecycle = c.Regions[index].Lifecycle
		if replacedName := c.Regions[index].Name; replacedName != added.Name {
			for _, node := range c.IterateNodes() {
				delete(node.PeerAddressFrom, replacedName)
			}
		}
	}
	c.InitialRegionCount, c.Regions = c.GetInitialRegionCount(), append(c.Regions[:index], added)
	c.SetRegionState(index, RegionPreparing)
	if c.ShardCount != c.GetInitialShardCount() && len(added.groupByZone()) >= ReplicaCount {
		unsplit := &Cluster{ShardCount: c.ShardCount, Regions: c.Regions}
		c.Regions[index].ShardCount, c.Regions[index].Groups = c.ShardCount, unsplit.GetGroups(index)
	}
	if c.removeUnusedArchiveURLs(); c.Archive != nil {
		c.EditArchive().URLs[added.Name] = archiveURL
	}
	return index, c.Validate()
}

// AbortAddition modifies a result of NewSuccessor: it aborts the addition of a region, unless that is committed, and reports whether it did.
func (c *Cluster) AbortAddition() bool {
	region, found := c.FindUncommittedRegion()
	if found = found && c.Regions[region].Lifecycle.State != RegionAborted; found {
		c.SetRegionState(region, RegionAborted)
	}
	return found
}

// removeUnusedArchiveURLs removes the URL of an aborted region that another has replaced.
func (c *Cluster) removeUnusedArchiveURLs() {
	if c.Archive != nil {
		maps.DeleteFunc(c.EditArchive().URLs, func(name, _ string) bool {
			_, found := c.FindRegion(name)
			return !found
		})
	}
}

// appendMissingRegions modifies a clone: it appends the regions that only other has.
func (c *Cluster) appendMissingRegions(other *Cluster) {
	for _, region := range other.Regions[min(len(c.Regions), len(other.Regions)):] {
		c.Regions = append(c.Regions, cloneRegion(region))
	}
	c.InitialRegionCount = cmp.Or(c.InitialRegionCount, other.InitialRegionCount)
}

// IncludeRegions returns c itself, or a copy with the regions that only other has.
func (c *Cluster) IncludeRegions(other *Cluster) *Cluster {
	if len(c.Regions) >= len(other.Regions) {
		return c
	}
	extended := c.Clone()
	extended.appendMissingRegions(other)
	return extended
}

// EncodeAddedRegions returns the regions after the initial ones, in the form that IncludeStoredRegions reads.
func (c *Cluster) EncodeAddedRegions() []byte {
	return encodeJSON(c.Clone().Regions[c.GetInitialRegionCount():])
}

// IncludeStoredRegions is IncludeRegions for a result of EncodeAddedRegions.
func (c *Cluster) IncludeStoredRegions(encoded []byte) (*Cluster, error) {
	var added []Region
	if err := DecodeJSON(encoded, &added); err != nil {
		return nil, err
	}
	initialCount := c.GetInitialRegionCount()
	extended := c.IncludeRegions(&Cluster{InitialRegionCount: initialCount, Regions: slices.Concat(c.Regions[:initialCount], added)})
	for _, region := range extended.Regions[len(c.Regions):] {
		extended.Version, extended.ClusterVersion = max(extended.Version, region.Version), max(extended.ClusterVersion, version.V6)
		extended.CommitSplit(region.ShardCount)
	}
	return extended, nil
}

// isOtherAddition reports whether r is an uncommitted region that other, which is committed, has never been.
func (r *Region) isOtherAddition(other *Region) bool {
	return !r.Lifecycle.State.IsCommitted() && other.Lifecycle.State.IsCommitted() && (r.Name != other.Name || !r.hasSameRestore(other))
}
