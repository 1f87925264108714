package config

import "cmp"

// MaxRestoreCount is the limit on the restores of one region. Each takes a range of the disk incarnations.
const MaxRestoreCount = 63

// Restore records the last restore of a region. It fences the region's older disks: their nodes stop, and other nodes
// ignore their messages.
type Restore struct {
	Count uint64 `json:"count"`
	// Version is the Cluster.Version that recorded the restore, and the Region.Version from which the region continues.
	Version uint64 `json:"version"`
	// LostPeriods has an entry for this restore and the earlier ones. A read with a consistency token from one fails.
	LostPeriods []LostPeriod `json:"lost_periods,omitempty"`
	// AuthoritySHA256 is the hash of the certificate authority that nodes must use, once a restore has replaced it.
	AuthoritySHA256 string `json:"authority_sha256,omitempty"`
}

// MarkRestored modifies a result of NewSuccessor: it records a restore of region. That is the only change of a
// region's membership that its coordinator does not commit, and it supersedes whatever the fenced nodes commit.
func (c *Cluster) MarkRestored(region int) {
	restored := &c.Regions[region]
	restored.Groups, restored.Version, restored.Restore.Version = c.GetGroups(region), c.Version, c.Version
	restored.Restore.Count++
}

func compareRestores(a, b Restore) int {
	return cmp.Or(cmp.Compare(a.Count, b.Count), cmp.Compare(a.Version, b.Version), cmp.Compare(a.AuthoritySHA256, b.AuthoritySHA256))
}

func (r *Region) hasSameRestore(other *Region) bool {
	return compareRestores(r.Restore, other.Restore) == 0
}
