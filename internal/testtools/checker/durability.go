package checker

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// RuleDurability requires a final answer to a write with durability two_regions to name its owner and then other regions.
const RuleDurability Rule = "durability"

// RecordReplicatedRegions follows RecordAnswer for an attempt with durability two_regions. answer is nil after an error. Every later read in
// one of its replicated_regions must include a confirmed write.
func (c *Checker) RecordReplicatedRegions(index WriteIndex, attempt Attempt, answer *pb.WriteResponse) {
	if answer == nil {
		return
	}
	names := answer.GetReplicatedRegions()
	owner := int(c.getWrite(index).owner)
	isValid := len(names) >= 2 && (names[0] == c.options.Regions[owner] || names[0] == c.options.Regions[c.getDecider(owner)])
	for position, name := range names {
		isValid = isValid && slices.Contains(c.options.Regions, name) && slices.Index(names, name) == position
	}
	if !isValid {
		c.violations.addViolation(RuleDurability, "%s: replicated_regions is %q, expected its owner and at least one other region", c.describeWrite(index), names)
	} else if answer.GetStatus() == pb.Status_confirmed {
		c.RecordAppliedRegions(index, attempt, &pb.RegionProgress{Applied: names})
	}
}
