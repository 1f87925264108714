package config

import (
	"fmt"
	"iter"

	"woodhaven.example/escrowdb/internal/base/version"
)

// A region retires in four changes of its Lifecycle (journal/retire-region.md):
//
//  1. StartRetirement makes it RegionDraining, which AbortRetirement undoes.
//  2. RegionStopping is the commit. Only a restore undoes it, by ResumeDraining.
//  3. RegionSealed follows once it has no share.
//  4. FinishRetirement follows once every other region has all its records.

// IsRetiring reports whether the region's retirement has begun. It may have ended.
func (s RegionState) IsRetiring() bool { return s == RegionDraining || s.IsStopped() }

// IsStopped reports whether the region's retirement is committed, so that no grant may raise its shares.
func (s RegionState) IsStopped() bool {
	return s == RegionStopping || s == RegionSealed || s == RegionRetired
}

// IsRetired reports whether a successor decides the IDs of a region.
func (l *Lifecycles) IsRetired(region int) bool { return l[region].State == RegionRetired }

// GetDecider returns the region that decides the IDs with the prefix of region: the first in its chain of successors that is not retired.
func (l *Lifecycles) GetDecider(region int) int { return l.GetDeciderAt(region, 0) }

// GetDeciderAt returns the region that has decided such an ID at timestamp. The timestamp 0 stands for the present.
func (l *Lifecycles) GetDeciderAt(region int, timestamp uint64) int {
	for count := 0; count < len(l) && l.IsRetired(region) && (timestamp == 0 || timestamp > l[region].FinalTimestamp); count++ {
		region = int(l[region].Successor)
	}
	return region
}

// GetHome returns the region that keeps the rights which were meant for region. Unlike GetDecider, it changes when a retirement begins.
func (l *Lifecycles) GetHome(region int) int {
	for count := 0; count < len(l) && l[region].State.IsRetiring(); count++ {
		region = int(l[region].Successor)
	}
	return region
}

// StartRetirement modifies a result of NewSuccessor. It changes nothing if it returns an error.
func (c *Cluster) StartRetirement(region, successor int) error {
	name, next := c.Regions[region].Name, &c.Regions[successor]
	if err := version.Require(c.GetClusterVersion(), version.V6, "the retirement of a region"); err != nil {
		return err
	}
	if err := c.CheckNoPendingChange(-1); err != nil {
		return err
	}
	switch state := c.Regions[region].Lifecycle.State; {
	case !state.IsOpen():
		return fmt.Errorf("region %s has the state %q, expected %q", name, state, RegionOpen)
	case successor == region:
		return fmt.Errorf("the successor is %s itself, expected another region", name)
	case !next.Lifecycle.State.IsOpen():
		return fmt.Errorf("the successor %s has the state %q, expected %q", next.Name, next.Lifecycle.State, RegionOpen)
	}
	c.Regions[region].Lifecycle.Successor = uint8(successor)
	c.SetRegionState(region, RegionDraining)
	return nil
}

// AbortRetirement modifies a result of NewSuccessor: it opens a draining region.
func (c *Cluster) AbortRetirement(region int) {
	c.Regions[region].Lifecycle.Successor = 0
	c.SetRegionState(region, RegionOpen)
}

// FinishRetirement modifies a result of NewSuccessor. finalTimestamp is the own component of the region's final cut.
func (c *Cluster) FinishRetirement(region int, finalTimestamp uint64) {
	c.Regions[region].Lifecycle.FinalTimestamp = finalTimestamp
	c.SetRegionState(region, RegionRetired)
}

// ResumeDraining modifies a result of NewSuccessor: it withdraws the commit of a region's retirement, if there is one. A restore needs
// that, since a replay writes and borrows, and since the timestamps of a sealed region stand still.
func (c *Cluster) ResumeDraining(region int) {
	if lifecycle := &c.Regions[region].Lifecycle; lifecycle.State.IsStopped() {
		lifecycle.Generation, lifecycle.FinalTimestamp = lifecycle.Generation+1, 0
		c.SetRegionState(region, RegionDraining)
	}
}

// IncludeFinishedRetirements returns a copy of c in which each sealed region is retired if stored has that as the end of the same retirement.
// Its successor may then have decided its IDs, which a restore must not give back to it.
func (c *Cluster) IncludeFinishedRetirements(stored *Cluster) *Cluster {
	merged := c.Clone()
	for index, region := range stored.Regions[:min(len(c.Regions), len(stored.Regions))] {
		if lifecycle := &merged.Regions[index].Lifecycle; stored.GetHistoryID() == c.GetHistoryID() && stored.IsRetired(index) &&
			lifecycle.State == RegionSealed && lifecycle.Generation == region.Lifecycle.Generation {
			*lifecycle = region.Lifecycle
		}
	}
	return merged
}

// FindRetiringRegion returns the region whose retirement has begun and not ended.
func (c *Cluster) FindRetiringRegion() (region int, found bool) {
	for region := range c.Regions {
		if state := c.Regions[region].Lifecycle.State; state.IsRetiring() && state != RegionRetired {
			return region, true
		}
	}
	return 0, false
}

// ListMemberRegions returns the indexes of the regions that satisfy RegionState.IsMember.
func (c *Cluster) ListMemberRegions() (regions []int) {
	for index, region := range c.Regions {
		if region.Lifecycle.State.IsMember() {
			regions = append(regions, index)
		}
	}
	return regions
}

// IsRetired is Lifecycles.IsRetired.
func (c *Cluster) IsRetired(region int) bool {
	return c.Regions[region].Lifecycle.State == RegionRetired
}

// IterateRunningRegionNodes is IterateNodes without the nodes of retired and aborted regions, which may be switched off.
func (c *Cluster) IterateRunningRegionNodes() iter.Seq2[NodeID, *Node] {
	return func(yield func(NodeID, *Node) bool) {
		for id, node := range c.IterateNodes() {
			if c.HasRunningNodes(id.Region()) && !yield(id, node) {
				return
			}
		}
	}
}

// GetSuccessorNames maps the name of each retired region to that of the region which decides its IDs. It is nil if there is none.
func (c *Cluster) GetSuccessorNames() (names map[string]string) {
	lifecycles := c.GetLifecycles()
	for index, region := range c.Regions {
		if c.IsRetired(index) {
			if names == nil {
				names = map[string]string{}
			}
			names[region.Name] = c.Regions[lifecycles.GetDecider(index)].Name
		}
	}
	return names
}
