package query

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/turn"
)

// DescribeProgress lists the regions by whether they are known to have applied posting.
func DescribeProgress(topology *turn.Topology, shard *ledger.Ledger, posting ledger.PostingID) *pb.RegionProgress {
	regions := new(pb.RegionProgress)
	for region := range topology.RegionCount {
		switch name := topology.Cluster.Regions[region].Name; {
		case !shard.History.GetLifecycles().IsMember(region):
		case shard.IsAppliedIn(region, posting):
			regions.Applied = append(regions.Applied, name)
		default:
			regions.Pending = append(regions.Pending, name)
		}
	}
	return regions
}
