package config

import "math"

// getLineageID is GetID, but also distinguishes two restores of all regions from one backup.
func (r *Restore) getLineageID() uint64 {
	if len(r.LostPeriods) == 0 {
		return r.GetID()
	}
	return r.GetID() + r.LostPeriods[len(r.LostPeriods)-1].HistoryID
}

// GetRestoreLineage identifies the last restore of each region. It ends at the last region that has had one.
func (c *Cluster) GetRestoreLineage() (lineage []uint64) {
	for region := range c.Regions {
		if id := c.Regions[region].Restore.getLineageID(); id != 0 {
			lineage = append(append(lineage, make([]uint64, region-len(lineage))...), id)
		}
	}
	return lineage
}

// FindUnchangedTimestamp returns a timestamp up to which the restores since lineage have lost, summarized or added no posting. That is 0 if
// lineage has a restore that c lacks.
func (c *Cluster) FindUnchangedTimestamp(lineage []uint64) uint64 {
	if len(lineage) > len(c.Regions) {
		return 0
	}
	timestamp := uint64(math.MaxUint64)
	for region, id := range append(lineage[:len(lineage):len(lineage)], make([]uint64, len(c.Regions)-len(lineage))...) {
		timestamp = min(timestamp, c.Regions[region].Restore.findMinimumSince(
			func(earlier *Restore) bool { return earlier.getLineageID() == id }, func(period *LostPeriod) uint64 { return period.UnchangedUntil }))
	}
	return timestamp
}

// findMinimumSince returns the least value of the periods that follow the earlier state of r that isStart accepts, or 0 if there is no such state.
func (r *Restore) findMinimumSince(isStart func(earlier *Restore) bool, getValue func(period *LostPeriod) uint64) uint64 {
	earlier, minimum := *r, uint64(math.MaxUint64)
	for !isStart(&earlier) {
		last := len(earlier.LostPeriods) - 1
		if last < 0 {
			return 0
		}
		minimum = min(minimum, getValue(&earlier.LostPeriods[last]))
		earlier.Count, earlier.LostPeriods = earlier.Count-1, earlier.LostPeriods[:last]
	}
	return minimum
}
