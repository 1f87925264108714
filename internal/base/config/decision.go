package config

import (
	"errors"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/version"
)

// Decision is the last start, commit or abort of a split, an addition or a retirement. It needs version.V7.
//
// Merge lets a commit supersede an abort however late it arrives, so the two must never both exist. Each is therefore part of a membership of the
// deciding region, whose coordinator commits one membership per version, and takes effect only after that. It carries its effect, so a
// configuration that has the membership has the effect too, also if the command has ended in between. A decision is never modified.
type Decision struct {
	// Version is the Cluster.Version that made the decision, and PreviousVersion that of the one before, or 0.
	Version         uint64 `json:"version"`
	PreviousVersion uint64 `json:"previous_version,omitempty"`
	// ID is random. It tells the equal decisions of two commands apart.
	ID uint64 `json:"id,string"`
	// RestoreCount is the Cluster.CountRestores that the command has seen. A restore changes the same states without a decision.
	RestoreCount uint32 `json:"restore_count,omitempty"`

	// ShardCount is that of the cluster after the decision.
	ShardCount int `json:"shard_count"`
	// The region with RegionIndex gets Lifecycle, unless that is zero. At the start of its addition, it is AddedRegion, with ArchiveURL.
	RegionIndex uint8     `json:"region_index,omitempty"`
	Lifecycle   Lifecycle `json:"lifecycle,omitzero"`
	AddedRegion *Region   `json:"added_region,omitempty"`
	ArchiveURL  string    `json:"archive_url,omitempty"`
}

// ErrDecisionMissing means that a configuration lacks a decision that precedes another. It arrives with the configuration of a peer.
var ErrDecisionMissing = errors.New("an earlier decision on a split, an addition or a retirement is missing")

// GetDecidingRegion returns the region whose coordinator orders the decisions: the first that is not retired. No decision lies between the
// commit of its own retirement, which it orders too, and the end of that.
func (c *Cluster) GetDecidingRegion() int {
	return max(0, slices.IndexFunc(c.Regions, func(region Region) bool { return region.Lifecycle.State != RegionRetired }))
}

// GetDecision returns the last decision, or the zero value.
func (c *Cluster) GetDecision() (last Decision) {
	for index := range c.Regions {
		if decision := c.Regions[index].Decision; decision != nil && decision.Version > last.Version {
			last = *decision
		}
	}
	return last
}

// NewDecisionSuccessor returns a copy of next whose deciding region records it as a decision with id. next is a successor of c
// that changes the Lifecycle of at most one region, and the membership of no other than the deciding one.
func (c *Cluster) NewDecisionSuccessor(next *Cluster, id uint64) *Cluster {
	next = next.Clone()
	decision := &Decision{Version: next.Version, PreviousVersion: c.GetDecision().Version, ID: id, RestoreCount: c.CountRestores(), ShardCount: next.ShardCount}
	for index, region := range next.Regions {
		if c.lacksAddition(index, &region) {
			if decision.RegionIndex, decision.AddedRegion = uint8(index), new(cloneRegion(region)); next.Archive != nil {
				decision.ArchiveURL = next.Archive.URLs[region.Name]
			}
		} else if region.Lifecycle != c.Regions[index].Lifecycle {
			decision.RegionIndex, decision.Lifecycle = uint8(index), region.Lifecycle
		}
	}
	index := c.GetDecidingRegion()
	deciding := &next.Regions[index]
	deciding.Version, deciding.Groups, deciding.Decision = c.Regions[index].Version+1, next.GetGroups(index), decision
	return next
}

// lacksAddition reports whether c has no region at index, or an earlier addition than added.
func (c *Cluster) lacksAddition(index int, added *Region) bool {
	return index >= len(c.Regions) || compareRestores(c.Regions[index].Restore, added.Restore) < 0
}

// IncludeDecision returns c itself, or a copy with the effect of decision, which may be nil. It does not change the deciding region's membership.
func (c *Cluster) IncludeDecision(decision *Decision) (*Cluster, error) {
	switch last := c.GetDecision().Version; {
	case decision == nil || decision.Version <= last:
		return c, nil
	case decision.PreviousVersion > last:
		return nil, ErrDecisionMissing
	}
	decided, index := c.Clone(), int(decision.RegionIndex)
	decided.Version = max(c.Version, decision.Version)
	decided.CommitSplit(decision.ShardCount)
	switch added := decision.AddedRegion; {
	case index > len(c.Regions) || index == len(c.Regions) && added == nil:
		return nil, ErrDecisionMissing // The region was added below version.V7.
	case added != nil && c.lacksAddition(index, added):
		decided.InitialRegionCount, decided.Regions = c.GetInitialRegionCount(), append(decided.Regions[:index], cloneRegion(*added))
		if decided.removeUnusedArchiveURLs(); decision.ArchiveURL != "" && decided.Archive != nil {
			decided.EditArchive().URLs[added.Name] = decision.ArchiveURL
		}
	case decision.Lifecycle != Lifecycle{}:
		decided.Regions[index].Lifecycle = decision.Lifecycle
	}
	return c.MergeSettings(decided), nil
}

// checkDecisionRequest rejects a new decision in next's membership of region that was made without one of the restores of c, or with
// which c would be invalid. A node could not adopt that membership after its commit, nor propose another.
func (c *Cluster) checkDecisionRequest(next *Cluster, region int) error {
	decision := next.Regions[region].Decision
	if decision == nil || decision.Version <= c.GetDecision().Version {
		return nil
	}
	if decision.RestoreCount < c.CountRestores() {
		return fmt.Errorf("a region has been restored since version %d: %w", decision.Version, ErrConcurrentChange)
	}
	if _, err := c.ReplaceRegion(region, next.Regions[region].Encode(), next.Version); !errors.Is(err, ErrDecisionMissing) {
		return err
	}
	return nil
}

func (c *Cluster) validateDecision(region *Region) error {
	if region.Decision == nil && region.SplitLockOwner == 0 {
		return nil
	}
	return version.Require(c.GetClusterVersion(), version.V7, "a region's decision or split_lock_owner")
}
