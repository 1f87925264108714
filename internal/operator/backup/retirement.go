package backup

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
)

// resolveRetirements modifies the configuration of a fence, before it records the restore.
//
// A retired region needs no restore if its streams survive up to its final cut. Otherwise the sources are from before that, when it still had
// shares and decided its IDs, so it must be restored, and then drains again. A sealed peer drains again too, since its final cut may depend on
// postings that are lost.
func (p *Planner) resolveRetirements(fence *config.Cluster) error {
	for index, region := range fence.Regions {
		isFenced := slices.Contains(p.ListFencedRegions(), index)
		switch lifecycle := region.Lifecycle; {
		case lifecycle.State == config.RegionSealed && !isFenced:
			p.sealedPeers = append(p.sealedPeers, index)
			fence.ResumeDraining(index)
		case lifecycle.State != config.RegionRetired:
		case p.getCompleteTimestamp(index) >= lifecycle.FinalTimestamp:
			if isFenced {
				return fmt.Errorf("region %s is retired, and the sources have all its history; restore without it", region.Name)
			}
		case !slices.Contains(p.Regions, index):
			return fmt.Errorf("region %s was retired at %v, but the sources have its history only until %v; add a later backup or one of its disks, or "+
				"restore it too and then repeat `escrowdb cluster retire-region`", region.Name, convertTimestamp(lifecycle.FinalTimestamp), convertTimestamp(p.getCompleteTimestamp(index)))
		}
	}
	return nil
}

// checkAddition returns an error if the gathered streams count a region whose addition cluster does not have as committed. A restore
// would abort that addition, and strand the region's shares.
func (p *Planner) checkAddition(cluster *config.Cluster) error {
	region, found := cluster.FindUncommittedRegion()
	isCounted := func(summary history.StreamSummary) bool { return summary.Marker.Vector[region] > 0 }
	if found && slices.ContainsFunc(p.Gathered.Shards, func(shard ShardManifest) bool { return slices.ContainsFunc(shard.Streams, isCounted) }) {
		return fmt.Errorf("the sources have region %s as a member, but its state in the configuration is %q; pass a cluster.json from after its addition as --config, "+
			"and name that region too", cluster.Regions[region].Name, cluster.Regions[region].Lifecycle.State)
	}
	return nil
}
