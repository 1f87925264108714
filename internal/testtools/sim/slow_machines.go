package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A machine with a busy host loses minLostShare to maxLostShare of its core, in stalls of up to maxStall, for minSlowDuration to
// maxSlowDuration at a time (journal/slow-machines.md).
const (
	minLostShare, maxLostShare       = 0.2, 0.7
	maxStall                         = 70 * time.Millisecond
	minSlowDuration, maxSlowDuration = time.Minute, 5 * time.Minute
	// leaderPollInterval is how often a client has results from a node, which tell it of a new leader.
	leaderPollInterval = 5 * time.Millisecond
)

func drawLostShare(random source) float64 {
	return minLostShare + random.Float64()*(maxLostShare-minLostShare)
}

// stallMachine stops the node's core, and so its event loop and its packets, for duration.
func (n *node) stallMachine(duration time.Duration) {
	n.pausedUntil = max(n.pausedUntil, n.s.now+duration)
	if core := n.processor; core != nil {
		if core.busyUntil = max(core.busyUntil, n.s.now) + duration; n.isGateway() {
			core.stolenTime += duration
		}
	}
}

// repeatStalls takes lostShare of the node's time for as long as isActive returns true.
func (n *node) repeatStalls(random source, lostShare float64, isActive func() bool) {
	if !isActive() {
		return
	}
	stall := random.drawUniform(maxStall)
	n.stallMachine(stall)
	runTime := random.drawUniform(time.Duration(float64(maxStall) * (1 - lostShare) / lostShare))
	n.s.scheduleAfter(stall+runTime, func() { n.repeatStalls(random, lostShare, isActive) })
}

// startSlowMachines makes each machine slow for Options.SlowShare of the time. Each has its own generator, so that two versions
// of the core meet the same machines.
func (s *simulation) startSlowMachines() {
	for _, machine := range s.nodes {
		random := source{rand.New(rand.NewPCG(s.options.Seed, uint64(1+machine.index)))}
		machine.startHostPhase(random, random.drawChance(s.options.SlowShare), random.Float64())
	}
}

// startHostPhase alternates between slow and healthy phases until the load ends. remainingShare is the part of this phase that lies ahead.
func (n *node) startHostPhase(random source, isSlow bool, remainingShare float64) {
	s := n.s
	duration := time.Duration(remainingShare * float64(minSlowDuration+random.drawUniform(maxSlowDuration-minSlowDuration)))
	if isSlow {
		lostShare, endTime := drawLostShare(random), s.now+duration
		s.logger.Info("slow machine", "node", n.name, "lost_share", lostShare, "duration", duration)
		s.counters["sim_slow_phases"]++
		n.repeatStalls(random, lostShare, func() bool { return s.client.isLoading && s.now < endTime })
	} else {
		duration = time.Duration(float64(duration) * (1 - s.options.SlowShare) / s.options.SlowShare)
	}
	s.client.scheduleLoad(duration, func() { n.startHostPhase(random, !isSlow, 1) })
}

// followLeaders makes Options.RouteToLeaders follow the elections until the load ends. Like the SDK, the clients learn of a new
// leader from the previous one, and then ask that node for its status.
func (s *simulation) followLeaders() {
	for _, home := range s.regions {
		for shard, replicas := range home.placement[:s.cluster.ShardCount] {
			routed := home.nodes[replicas[0].Index()]
			if routed.process == nil { // Its connection has closed, so the clients try the next replica.
				replicas[copy(replicas, replicas[1:])] = routed.id
				continue
			} else if routed.pausedUntil > s.now {
				continue
			}
			if leader := routed.process.host.Leaders[shard]; leader.Term != 0 && leader.Node != routed.id && home.nodes[leader.Node.Index()].process != nil {
				s.scheduleAfter(2*s.drawHopDelay(), func() {
					s.scheduleAfter(max(0, routed.pausedUntil-s.now)+s.drawHopDelay(), func() {
						if index := slices.Index(replicas, leader.Node); index >= 0 {
							replicas[index] = replicas[0]
						}
						replicas[0] = leader.Node
					})
				})
			}
		}
	}
	s.client.scheduleLoad(leaderPollInterval, s.followLeaders)
}
