package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/base/version"
)

// ListFailoverRegions returns, by region, the index of its element of FailoverRegions, or else its own.
func (c *Cluster) ListFailoverRegions() (indexes []int) {
	for _, region := range c.Regions {
		index, _ := c.FindRegion(cmp.Or(c.FailoverRegions[region.Name], region.Name))
		indexes = append(indexes, index)
	}
	return indexes
}

func (c *Cluster) validateFailoverRegions() error {
	for _, home := range slices.Sorted(maps.Keys(c.FailoverRegions)) {
		failover := c.FailoverRegions[home]
		_, hasHome := c.FindCommittedRegion(home)
		if _, hasFailover := c.FindCommittedRegion(failover); !hasHome || !hasFailover || failover == home {
			return fmt.Errorf("failover_regions maps %q to %q, expected the names of two different regions", home, failover)
		} else if c.ClusterVersion < version.V6 {
			return fmt.Errorf("failover_regions needs cluster version %d; run `escrowdb cluster upgrade` first", version.V6)
		}
	}
	return nil
}

// hashRightsSettings returns the digest of RightsPolicyStamp. Without FailoverRegions it is that of earlier releases.
func (c *Cluster) hashRightsSettings() uint64 {
	if len(c.FailoverRegions) == 0 {
		return hashValues(c.RightsPolicy)
	}
	return hashValues(c.RightsPolicy, c.FailoverRegions)
}

func describeRightsChange(previous, next *Cluster) string {
	if maps.Equal(previous.FailoverRegions, next.FailoverRegions) {
		return fmt.Sprintf("set rights_policy to %q", next.RightsPolicy)
	}
	return fmt.Sprintf("set rights_policy to %q and failover_regions to %s", next.RightsPolicy, encodeJSON(next.FailoverRegions))
}
