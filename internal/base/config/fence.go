package config

import "slices"

// IsFenced reports whether the region was fenced while it was down, and has not been restored since. None of its nodes can run.
func (r *Restore) IsFenced() bool { return r.DownVersion != 0 && r.DownVersion == r.Version }

// HasFencedRegion reports whether any region satisfies IsFenced.
func (c *Cluster) HasFencedRegion() bool {
	return slices.ContainsFunc(c.Regions, func(region Region) bool { return region.Restore.IsFenced() })
}
