package sim

import "time"

// processShare is the part of a one-core machine's work that its node's process does. The kernel and the tunnel do the rest.
const processShare = 0.6

// tickMeter derives what the production driver measures at each tick.
type tickMeter struct {
	// tickTime is that of the last tick, since the start of the process.
	tickTime time.Duration
	cpuTime  time.Duration
	// executedTime is the part of processor.totalTime that has run.
	executedTime time.Duration
}

func (m *tickMeter) getCPUTime() time.Duration { return m.cpuTime }

// measureTick returns the time since the current tick was due.
func (p *process) measureTick() time.Duration {
	meter, elapsed := &p.meter, p.Elapsed()-p.meter.tickTime
	delay := max(0, elapsed-p.s.scenario.tickInterval-p.s.scenario.batchDelay)
	if meter.tickTime += elapsed; p.processor != nil {
		executed := min(p.processor.totalTime-meter.executedTime, elapsed-delay)
		meter.executedTime += executed
		meter.cpuTime += time.Duration(processShare * float64(executed))
	}
	return delay
}

// slowDownCPU gives one machine a busy host, or two replicas of one group, which may then move to a spare.
func (i *injector) slowDownCPU() {
	s, targets, duration, isActive := i.s, []*node{i.drawNode()}, 500*time.Millisecond+i.drawDuration(), true
	if region := targets[0].id.Region(); s.random.drawChance(0.5) {
		members, nodes := drawElement(s.random, s.cluster.PlaceGroups(region)...), s.regions[region].nodes
		first := s.random.IntN(len(members))
		targets, duration = []*node{nodes[members[first].Index()], nodes[members[(first+1)%len(members)].Index()]}, duration+time.Second
	}
	for _, target := range targets {
		lostShare := drawLostShare(s.random)
		s.logger.Info("slow CPU", "node", target.name, "duration", duration, "lost_share", lostShare)
		target.repeatStalls(s.random, lostShare, func() bool { return isActive })
	}
	i.undoAfter(duration, func() { isActive = false })
}

// shortenLatenessPeriod lets a leader move within one fault of a drawn scenario. It must precede startCluster.
func (s *simulation) shortenLatenessPeriod() {
	if s.options.Workload == nil {
		s.scenario.tuning.LatenessPeriod = 100 * time.Millisecond
	}
}
