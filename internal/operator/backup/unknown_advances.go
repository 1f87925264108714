package backup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

// ErrUnknownAdvances means that a rebuild could withdraw the advance of an earlier restore twice, or never.
var ErrUnknownAdvances = errors.New("the debts of an earlier restore's advances are unknown")

// listUnknownAdvances describes the replacements that may hide an advance or a repayment. Only a restore causes those, and they follow
// the start of its lost period. That of the present restore follows every replacement. fence is the result of NewFence.
func (p *Planner) listUnknownAdvances(fence *config.Cluster) (failures []string) {
	for shard := range p.Gathered.Shards {
		for _, start := range p.replacementStarts[shard] {
			region := &fence.Regions[start.Origin]
			periods := region.Restore.LostPeriods
			followsRestore := slices.ContainsFunc(periods[:max(0, len(periods)-1)], func(period config.LostPeriod) bool {
				return period.After < start.UnknownAdvanceBound
			})
			if followsRestore {
				failures = append(failures, fmt.Sprintf("shard %d of region %s has a summarized period without a digest until %s, which may include an advance or its repayment",
					shard, region.Name, convertTimestamp(start.UnknownAdvanceBound).Format(time.RFC3339Nano)))
			}
		}
	}
	return failures
}
