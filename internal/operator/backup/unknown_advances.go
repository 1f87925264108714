package backup

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

// listUnknownAdvances describes the replacements that may hide an advance or a repayment. Only a restore causes those, and they follow
// the start of its lost period. That of the present restore follows every replacement. fence is the result of NewFence.
func (p *Planner) listUnknownAdvances(fence *config.Cluster) (failures []string) {
	for _, shard := range p.shards {
		for _, start := range shard.ReplacementStarts {
			region := &fence.Regions[start.Origin]
			periods := region.Restore.LostPeriods
			followsRestore := slices.ContainsFunc(periods[:max(0, len(periods)-1)], func(period config.LostPeriod) bool {
				return period.After < start.UnknownAdvanceBound
			})
			if followsRestore {
				failures = append(failures, fmt.Sprintf("shard %d of region %s has a summarized period without a digest until %s, which may include an advance or its repayment "+
					"(add a backup or disk that has that period, or after the replay correct the accounts that got an advance in an earlier restore)",
					shard.Shard, region.Name, convertTimestamp(start.UnknownAdvanceBound).Format(time.RFC3339Nano)))
			}
		}
	}
	return failures
}
