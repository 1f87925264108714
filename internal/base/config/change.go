package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrConcurrentChange reports a change that was made from an outdated configuration.
var ErrConcurrentChange = errors.New("the configuration was changed concurrently; repeat the command, or export and edit it again")

// Clone returns a deep copy, with its edits stamped. A Cluster that a node uses is never modified, so a change starts
// from a copy.
func (c *Cluster) Clone() *Cluster {
	clone := new(*c)
	clone.Regions, clone.Tokens, clone.IssuedTokens = slices.Clone(c.Regions), slices.Clone(c.Tokens), slices.Clone(c.IssuedTokens)
	clone.RevokedCertificates = slices.Clone(c.RevokedCertificates)
	for index := range clone.Regions {
		clone.Regions[index] = cloneRegion(c.Regions[index])
	}
	clone.recordEdits()
	return clone
}

func cloneRegion(region Region) Region {
	region.Nodes, region.Groups = slices.Clone(region.Nodes), slices.Clone(region.Groups)
	region.Restore.LostPeriods = slices.Clone(region.Restore.LostPeriods)
	for index := range region.Nodes {
		region.Nodes[index].PeerAddressFrom = maps.Clone(region.Nodes[index].PeerAddressFrom)
	}
	for index, group := range region.Groups {
		region.Groups[index] = Group{slices.Clone(group.Replicas), slices.Clone(group.Departing), group.IsRecreating}
	}
	return region
}

// NewSuccessor returns a copy with the next Cluster.Version, for a change of credentials, addresses or the policy.
func (c *Cluster) NewSuccessor() *Cluster {
	next := c.Clone()
	next.Version++
	return next
}

// NewRegionSuccessor is NewSuccessor for a change of a region's membership. The copy has the region's next version, and
// stores its placement, so that editing the nodes moves no replica.
func (c *Cluster) NewRegionSuccessor(region int) *Cluster {
	next := c.NewSuccessor()
	next.Regions[region].Version++
	next.Regions[region].Groups = next.GetGroups(region)
	return next
}

// CheckSameCluster returns an error unless other agrees with c on everything that can never change.
func (c *Cluster) CheckSameCluster(other *Cluster) error {
	switch {
	case other.ID != c.ID:
		return fmt.Errorf("id is %q, expected %q", other.ID, c.ID)
	case other.GetInitialShardCount() != c.GetInitialShardCount():
		return fmt.Errorf("shard_count is %d and initial_shard_count %d, expected %d and %d: only `escrowdb cluster split-shards` changes them",
			other.ShardCount, other.InitialShardCount, c.ShardCount, c.InitialShardCount)
	case other.GetInitialRegionCount() != c.GetInitialRegionCount():
		return fmt.Errorf("regions has %d entries and initial_region_count is %d, expected %d and %d: only `escrowdb cluster add-region` changes them",
			len(other.Regions), other.InitialRegionCount, len(c.Regions), c.InitialRegionCount)
	}
	otherRegions := other.ListCommittedRegions()
	for index, region := range c.ListCommittedRegions() {
		if index < len(otherRegions) && otherRegions[index].Name != region.Name {
			name := otherRegions[index].Name
			return fmt.Errorf("regions[%d]: name is %q, expected %q", index, name, region.Name)
		}
	}
	return nil
}

// CheckSuccessor returns an error unless an operator's change to next may be merged into c. next may skip versions, and
// may lack changes that c has.
func (c *Cluster) CheckSuccessor(next *Cluster) error {
	if err := c.CheckSameCluster(next); err != nil {
		return err
	}
	for index, region := range c.Regions[:min(len(c.Regions), len(next.Regions))] {
		if err := c.checkMembershipSuccessor(next, index); err != nil {
			return fmt.Errorf("region %s: %w", region.Name, err)
		}
	}
	return nil
}

// checkMembershipSuccessor accepts a membership that is older than c's, follows a restore, or descends from c's.
func (c *Cluster) checkMembershipSuccessor(next *Cluster, index int) error {
	region, changed := &c.Regions[index], &next.Regions[index]
	if !changed.hasSameRestore(region) || changed.Version < region.Version || changed.HasSameMembership(region) {
		return nil
	}
	if err := region.checkSuccessor(changed); err != nil {
		return err
	}
	if err := c.checkGroupSuccessors(next, index); err != nil || changed.Version > region.Version {
		return err
	}
	return fmt.Errorf("version %d has other nodes or groups than the running one; change them only with `escrowdb cluster`", region.Version)
}

// MergeAtNode is Merge for a node of region home. If other's membership of home supersedes c's without descending from
// it, the result keeps c's, and conflict says why.
func (c *Cluster) MergeAtNode(other *Cluster, home int) (merged *Cluster, conflict error) {
	if home < len(other.Regions) && compareMemberships(&c.Regions[home], &other.Regions[home]) < 0 {
		conflict = c.checkMembershipSuccessor(other, home)
	}
	return c.mergeRegions(other, func(region int) bool { return region != home || conflict == nil }), conflict
}

// MergeSettings is Merge for the changes that need no coordinator: all but memberships, unless they record a restore.
func (c *Cluster) MergeSettings(other *Cluster) *Cluster {
	return c.mergeRegions(other, func(region int) bool { return !c.Regions[region].hasSameRestore(&other.Regions[region]) })
}

// ListChangedRegions returns the regions of which next has a later membership that MergeSettings omits.
func (c *Cluster) ListChangedRegions(next *Cluster) (regions []int) {
	for index, region := range c.Regions[:min(len(c.Regions), len(next.Regions))] {
		if changed := &next.Regions[index]; region.hasSameRestore(changed) && changed.Version > region.Version {
			regions = append(regions, index)
		}
	}
	return regions
}

// RelayHeader is the gRPC metadata key with which a client declares that the other regions' memberships in its request are committed, since it
// has them from those regions.
const RelayHeader = "relays-memberships"

// ReplaceOtherMemberships returns a copy of c with the memberships that source has of regions, except that of home.
func (c *Cluster) ReplaceOtherMemberships(source *Cluster, regions []int, home int) *Cluster {
	replaced, source := c.Clone(), source.Clone()
	for _, region := range regions {
		if region != home {
			replaced.Regions[region] = source.Regions[region]
		}
	}
	return replaced
}

// CheckRequest checks a change that a client sends to a node of region home, which runs c. needsCommit reports that it
// changes the membership of home, and so takes effect only once that region's coordinator has committed it.
func (c *Cluster) CheckRequest(next *Cluster, home int) (needsCommit bool, err error) {
	if err := c.CheckSameCluster(next); err != nil {
		return false, err
	}
	if len(next.Regions) < len(c.Regions) {
		return false, fmt.Errorf("regions has %d entries, expected %d: %w", len(next.Regions), len(c.Regions), ErrConcurrentChange)
	}
	changedRegions := c.ListChangedRegions(next)
	if index := slices.IndexFunc(changedRegions, func(region int) bool { return region != home }); index >= 0 {
		region := &next.Regions[changedRegions[index]]
		return false, fmt.Errorf("region %s has the new version %d, expected only a node of %[1]s to receive that", region.Name, region.Version)
	}
	region, changed := &c.Regions[home], &next.Regions[home]
	needsCommit = len(changedRegions) > 0
	switch {
	case compareRestores(changed.Restore, region.Restore) <= 0 && !changed.HasSameMembership(region) &&
		(!needsCommit || changed.Version != region.Version+1):
		return false, fmt.Errorf("region %s has other nodes or groups at version %d, expected version %d: %w", region.Name,
			changed.Version, region.Version+1, ErrConcurrentChange)
	case !needsCommit && next.Version < c.Version:
		return false, fmt.Errorf("version is %d, expected %d: %w", next.Version, c.Version+1, ErrConcurrentChange)
	}
	if needsCommit {
		err = cmp.Or(c.checkAddedNames(next, home), c.checkSplitRequest(next, home), c.checkDecisionRequest(next, home))
	} else {
		err = c.checkOmittedCredentials(next)
	}
	return needsCommit, cmp.Or(c.CheckSuccessor(next), err, c.CheckAdminRemains(c.MergeCredentials(next)))
}

func (r *Region) checkSuccessor(next *Region) error {
	if len(next.Nodes) < len(r.Nodes) {
		return fmt.Errorf("nodes has %d entries, expected at least %d: a removed node keeps its entry", len(next.Nodes), len(r.Nodes))
	}
	for index, node := range r.Nodes {
		changed := next.Nodes[index]
		if changed.Name != node.Name || changed.Zone != node.Zone || changed.Witness != node.Witness || changed.Gateway != node.Gateway {
			return fmt.Errorf("nodes[%d] must keep name %q, zone %q, witness %t and gateway %t", index, node.Name, node.Zone, node.Witness, node.Gateway)
		}
		if node.State == NodeRemoved && next.Nodes[index].State != NodeRemoved {
			return fmt.Errorf("node %q was removed, and cannot return under that name", node.Name)
		}
	}
	return nil
}
