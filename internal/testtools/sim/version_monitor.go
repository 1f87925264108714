package sim

import (
	"math"
	"time"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

type regionShard struct{ region, shard int }

// recordAppliedVersions notes when a shard of the region first applies version.V5. It must follow each turn of p.
func (p *process) recordAppliedVersions() {
	s := p.s
	if s.version5Times == nil || len(s.version5Times) == len(s.regions)*s.cluster.ShardCount {
		return
	}
	for shard := range s.cluster.ShardCount {
		key := regionShard{p.id.Region(), shard}
		if _, found := s.version5Times[key]; !found && p.host.GetAppliedVersion(shard) >= version.V5 {
			s.version5Times[key] = s.now
		}
	}
}

// monitorVersions returns a checker.Options.GetVersion5Period with the exact instant for each shard.
func (s *simulation) monitorVersions(getAccountID func(checker.AccountIndex) string) func(int, checker.AccountIndex) (_, _ time.Duration) {
	s.version5Times = map[regionShard]time.Duration{}
	return func(region int, account checker.AccountIndex) (earliest, latest time.Duration) {
		if instant, found := s.version5Times[regionShard{region, ids.GetShard(getAccountID(account), s.cluster.ShardCount)}]; found {
			return instant, instant
		}
		return math.MaxInt64, math.MaxInt64
	}
}
