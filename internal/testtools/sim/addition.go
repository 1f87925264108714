package sim

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	additionFault = "add_region"
	// additionSeedRemainder selects, modulo grownSeedInterval, the seeds that add a region.
	additionSeedRemainder = 5
	// minAdditionLoad leaves the faults time to meet each step of an addition.
	minAdditionLoad = 6 * time.Second
	// additionTimeout bounds an addition without faults.
	additionTimeout = 60 * time.Second
	// addedRegionLoad is the least time for which the load runs after the opening.
	addedRegionLoad = time.Second
)

// additionOperator adds the scenario's last region with the planner of `escrowdb cluster add-region`. Unlike that command, it may skip
// the wait for the nodes to reopen in turn, and it sends each change to one node only.
type additionOperator struct {
	s        *simulation
	region   int
	settings config.Region
	// abortTime, unless it is 0, is when it aborts an addition that is not committed, which it then starts again.
	abortTime time.Duration
	// joinTime, unless it is 0, is when the region joins, even if some nodes have no room for it.
	joinTime time.Duration
	// stopState, unless it is config.RegionOpen, is a state that it does not leave.
	stopState config.RegionState
	// withholdsBackfill keeps the history before the seed from the region, as a long one would. A second region then stays uncommitted.
	withholdsBackfill bool
	// isBackfillExempt, if set, selects the streams to which withholdsBackfill does not apply.
	isBackfillExempt func(shard, origin int) bool
	isRunning        bool
	// openTime is 0 until the region is open. onOpen, if set, is called then.
	openTime       time.Duration
	onOpen         func()
	unmetCondition string
}

// isAdding reports whether the run adds a region.
func (s *simulation) isAdding() bool {
	options := &s.options
	isDrawn := options.Workload == nil && options.Seed%upgradeSeedInterval != 0 && options.Seed%grownSeedInterval == additionSeedRemainder &&
		!options.ChangeMembership && !options.SplitsShards && !options.RetiresRegion && slices.Contains(options.Faults, additionFault)
	return options.AddsRegion || isDrawn
}

// newAdditionOperator returns nil unless the run adds a region. It sets s.cluster to the scenario's configuration without that.
func newAdditionOperator(s *simulation) *additionOperator {
	if !s.isAdding() {
		return nil
	}
	if s.options.Duration == 0 {
		s.scenario.duration = max(s.scenario.duration, minAdditionLoad)
	}
	region := len(s.scenario.cluster.Regions) - 1
	s.cluster = s.scenario.cluster.Clone()
	s.cluster.Regions = s.cluster.Regions[:region]
	return &additionOperator{s: s, region: region, settings: s.scenario.cluster.Regions[region]}
}

// countServingRegions returns the number of regions that have been opened. They are the first ones.
func (s *simulation) countServingRegions() int {
	if o := s.operator.addition; o != nil && o.openTime == 0 {
		return o.region
	}
	return len(s.regions)
}

func (s *simulation) listServingRegionNames() []string {
	return s.scenario.topology.Regions[:s.countServingRegions()]
}

// isUnopened reports whether region is one that the run has yet to open. o may be nil.
func (o *additionOperator) isUnopened(region int) bool {
	return o != nil && o.openTime == 0 && region == o.region
}

// isSecondRegion reports whether the cluster starts with one region. o may be nil.
func (o *additionOperator) isSecondRegion() bool { return o != nil && o.region == 1 }

// withholdsBackfillOf reports whether the network drops sent if that has backfill. o may be nil.
func (o *additionOperator) withholdsBackfillOf(sent message) bool {
	return o != nil && o.withholdsBackfill && sent.to.id.Region() == o.region && sent.from.id.Region() != o.region &&
		(o.isBackfillExempt == nil || !o.hasExemptBackfillOnly(sent))
}

func (o *additionOperator) hasExemptBackfillOnly(sent message) bool {
	envelope := new(wire.Envelope)
	return envelope.UnmarshalVTUnsafe(sent.payload) == nil && !slices.ContainsFunc(envelope.RegionMessages, func(part *wire.RegionMessage) bool {
		return slices.ContainsFunc(part.Batches, func(batch *wire.StreamBatch) bool {
			return batch.IsBackfill && !o.isBackfillExempt(int(part.Shard), int(batch.Origin))
		})
	})
}

// lacksRegion reports whether the API of a node with cluster would reject the IDs of the opened region. o may be nil.
func (o *additionOperator) lacksRegion(cluster *config.Cluster) bool {
	return o != nil && o.openTime != 0 && len(cluster.ListCommittedRegions()) <= o.region
}

// scheduleAddition runs the load for a while, and then starts the addition, so that faults find the region in the configuration. o may be nil.
func (o *additionOperator) scheduleAddition() {
	if o == nil {
		return
	}
	s, delay := o.s, o.s.options.WarmUp
	s.runUntil(additionTimeout, func() bool { return !s.operator.isUpgrading })
	if s.options.Workload == nil {
		if delay = s.random.drawUniform(time.Second); s.random.drawChance(0.2) {
			o.abortTime = s.now + delay + s.random.drawUniform(s.scenario.duration/2)
		}
		if o.withholdsBackfill = s.random.drawChance(0.5) && !o.isSecondRegion(); s.random.drawChance(0.5) {
			o.joinTime = s.now + delay + s.random.drawUniform(2*time.Second)
		}
	}
	s.runFor(delay)
	s.counters["sim_fault_"+additionFault]++
	o.startAddition()
}

// startAddition gives the region new disks, and starts its nodes.
func (o *additionOperator) startAddition() {
	s, next := o.s, o.s.cluster.NewSuccessor()
	if _, err := next.AppendRegion(o.settings, ""); err != nil {
		failRun("add a region: %w", err)
	}
	next = next.Clone()
	s.logger.Info("addition", "version", next.Version)
	s.operator.observeCluster(next)
	home := s.regions[o.region]
	home.placement, home.damagedNode = next.PlaceGroups(o.region), nil
	if home.store != nil {
		clear(home.store.objects)
	}
	for _, target := range home.nodes {
		target.killProcess()
		target.disk, target.cluster, target.isAbsent, target.isCorrupt, target.isRolledBack = memfs.New(), next, false, false, false
		target.reopenedCluster = nil
		if err := replica.Format(target.disk, next, target.id); err != nil {
			failRun("format %s: %w", target.name, err)
		}
		s.scheduleAfter(s.random.drawUniform(500*time.Millisecond), target.startProcess)
	}
	for key := range s.termWinners {
		if key.region == o.region {
			delete(s.termWinners, key)
		}
	}
	if !o.isRunning {
		o.isRunning = true
		o.runStep()
	}
}

func (o *additionOperator) getState() config.RegionState {
	return o.s.cluster.Regions[o.region].Lifecycle.State
}

func (o *additionOperator) runStep() {
	s, state := o.s, o.getState()
	if state == config.RegionOpen {
		o.finishAddition()
		return
	}
	s.scheduleAfter(operatorInterval, o.runStep)
	next := s.cluster.NewSuccessor()
	switch {
	case state == o.stopState:
		next = nil
	case state == config.RegionAborted:
		if next = nil; s.random.drawChance(0.2) {
			o.startAddition()
		}
	case o.abortTime != 0 && s.now >= o.abortTime && next.AbortAddition():
		s.counters["sim_addition_aborts"]++
	case state == config.RegionPreparing && o.joinTime != 0 && s.now >= o.joinTime:
		next.SetRegionState(o.region, config.RegionJoining)
	default:
		next, o.unmetCondition = admin.PlanAdditionStep(s.cluster, s.collectStatuses)
	}
	o.sendChange(next)
}

// sendChange gives next to one node of a member, unless that is down, or another change precedes it. With nil, it repeats the last change.
func (o *additionOperator) sendChange(next *config.Cluster) {
	s, previous := o.s, o.s.cluster.Regions[o.region].Lifecycle
	p := s.drawServer(drawElement(s.random, s.listMemberRegions()...)).process
	if p == nil {
		return
	}
	p.enqueueInput(func() {
		running := p.host.Cluster
		switch {
		case s.cluster.Regions[o.region].Lifecycle != previous:
		case next != nil:
			s.logger.Info("addition", "lifecycle", next.Regions[o.region].Lifecycle)
			if s.operator.applySettings(p, running.MergeSettings(next)); o.getState() == config.RegionAborted {
				o.abortTime = 0
			}
		case p.host.Lifecycles[o.region] != previous:
			s.operator.applySettings(p, running.MergeSettings(s.cluster))
		}
	})
}

func (o *additionOperator) finishAddition() {
	s := o.s
	s.counters["sim_additions"]++
	o.isRunning, o.openTime = false, s.now
	for index, home := range s.regions {
		home.adoptConfiguration(s.cluster, index)
	}
	if o.onOpen != nil {
		o.onOpen()
	}
}

// waitForState runs until the addition has reached state, at which it then stays.
func (o *additionOperator) waitForState(state config.RegionState) {
	s := o.s
	o.stopState = state
	isReached := func() bool { return o.getState() == state && (state != config.RegionOpen || o.openTime != 0) }
	if s.runUntil(additionTimeout, isReached); !isReached() {
		failRun("after %v without a fault, region %d is %s: %s", additionTimeout, o.region, o.getState(), o.unmetCondition)
	}
}

// waitUntilFinished follows the heal, and lets the load reach the opened region. o may be nil.
func (o *additionOperator) waitUntilFinished() {
	if o == nil {
		return
	}
	if o.openTime != 0 {
		o.s.counters["sim_additions_under_faults"]++
	}
	s := o.s
	o.abortTime = 0
	// With smallCutSize, the load can exceed what any region applies.
	if s.runUntil(minAdditionLoad, func() bool { return o.openTime != 0 }); o.openTime == 0 && s.options.Workload == nil {
		s.client.isLoading = false
	}
	o.waitForState(config.RegionOpen)
	s.runFor(max(0, o.openTime+addedRegionLoad-s.now))
	// The limit on the convergence does not apply to the history before the seed.
	o.withholdsBackfill = false
	if s.runUntil(additionTimeout, o.hasSeededHistory); !o.hasSeededHistory() {
		failRun("region %d lacks the history before its seed %v after the opening", o.region, s.now-o.openTime)
	}
}

func (o *additionOperator) hasSeededHistory() bool {
	for _, state := range o.s.regions[o.region].listLedgers() {
		for origin := range o.region {
			if state.History.LacksSeededHistory(origin) {
				return false
			}
		}
	}
	return true
}

// isDiscarded reports whether target belongs to an aborted addition, whose nodes exit. o may be nil.
func (o *additionOperator) isDiscarded(target *node) bool {
	return o != nil && target.id.Region() == o.region && o.getState() == config.RegionAborted
}
