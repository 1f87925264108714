package checker

// RecordRetirement states that region is retired. The writes with its prefix that are recorded from now on belong to successor, and Verify
// sends that region what it would have sent the retired one. An earlier write keeps its owner: if the successor has decided it, the
// retired region's view is a subset of the successor's.
func (c *Checker) RecordRetirement(region, successor int) {
	c.successors[region] = successor
}

func (c *Checker) isRetired(region int) bool {
	_, found := c.successors[region]
	return found
}

// getDecider returns region, or the last in its chain of successors.
func (c *Checker) getDecider(region int) int {
	for c.isRetired(region) {
		region = c.successors[region]
	}
	return region
}
