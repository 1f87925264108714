package config

import (
	"cmp"
	"slices"
)

// MaxRestoreCount is the limit on the restores of one region. Each takes a range of the disk incarnations.
const MaxRestoreCount = 63

// Restore records the last restore of a region. It fences the region's older disks: their nodes stop, and other nodes
// ignore their messages.
type Restore struct {
	Count uint64 `json:"count"`
	// Version is the Cluster.Version that recorded the restore, and the Region.Version from which the region continues.
	Version uint64 `json:"version"`
	// DownVersion is the last Version that fenced the region while it was down, without rebuilding it. Older disks must not be salvaged, since
	// they continue the region's streams with records that may depend on the lost ones of another region.
	DownVersion uint64 `json:"down_version,omitempty"`
	// LostPeriods has an entry for this restore and the earlier ones. A read with a consistency token from one fails.
	LostPeriods []LostPeriod `json:"lost_periods,omitempty"`
	// AuthoritySHA256 is the hash of the certificate authority that nodes must use, once a restore has replaced it.
	AuthoritySHA256 string `json:"authority_sha256,omitempty"`
	// State is empty after a restore below version.V4. It is not part of the membership.
	State RestoreState `json:"state,omitempty"`
	// ReplayRound counts the returns of State from RestoreReplayed to RestoreClosed. It needs version.V6, and is not part of the membership.
	ReplayRound uint64 `json:"replay_round,omitempty"`
}

// GetID distinguishes the restores of a region, even two from one configuration. It is 0 before the first.
func (r *Restore) GetID() uint64 {
	if len(r.LostPeriods) == 0 {
		return r.Count
	}
	return r.Count + r.LostPeriods[len(r.LostPeriods)-1].Until
}

// RestoreState says whether a restored region accepts writes. For one restore and ReplayRound, it only advances in restoreStates.
type RestoreState string

const (
	// RestoreClosed means that the region accepts no write but a replay.
	RestoreClosed RestoreState = "closed"
	// RestoreReplayed is RestoreClosed if the last replay has left no confirmed write unreplayed. It needs version.V6.
	RestoreReplayed RestoreState = "replayed"
	// RestoreRepaying is RestoreClosed during the opening, while the region grants the rights that repay other regions' advances.
	RestoreRepaying RestoreState = "repaying"
	// RestoreOpen means that an operator has opened the region.
	RestoreOpen RestoreState = "open"
	// RestoreRestricted is RestoreOpen despite unreplayed payments, whose shards reject every ID that may be theirs.
	// An earlier release has left such a region RestoreOpen. Its shards reject those IDs too.
	RestoreRestricted RestoreState = "restricted"
)

var restoreStates = []RestoreState{"", RestoreClosed, RestoreReplayed, RestoreRepaying, RestoreOpen, RestoreRestricted}

// CountRestores returns the number of restores of all regions.
func (c *Cluster) CountRestores() (count uint32) {
	for region := range c.Regions {
		count += uint32(c.Regions[region].Restore.Count)
	}
	return count
}

// IsClosed reports whether region was restored, and has not been opened since.
func (c *Cluster) IsClosed(region int) bool {
	state := c.Regions[region].Restore.State
	return state != "" && state != RestoreOpen && state != RestoreRestricted
}

// IsRepaying reports whether the closed region is being opened.
func (c *Cluster) IsRepaying(region int) bool {
	return c.Regions[region].Restore.State == RestoreRepaying
}

// NewRestoreSuccessor is NewSuccessor with the restores of regions advanced to state, unless they are past it.
func (c *Cluster) NewRestoreSuccessor(state RestoreState, regions ...int) *Cluster {
	next := c.NewSuccessor()
	for _, region := range regions {
		next.Regions[region].Restore.advanceState(state)
	}
	return next
}

func (r *Restore) advanceState(state RestoreState) {
	if slices.Index(restoreStates, state) > slices.Index(restoreStates, r.State) {
		r.State = state
	}
}

// StartReplayRound modifies a result of NewSuccessor: it withdraws RestoreReplayed, and reports whether that was the state.
func (r *Restore) StartReplayRound() bool {
	if r.State != RestoreReplayed {
		return false
	}
	r.State, r.ReplayRound = RestoreClosed, r.ReplayRound+1
	return true
}

// getStateInRound returns State, except that RestoreReplayed holds only in its own ReplayRound.
func (r *Restore) getStateInRound(round uint64) RestoreState {
	if r.State == RestoreReplayed && r.ReplayRound < round {
		return RestoreClosed
	}
	return r.State
}

func (r *Region) mergeRestoreState(other *Region) {
	if r.hasSameRestore(other) {
		round := max(r.Restore.ReplayRound, other.Restore.ReplayRound)
		r.Restore.State, r.Restore.ReplayRound = r.Restore.getStateInRound(round), round
		r.Restore.advanceState(other.Restore.getStateInRound(round))
	}
}

// MarkRestored modifies a result of NewSuccessor: it records a restore of region, and closes it. That is the only change
// of a region's membership that its coordinator does not commit, and it supersedes whatever the fenced nodes commit.
func (c *Cluster) MarkRestored(region int) {
	restored := &c.Regions[region]
	restored.Groups, restored.Version, restored.Restore.Version = c.GetGroups(region), c.Version, c.Version
	c.ResumeDraining(region)
	c.resolvePendingSplit(region)
	restored.Restore.Count++
	restored.Restore.State, restored.Restore.ReplayRound = RestoreClosed, 0
}

// compareRestores starts with the versions, since a restore of all regions can have a lower count than one that it has discarded.
func compareRestores(a, b Restore) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Count, b.Count), cmp.Compare(a.AuthoritySHA256, b.AuthoritySHA256))
}

func (r *Region) hasSameRestore(other *Region) bool {
	return compareRestores(r.Restore, other.Restore) == 0
}

// MergeStoredCredentials is MergeCredentials for a configuration from an archive or a stopped node. If a restore of all regions lies
// between the two, it has invalidated tokens that it did not know, so stored then contributes only its revocations.
func (c *Cluster) MergeStoredCredentials(stored *Cluster) *Cluster {
	if stored.getAuthoritySHA256() == c.getAuthoritySHA256() {
		return c.MergeCredentials(stored)
	}
	known := stored.Clone()
	known.Tokens = slices.DeleteFunc(known.Tokens, func(token Token) bool { return c.indexToken(token.SHA256) < 0 })
	return c.MergeCredentials(known)
}

// MergeNodeConfiguration is Merge for the file of a stopped node. From one of another history, it takes only MergeStoredCredentials.
func (c *Cluster) MergeNodeConfiguration(stored *Cluster) *Cluster {
	if stored.GetHistoryID() < c.GetHistoryID() || stored.getAuthoritySHA256() != c.getAuthoritySHA256() {
		return c.MergeStoredCredentials(stored)
	}
	return c.Merge(stored)
}

// getAuthoritySHA256 returns the Restore.AuthoritySHA256 that all regions but the retired ones have.
func (c *Cluster) getAuthoritySHA256() string {
	return c.Regions[c.GetDecidingRegion()].Restore.AuthoritySHA256
}
