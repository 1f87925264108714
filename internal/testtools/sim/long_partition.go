package sim

import "time"

const (
	// Every node ticks throughout a long partition, which costs several times a whole ordinary run. So a run has at
	// most one, and only this share of the draws starts it, unless it is the only kind of fault.
	longPartitionShare = 0.25
	// nestedFaultShare of the pauses between arrivals begin with another fault.
	nestedFaultShare = 0.2
)

// partitionForMinutes splits the regions into two sides for longer than every timeout and lifetime in the core. The
// load continues at a low rate, and other faults occur meanwhile. The full load resumes at the heal.
func (i *injector) partitionForMinutes() {
	s := i.s
	if i.hadLongPartition || len(s.options.Faults) > 1 && !s.random.drawChance(longPartitionShare) {
		return
	}
	i.hadLongPartition = true
	s.counters["sim_long_partitions"]++
	duration := drawLogUniform(s.random, 2*time.Minute, 6*time.Minute)
	order, firstSideSize := s.random.Perm(len(s.regions)), 1+s.random.IntN(len(s.regions)/2)
	s.logger.Info("long partition", "first_side", order[:firstSideSize])
	for _, first := range order[:firstSideSize] {
		for _, second := range order[firstSideSize:] {
			i.raiseCounts(s.listLinksBetween(s.regions[first], s.regions[second]), duration, getBlockedCount)
		}
	}
	remainingLoad := i.loadEnd - s.now
	i.loadEnd += duration
	for healTime := s.now + duration; s.now < healTime; {
		s.client.suspendedUntil = min(s.now+drawLogUniform(s.random, 2*time.Second, 30*time.Second), healTime)
		if s.random.drawChance(nestedFaultShare) {
			i.injectDrawnFault()
		}
		s.runFor(max(s.client.suspendedUntil-s.now, 0))
	}
	// A nested suspension has extended the load too, by time that overlaps the partition.
	i.loadEnd = min(i.loadEnd, s.now+max(remainingLoad, restartServiceTime))
}
