package sim

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

const (
	maxFiringCount = 6
	// phaseDuration keeps the load from ending, and disarming the triggers, before the events of a phase occur.
	phaseDuration = 500 * time.Millisecond
	// maxElectionTimeout exceeds the timeout to which a follower adapts after stalls.
	maxElectionTimeout = 1800 * time.Millisecond
)

// protocolEvent is a step of a node that opens a window too short for faults at random times to hit.
type protocolEvent struct {
	name string
	// getCount rises in each turn in which the event occurs.
	getCount func(*process) uint64
}

func newCounterEvent(name, counter string) protocolEvent {
	return protocolEvent{name, func(p *process) uint64 { return p.host.GetCounter(counter) }}
}

var syncPending = protocolEvent{"sync_pending", func(p *process) uint64 { return p.taskCounts[storage.LaneWAL] }}

// protocolPhase is a sequence of events, and a fault that makes a region go through it.
type protocolPhase struct {
	events []protocolEvent
	start  func(*injector, *region)
}

var electionPhase = protocolPhase{
	[]protocolEvent{newCounterEvent("campaign", "campaigns"), newCounterEvent("election_won", "terms_won")},
	(*injector).deposeLeader,
}

// protocolPhases repeats a phase by its weight.
var protocolPhases = []protocolPhase{
	electionPhase,
	electionPhase,
	electionPhase,
	electionPhase,
	{[]protocolEvent{syncPending, newCounterEvent("checkpoint", "checkpoints")}, func(*injector, *region) {}},
	{
		[]protocolEvent{newCounterEvent("snapshot_sent", "snapshots_sent"), newCounterEvent("snapshot_installed", "snapshots_installed")},
		(*injector).forceSnapshot,
	},
	{
		[]protocolEvent{newCounterEvent("replica_created", "replicas_created"), newCounterEvent("membership_change", "membership_changes")},
		(*injector).forceMembershipChange,
	},
	{
		[]protocolEvent{newCounterEvent("net_staged", "nets_staged"), newCounterEvent("net_applied", "nets_applied")},
		(*injector).forceNetChange,
	},
}

// trigger injects a fault at each node of a region where an event occurs, until remainingCount is 0.
type trigger struct {
	event          protocolEvent
	inject         func(*node)
	remainingCount int
	lastCounts     map[*process]uint64
}

// armTriggers starts a phase in a region, with a fault for each of its events. An early event mostly stalls the disk
// and the last one mostly cuts the power, which exposes whatever a node does before the state behind it is durable.
func (i *injector) armTriggers() {
	random := i.s.random
	home, phase := i.drawRegion(), drawElement(random, protocolPhases...)
	for index, event := range phase.events {
		inject, lossProbability := (*injector).stallLane, 0.05
		if index == len(phase.events)-1 {
			inject, lossProbability = drawElement(random, (*injector).cyclePower, (*injector).cycleRegionPower), 0.8
		}
		if random.drawChance(0.25) {
			inject = drawElement(random, (*injector).stallLane, (*injector).stallPeer, (*injector).cyclePower,
				(*injector).cycleRegionPower, (*injector).restartProcess, (*injector).blockOutgoingLinks)
		}
		i.armTrigger(home, event, lossProbability, inject)
	}
	phase.start(i, home)
}

// armTrigger also drops, with lossProbability per receiver in home, the messages of the turn in which event occurs.
func (i *injector) armTrigger(home *region, event protocolEvent, lossProbability float64, inject func(*injector, *node)) {
	s := i.s
	armed := &trigger{event: event, remainingCount: 1 + s.random.IntN(maxFiringCount), lastCounts: map[*process]uint64{}}
	armed.inject = func(target *node) {
		s.logger.Info("trigger", "event", event.name, "node", target.name)
		s.counters["sim_triggered_by_"+event.name]++
		receivers := slices.DeleteFunc(slices.Clone(home.nodes), func(*node) bool { return !s.random.drawChance(lossProbability) })
		i.raiseCounts(s.listOutgoingLinks(target, receivers), 0, getBlockedCount)
		// The turn must end before its process does.
		s.scheduleAfter(0, func() {
			if slices.Contains(home.triggers, armed) {
				inject(i, target)
			}
		})
	}
	for _, target := range home.nodes {
		if target.process != nil {
			armed.lastCounts[target.process] = event.getCount(target.process)
		}
	}
	home.triggers = append(home.triggers, armed)
	i.undoAfter(2*time.Second+i.drawDuration(), func() {
		home.triggers = slices.DeleteFunc(home.triggers, func(other *trigger) bool { return other == armed })
	})
}

// fireTriggers runs before each message of a turn leaves, and at the end of the turn.
func (p *process) fireTriggers() {
	for _, armed := range p.s.regions[p.id.Region()].triggers {
		if count := armed.event.getCount(p); armed.remainingCount > 0 && count > armed.lastCounts[p] {
			armed.lastCounts[p] = count
			armed.remainingCount--
			armed.inject(p.node)
		}
	}
}

func (s *simulation) listOutgoingLinks(from *node, receivers []*node) (links []*link) {
	for _, to := range receivers {
		links = append(links, &s.network.links[from.index][to.index])
	}
	return links
}

func (i *injector) deposeLeader(home *region) {
	leaders := slices.DeleteFunc(slices.Clone(home.servers), func(target *node) bool {
		return target.process == nil || !target.process.host.IsLeading()
	})
	if len(leaders) > 0 {
		inject := drawElement(i.s.random, (*injector).restartProcess, (*injector).restartGracefully, (*injector).blockHeartbeats)
		inject(i, drawElement(i.s.random, leaders...))
	}
	i.s.runFor(phaseDuration)
}

// forceSnapshot keeps entries from a server, and blocks until it has had time to catch up.
func (i *injector) forceSnapshot(home *region) {
	// The groups of a leader would spend most of the duration on an election, and compact too little of their logs.
	candidates := slices.DeleteFunc(slices.Clone(home.servers), func(server *node) bool {
		return server.process == nil || server.process.host.IsLeading()
	})
	if len(candidates) == 0 {
		candidates = home.servers
	}
	target, duration := drawElement(i.s.random, candidates...), i.drawLagDuration()
	for _, sender := range home.nodes {
		i.raiseCounts(i.s.listOutgoingLinks(sender, []*node{target}), duration, getBlockedCount)
	}
	i.s.runFor(duration + phaseDuration)
}

// forceMembershipChange empties a disk of home unless it has had a damaged one, and blocks until the node has had time to rejoin.
func (i *injector) forceMembershipChange(home *region) {
	if home.damagedNode != nil {
		return
	}
	i.restartQuickly(drawElement(i.s.random, home.servers...), func(target *node) {
		target.killProcess()
		target.replaceDisk(memfs.New())
	})
	i.s.runFor(2 * phaseDuration)
}

// forceNetChange isolates home, and blocks until it has had time to catch up.
func (i *injector) forceNetChange(home *region) {
	duration := i.drawLagDuration()
	for _, other := range i.s.regions {
		i.raiseCounts(i.s.listLinksBetween(home, other), duration, getBlockedCount)
	}
	i.s.runFor(duration + phaseDuration)
}

func (i *injector) drawLagDuration() time.Duration {
	return 800*time.Millisecond + i.s.random.drawUniform(500*time.Millisecond)
}

// restartQuickly starts target again before its peers' election timers are likely to expire.
func (i *injector) restartQuickly(target *node, stop func(*node)) {
	i.stopNode(target, drawLogUniform(i.s.random, time.Millisecond, 100*time.Millisecond), stop)
}

func (i *injector) cyclePower(target *node)     { i.restartQuickly(target, (*node).cutPower) }
func (i *injector) restartProcess(target *node) { i.restartQuickly(target, (*node).killProcess) }

func (i *injector) restartGracefully(target *node) {
	i.restartQuickly(target, func(*node) { target.stopGracefully(target.startProcess) })
}

func (i *injector) cycleRegionPower(target *node) {
	for _, server := range i.s.regions[target.id.Region()].servers {
		i.cyclePower(server)
	}
}

func (i *injector) stallPeer(target *node) {
	peers := slices.DeleteFunc(slices.Clone(i.s.regions[target.id.Region()].servers), func(other *node) bool { return other == target })
	i.stallLane(drawElement(i.s.random, peers...))
}

func (i *injector) blockOutgoingLinks(target *node) {
	i.raiseCounts(i.s.listOutgoingLinks(target, i.s.regions[target.id.Region()].nodes), i.drawDuration(), getBlockedCount)
}

// blockHeartbeats blocks the outgoing links of leader for long enough to cause an election.
func (i *injector) blockHeartbeats(leader *node) {
	links := i.s.listOutgoingLinks(leader, i.s.regions[leader.id.Region()].nodes)
	i.raiseCounts(links, max(maxElectionTimeout, i.drawDuration()), getBlockedCount)
}
