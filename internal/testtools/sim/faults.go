package sim

import (
	"slices"
	"time"
)

// faultKind is one way to break the cluster. inject may block by running events.
type faultKind struct {
	name   string
	weight int
	inject func(*injector)
}

var faultKinds = []faultKind{
	{"loss", 4, func(i *injector) { i.degradeLinks(func(l *link) *int { return &l.lossy }) }},
	{"duplication", 4, func(i *injector) { i.degradeLinks(func(l *link) *int { return &l.duplicating }) }},
	{"reordering", 4, func(i *injector) { i.degradeLinks(func(l *link) *int { return &l.reordering }) }},
	{"replay", 4, func(i *injector) { i.s.network.replayMessages(200, time.Second) }},
	{"partition", 12, (*injector).partitionNetwork},
	{"slow_link", 4, (*injector).slowDownLinks},
	{"local_delay", 8, (*injector).delayLocalLinks},
	{"flapping", 4, (*injector).flapLinks},
	{"long_partition", 1, (*injector).partitionForMinutes},
	{"split_configuration", 3, (*injector).splitConfiguration},
	{"catch_up", 8, (*injector).interruptCatchUp},
	{"kill", 6, func(i *injector) { i.stopNodes(i.drawVictims(), (*node).killProcess) }},
	{"power_loss", 10, func(i *injector) { i.stopNodes(i.drawVictims(), (*node).cutPower) }},
	{"graceful_stop", 3, (*injector).stopNodeGracefully},
	{"pause", 6, (*injector).pauseNodes},
	{"suspend", 1, (*injector).suspendCluster},
	{"clock_step", 4, func(i *injector) { i.stepClocks(i.drawVictims()) }},
	{"clock_partition", 4, (*injector).isolateWithWrongClocks},
	{"slow_disk", 4, (*injector).slowDownDisk},
	{"full_disk", 3, (*injector).fillDisk},
	{"disk_error", 3, (*injector).failDisk},
	{"empty_disk", 5, (*injector).emptyDisk},
	{"corrupt_disk", 4, (*injector).corruptDisk},
	{"bit_flips", 5, (*injector).flipBits},
	{"lost_files", 3, (*injector).loseFiles},
	{"rollback", 2, (*injector).rollBackDisk},
	{"restore", 3, func(i *injector) { i.losesRegion = true }},
	{"slow_syncs", 4, (*injector).overlapSlowSyncs},
	{"triggered", 14, (*injector).armTriggers},
	{"link_delay", 4, (*injector).delayLinks},
	{"slow_cpu", 4, (*injector).slowDownCPU},
	{nodeLossFault, 10, (*injector).loseNode},
}

// ListFaults returns the names of all kinds of fault.
func ListFaults() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return append(names, archiveFault, splitFault, retirementFault, additionFault, zoneFault)
}

// injector draws faults and undoes them. Half of the seeds use only a random subset of the kinds, so that a rare
// combination is not always masked by the other faults.
type injector struct {
	s *simulation
	// kinds repeats each enabled kind by its weight.
	kinds   []*faultKind
	active  []*activeFault
	loadEnd time.Duration

	hadLongPartition, hadClockSuspension bool
	flips                                []flippedBit
	// losesRegion means that the run ends with a regionLoss.
	losesRegion bool
}

type activeFault struct{ undo func() }

func newInjector(s *simulation) *injector {
	for _, name := range s.options.Faults {
		if !slices.Contains(ListFaults(), name) {
			failRun("unknown fault %q, expected one of %v", name, ListFaults())
		}
	}
	s.shortenLatenessPeriod()
	i, share := &injector{s: s}, drawElement(s.random, 0.4, 1)
	for len(i.kinds) == 0 && slices.ContainsFunc(s.options.Faults, func(name string) bool {
		return name != archiveFault && name != splitFault && name != retirementFault && name != additionFault && name != zoneFault
	}) {
		for index := range faultKinds {
			if kind := &faultKinds[index]; slices.Contains(s.options.Faults, kind.name) && s.random.drawChance(share) {
				i.kinds = append(i.kinds, slices.Repeat([]*faultKind{kind}, kind.weight)...)
			}
		}
	}
	if s.hasZoneFaults() {
		i.kinds = append(i.kinds, slices.Repeat([]*faultKind{&zoneFaultKind}, zoneFaultKind.weight)...)
	}
	return i
}

// injectFaults blocks until the end of the load, and returns the time of the first fault, or else of that end.
func (i *injector) injectFaults() (firstFaultAt time.Duration) {
	s := i.s
	i.loadEnd = s.now + s.scenario.duration
	if len(i.kinds) == 0 {
		s.runFor(s.scenario.duration)
		return s.now
	}
	i.disturbGateways()
	meanGap := drawLogUniform(s.random, 100*time.Millisecond, time.Second)
	s.runFor(s.random.drawUniform(time.Second))
	for firstFaultAt = s.now; s.now < i.loadEnd; s.runFor(s.random.drawUniform(2 * meanGap)) {
		i.injectDrawnFault()
	}
	return firstFaultAt
}

func (i *injector) injectDrawnFault() {
	kind := drawElement(i.s.random, i.kinds...)
	i.s.logger.Info("fault", "kind", kind.name)
	i.s.counters["sim_fault_"+kind.name]++
	kind.inject(i)
}

func (i *injector) drawDuration() time.Duration {
	return drawLogUniform(i.s.random, 30*time.Millisecond, 4*time.Second)
}

// undoAfter calls undo after duration, or in healAll if that comes first.
func (i *injector) undoAfter(duration time.Duration, undo func()) {
	fault := &activeFault{undo}
	i.active = append(i.active, fault)
	i.s.scheduleAfter(duration, func() {
		if index := slices.Index(i.active, fault); index >= 0 {
			i.active = slices.Delete(i.active, index, index+1)
			undo()
		}
	})
}

// healAll undoes every active fault. Clock steps and corruption remain.
func (i *injector) healAll() {
	s := i.s
	s.logger.Info("heal")
	for _, fault := range i.active {
		fault.undo()
	}
	i.active = nil
	for _, target := range s.nodes {
		s.runUntil(time.Hour, func() bool { return s.now >= target.pausedUntil })
	}
}

func (i *injector) drawRegion() *region { return drawElement(i.s.random, i.s.regions...) }

// drawNode prefers a node that leads a group, and returns no gateway.
func (i *injector) drawNode() *node {
	nodes := removeGateways(i.s.nodes)
	target := drawElement(i.s.random, nodes...)
	if target.process == nil || !target.process.host.IsLeading() {
		return drawElement(i.s.random, nodes...)
	}
	return target
}

func (i *injector) drawSubset(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(*node) bool { return i.s.random.drawChance(0.5) })
}

// drawVictims returns one node, some nodes of a region, a whole region, or the whole cluster.
func (i *injector) drawVictims() []*node {
	switch draw := i.s.random.IntN(100); {
	case draw < 70:
		return []*node{i.drawNode()}
	case draw < 85:
		return i.drawSubset(i.drawRegion().nodes)
	case draw < 97:
		return i.drawRegion().nodes
	default:
		return i.s.nodes
	}
}

func listNames(nodes []*node) (names []string) {
	for _, target := range nodes {
		names = append(names, target.name)
	}
	return names
}

// drawLinks returns the links between two sets of nodes, in one direction or in both.
func (i *injector) drawLinks() (links []*link) {
	s := i.s
	var first, second []*node
	switch draw := s.random.IntN(100); {
	case draw < 25:
		first = i.drawRegion().nodes
	case draw < 35:
		first = slices.Concat(i.drawRegion().nodes, i.drawRegion().nodes)
	case draw < 55:
		first, second = i.drawRegion().nodes, i.drawRegion().nodes
	case draw < 75:
		first = []*node{i.drawNode()}
	case draw < 90:
		first = []*node{i.drawNode()}
		second = i.drawSubset(s.regions[first[0].id.Region()].nodes)
	default:
		first = i.drawSubset(s.nodes)
	}
	if len(second) == 0 {
		second = slices.DeleteFunc(slices.Clone(s.nodes), func(other *node) bool { return slices.Contains(first, other) })
	}
	if s.random.drawChance(0.5) {
		first, second = second, first
	}
	isOneWay := s.random.drawChance(0.3)
	s.logger.Info("links", "from", listNames(first), "to", listNames(second), "one_way", isOneWay)
	for _, from := range first {
		for _, to := range second {
			if links = append(links, &s.network.links[from.index][to.index]); !isOneWay {
				links = append(links, &s.network.links[to.index][from.index])
			}
		}
	}
	return links
}

// raiseCounts increments one of the linkFaults on each link, for a duration.
func (i *injector) raiseCounts(links []*link, duration time.Duration, getCount func(*link) *int) {
	i.s.logger.Info("link fault", "duration", duration)
	for _, path := range links {
		*getCount(path)++
	}
	i.undoAfter(duration, func() {
		for _, path := range links {
			*getCount(path)--
		}
	})
}

func (i *injector) degradeLinks(getCount func(*link) *int) {
	links, probability := i.drawLinks(), drawElement(i.s.random, 0.02, 0.1, 0.3, 0.6)
	for _, path := range links {
		path.probability = probability
	}
	i.raiseCounts(links, 2*i.drawDuration(), getCount)
}

func getBlockedCount(path *link) *int { return &path.blocked }

func (i *injector) partitionNetwork() {
	i.raiseCounts(i.drawLinks(), 2*i.drawDuration(), getBlockedCount)
}

func (i *injector) flapLinks() {
	links, period := i.drawLinks(), drawLogUniform(i.s.random, 20*time.Millisecond, 600*time.Millisecond)
	isActive := true
	i.undoAfter(period+2*i.drawDuration(), func() { isActive = false })
	var flap func()
	flap = func() {
		if isActive {
			i.raiseCounts(links, i.s.random.drawUniform(period), getBlockedCount)
			i.s.scheduleAfter(period, flap)
		}
	}
	flap()
}

// stopNodes stops nodes with stop, and starts each again after a duration of its own.
func (i *injector) stopNodes(nodes []*node, stop func(*node)) {
	for _, target := range nodes {
		i.stopNode(target, i.drawDuration(), stop)
	}
}

func (i *injector) stopNode(target *node, duration time.Duration, stop func(*node)) {
	i.s.logger.Info("stop", "node", target.name, "duration", duration)
	target.stopCount++
	stop(target)
	i.undoAfter(duration, func() {
		target.stopCount--
		target.startProcess()
	})
}

func (i *injector) stopNodeGracefully() {
	i.stopNodes([]*node{i.drawNode()}, func(target *node) { target.stopGracefully(target.startProcess) })
}

func (i *injector) pauseNodes() {
	for _, target := range i.drawVictims() {
		duration := i.drawDuration() / 2
		i.s.logger.Info("pause", "node", target.name, "duration", duration)
		target.pausedUntil = max(target.pausedUntil, i.s.now+duration)
		i.undoAfter(duration, func() {})
	}
}

// suspendCluster pauses every node and the clients for minutes, which costs no events, and then replays old messages.
func (i *injector) suspendCluster() {
	s, duration := i.s, drawLogUniform(i.s.random, time.Minute, 20*time.Minute)
	for _, target := range s.nodes {
		target.pausedUntil = s.now + duration
	}
	s.client.suspendedUntil = s.now + duration
	i.loadEnd += duration
	s.runFor(duration)
	s.network.replayMessages(200, time.Second)
}
