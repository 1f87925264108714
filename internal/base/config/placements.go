package config

// PlaceAllGroups returns the PlaceGroups of each region.
func (c *Cluster) PlaceAllGroups() (placements [][][]NodeID) {
	for region := range c.Regions {
		placements = append(placements, c.PlaceGroups(region))
	}
	return placements
}
