package sim

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
)

// watchHeal runs at the heal. requireTimelyConvergence waits for the end of an addition or a retirement, but neither may delay the other
// regions: within convergenceLimit, each must apply all postings that any region has made by now.
func (s *simulation) watchHeal() {
	if s.options.Workload != nil || s.operator.addition == nil && s.operator.retirement == nil {
		return
	}
	s.watchPostings(s.now+convergenceLimit, false, func(laggingShard string) {
		if laggingShard != "" {
			failRun("%v after the heal, %s lacks postings from before it", convergenceLimit, laggingShard)
		}
		s.counters["sim_watched_heals"]++
	})
}

// watchPostings calls done with "" once every shard has applied all postings that any region has made by now, or else at deadline with a
// shard that has not. With needsHistory, a net change does not suffice. It sends no request.
func (s *simulation) watchPostings(deadline time.Duration, needsHistory bool, done func(laggingShard string)) {
	var required cut.Vector
	regionCount := s.countServingRegions()
	for origin, home := range s.regions[:regionCount] {
		for _, state := range home.listLedgers() {
			required[origin] = max(required[origin], state.History.GetLatest(origin))
		}
	}
	isCurrent := func(state *ledger.Ledger) bool {
		_, lacksHistory := state.History.FindIncompleteOrigin()
		return state.History.GetCut().Vector.Covers(&required) && (!needsHistory || !lacksHistory)
	}
	var poll func()
	poll = func() {
		if laggingShard := s.findLaggingShard(regionCount, isCurrent); laggingShard == "" || s.now >= deadline {
			done(laggingShard)
		} else {
			s.scheduleAfter(min(statusPollInterval, deadline-s.now), poll)
		}
	}
	poll()
}

// findLaggingShard returns "" if each shard of the first regionCount regions, except a retiring one, has a replica that satisfies isCurrent.
func (s *simulation) findLaggingShard(regionCount int, isCurrent func(*ledger.Ledger) bool) string {
	for region, home := range s.regions[:regionCount] {
		if o := s.operator.retirement; o != nil && o.region == region {
			continue
		}
		ledgers := home.listLedgers()
		for shard := range s.cluster.ShardCount {
			if !slices.ContainsFunc(ledgers, func(state *ledger.Ledger) bool { return state.GetShard() == shard && isCurrent(state) }) {
				return fmt.Sprintf("shard %d of region %d", shard, region)
			}
		}
	}
	return ""
}

// listLedgers returns those of the running nodes.
func (r *region) listLedgers() (ledgers []*ledger.Ledger) {
	for _, target := range r.servers {
		if target.process != nil {
			ledgers = append(ledgers, target.process.host.ListLedgers()...)
		}
	}
	return ledgers
}

// findLastTransaction returns the latest date of a transaction after startTime and up to endTime, or 0.
func (s *simulation) findLastTransaction(startTime, endTime time.Duration) (lastDate time.Duration) {
	for _, feed := range s.client.feedReaders {
		feed.readToEnd()
		for _, change := range feed.changes {
			if date := change.GetTime().AsTime().Sub(epoch); change.Transaction != nil && date > startTime && date <= endTime {
				lastDate = max(lastDate, date)
			}
		}
	}
	return lastDate
}
