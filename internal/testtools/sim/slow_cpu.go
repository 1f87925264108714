package sim

import "time"

// applyByteCost is the time in which a machine of normal speed applies one byte of an entry.
const applyByteCost = 40 * time.Nanosecond

// setApplyCost makes the process report byteCost for each byte that it applies. With isCharged it is paused that long too.
func (p *process) setApplyCost(byteCost time.Duration, isCharged bool) {
	p.host.ApplyTimer.Simulate = func(byteCount int) time.Duration {
		duration := time.Duration(byteCount) * byteCost
		if isCharged {
			p.nextCost += duration
		}
		return duration
	}
}

// slowDownCPU slows one process. The drawn traffic is light, so it takes a large factor to make a leader move.
func (i *injector) slowDownCPU() {
	target, duration, slowdown := i.drawNode(), 500*time.Millisecond+i.drawDuration(), drawLogUniform[time.Duration](i.s.random, 30, 300)
	slowed := target.process
	if slowed == nil {
		return
	}
	i.s.logger.Info("slow CPU", "node", target.name, "duration", duration, "slowdown", int(slowdown))
	for _, peer := range i.s.regions[target.id.Region()].nodes {
		if p := peer.process; p != nil && p.host.ApplyTimer.Simulate == nil {
			p.setApplyCost(applyByteCost, false)
		}
	}
	slowed.setApplyCost(slowdown*applyByteCost, true)
	i.undoAfter(duration, func() { slowed.setApplyCost(applyByteCost, false) })
}

// shortenSpeedPeriod lets a leader move within one fault of a drawn scenario. It must precede startCluster.
func (s *simulation) shortenSpeedPeriod() {
	if s.options.Workload == nil {
		s.scenario.tuning.SpeedPeriod = 100 * time.Millisecond
	}
}
