package config

// MaxRestoreCount is the limit on the restores of one region. Each takes a range of the disk incarnations.
const MaxRestoreCount = 63

// Restore records the last restore of a region. It fences the region's older disks: their nodes stop, and other nodes
// ignore their messages.
type Restore struct {
	Count uint64 `json:"count"`
	// Version is the Cluster.Version that recorded the restore.
	Version uint64 `json:"version"`
}

// MarkRestored modifies a result of NewSuccessor: it records a restore of region.
func (c *Cluster) MarkRestored(region int) {
	c.Regions[region].Restore = Restore{Count: c.Regions[region].Restore.Count + 1, Version: c.Version}
}
