package turn

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// GetPrefixRegion returns the index of the region in the prefix of a validated ID.
func (t *Topology) GetPrefixRegion(id string) int {
	prefix, _ := ids.Split(id)
	region, _ := t.Cluster.FindRegion(prefix)
	return region
}

// GetStoredName returns the name under which a shard posts and looks up a validated ID. committed is that of its layout: a shard that has
// committed the stop of another region may have the postings of its successor, even if this node's configuration is outdated.
func (t *Topology) GetStoredName(id string, committed *config.Lifecycles) string {
	prefix, name := ids.Split(id)
	if id == "" || prefix == t.Cluster.Regions[t.Region].Name {
		return name
	}
	if region, _ := t.Cluster.FindRegion(prefix); t.Lifecycles.IsRetired(region) || committed[region].State.IsStopped() {
		return postings.NewInheritedName(region, name)
	}
	return name
}
