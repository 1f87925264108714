package config

import (
	"woodhaven.example/escrowdb/internal/base/version"
)

// GetClusterVersion returns ClusterVersion, which is at least version.Oldest.
func (c *Cluster) GetClusterVersion() version.Number {
	return max(c.ClusterVersion, version.Oldest)
}
