package client

import (
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// The values for [WithDurability].
const (
	// OneRegion is the default: a write is answered once a majority of its region's replicas have it.
	OneRegion = pb.Durability_one_region
	// TwoRegions answers a write, confirmed or refused, only once a second region has it too.
	TwoRegions = pb.Durability_two_regions
)

// WithDurability selects how many regions must have a write before it is answered. It is not part of the write's body.
//
// With [TwoRegions], the response's ReplicatedRegions names them. In a region that is cut off, the write takes effect, and the call ends
// with an [UnknownOutcomeError]: repeat it with the same ID.
func WithDurability(durability pb.Durability) CallOption {
	return func(o *callOptions) { o.durability = durability }
}

// checkDurability rejects the answer of a node that has ignored the write's durability, as one of an earlier release does.
func (o *operation) checkDurability(source *node, result *pb.Result) error {
	if regions := result.GetWrite().GetReplicatedRegions(); o.needsTwoRegions && len(regions) < 2 {
		return fmt.Errorf("node %s ignored durability two_regions, which needs cluster version 6: replicated_regions is %q", source.name, regions)
	}
	return nil
}
