package config

import (
	"cmp"

	"woodhaven.example/escrowdb/internal/base/version"
)

// GetClusterVersion returns ClusterVersion, or its default.
func (c *Cluster) GetClusterVersion() version.Number {
	return cmp.Or(c.ClusterVersion, version.Negotiated)
}
