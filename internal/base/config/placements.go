package config

// PlaceAllGroups returns the PlaceGroups of each region.
func (c *Cluster) PlaceAllGroups() (placements [][][]NodeID) {
	for region := range c.Regions {
		placements = append(placements, c.PlaceGroups(region))
	}
	return placements
}

// ComputeSettingsDigest returns a hash of everything but the regions' groups, and the versions that a move of a replica raises.
func (c *Cluster) ComputeSettingsDigest() uint64 {
	settings := c.Clone()
	settings.Version = 0
	for index := range settings.Regions {
		settings.Regions[index].Version, settings.Regions[index].Groups = 0, nil
	}
	return hashValues(settings)
}

// EncodeGroups returns Groups in the form that DecodeJSON reads.
func (r *Region) EncodeGroups() []byte { return encodeJSON(r.Groups) }
