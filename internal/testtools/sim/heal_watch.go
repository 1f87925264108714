package sim

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
)

// watchHeal runs at the heal. requireTimelyConvergence waits for the end of an addition or a retirement, but neither may delay the other
// regions: within convergenceLimit, each must apply all postings that any region has made by now.
func (s *simulation) watchHeal() {
	if s.options.Workload != nil || s.operator.addition == nil && s.operator.retirement == nil {
		return
	}
	var required cut.Vector
	regionCount, deadline := s.countServingRegions(), s.now+convergenceLimit
	for origin, home := range s.regions[:regionCount] {
		for _, target := range home.servers {
			if target.process != nil {
				for _, state := range target.process.host.ListLedgers() {
					required[origin] = max(required[origin], state.History.GetLatest(origin))
				}
			}
		}
	}
	var poll func()
	poll = func() {
		switch lagging := s.findLaggingShard(regionCount, &required); {
		case lagging == "":
			s.counters["sim_watched_heals"]++
		case s.now >= deadline:
			failRun("%v after the heal, %s lacks postings from before it", convergenceLimit, lagging)
		default:
			s.scheduleAfter(statusPollInterval, poll)
		}
	}
	poll()
}

// findLaggingShard returns "" if each shard of the first regionCount regions, except a retiring one, has a replica whose cut covers required.
func (s *simulation) findLaggingShard(regionCount int, required *cut.Vector) string {
	for region, home := range s.regions[:regionCount] {
		if o := s.operator.retirement; o != nil && o.region == region {
			continue
		}
		isCurrent := make([]bool, s.cluster.ShardCount)
		for _, target := range home.servers {
			if target.process != nil {
				for _, state := range target.process.host.ListLedgers() {
					isCurrent[state.GetShard()] = isCurrent[state.GetShard()] || state.History.GetCut().Vector.Covers(required)
				}
			}
		}
		if shard := slices.Index(isCurrent, false); shard >= 0 {
			return fmt.Sprintf("shard %d of region %d", shard, region)
		}
	}
	return ""
}
