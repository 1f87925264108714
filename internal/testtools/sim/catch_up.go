package sim

import (
	"slices"
	"time"
)

// catchUpPhase names a phase of a catch-up, and a counter that rises during it.
type catchUpPhase struct{ name, counter string }

var catchUpPhases = []catchUpPhase{
	{"net_transfer", "net_bytes_received"}, {"net_staged", "nets_staged"}, {"net_fold", "nets_applied"},
	{"backfill", "backfill_bytes_proposed"},
}

const (
	catchUpPollInterval = 10 * time.Millisecond
	catchUpPollTimeout  = 1500 * time.Millisecond
)

// interruptCatchUp isolates a region for long enough to need net changes, reconnects it to some or all of the others,
// and injects a crash or a partition as soon as a chosen phase of the catch-up makes progress.
func (i *injector) interruptCatchUp() {
	s, duration := i.s, 800*time.Millisecond+i.s.random.drawUniform(time.Second)
	isolated := i.drawRegion()
	for _, other := range s.regions {
		extension := drawElement(s.random, 0, 0, 0, i.drawDuration())
		i.raiseCounts(s.listLinksBetween(isolated, other), duration+extension, getBlockedCount)
	}
	s.runFor(duration)

	phase := drawElement(s.random, catchUpPhases...)
	target := s.waitForCounterIncrease(phase.counter)
	if target == nil {
		return
	}
	if s.random.drawChance(0.5) {
		s.counters["sim_crashes_during_"+phase.name]++
		victims := drawElement(s.random, []*node{target}, s.regions[target.id.Region()].nodes, []*node{i.drawNode()})
		i.stopNodes(victims, drawElement(s.random, (*node).killProcess, (*node).cutPower))
		return
	}
	s.counters["sim_partitions_during_"+phase.name]++
	next, nextDuration := i.drawRegion(), time.Second+i.drawDuration()
	for _, other := range s.regions {
		i.raiseCounts(s.listLinksBetween(next, other), nextDuration, getBlockedCount)
	}
	// The other regions must now relay what they have of the isolated one.
	s.runFor(s.random.drawUniform(nextDuration))
}

// listLinksBetween returns the links in both directions between two regions, and none if they are the same.
func (s *simulation) listLinksBetween(first, second *region) (links []*link) {
	for _, from := range first.nodes {
		for _, to := range second.nodes {
			if first != second {
				links = append(links, &s.network.links[from.index][to.index], &s.network.links[to.index][from.index])
			}
		}
	}
	return links
}

// waitForCounterIncrease returns the first node whose counter rises, or nil after catchUpPollTimeout.
func (s *simulation) waitForCounterIncrease(counter string) *node {
	getCount := func(target *node) uint64 {
		if target.process == nil || target.process.host == nil {
			return 0
		}
		return target.process.host.GetCounters()[counter]
	}
	counts := make([]uint64, len(s.nodes))
	for _, target := range s.nodes {
		counts[target.index] = getCount(target)
	}
	for deadline := s.now + catchUpPollTimeout; s.now < deadline; s.runFor(catchUpPollInterval) {
		if index := slices.IndexFunc(s.nodes, func(target *node) bool { return getCount(target) > counts[target.index] }); index >= 0 {
			return s.nodes[index]
		}
	}
	return nil
}
