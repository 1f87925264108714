package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	retirementFault = "retire_region"
	// retirementSeedRemainder selects, modulo grownSeedInterval, the seeds that retire a region.
	retirementSeedRemainder = 3
	// minRetirementLoad leaves the faults time to meet each step of a retirement, and the successor time to decide its IDs.
	minRetirementLoad = 9 * time.Second
	// retirementTimeout bounds a retirement without faults.
	retirementTimeout = 30 * time.Second
)

// retirementOperator retires a region with the planner of `escrowdb cluster retire-region`, and voids that region's holds as its clients
// would. Unlike the command, it may commit before the region is drained or during a partition, and it sends each change to one node only.
type retirementOperator struct {
	s                 *simulation
	region, successor int
	planner           admin.RetirementPlanner
	isRunning         bool
	// abortTime, unless it is 0, is when it aborts the retirement, which it then starts again.
	abortTime time.Duration
	// commitTime, unless it is 0, is when it commits whatever the planner says.
	commitTime time.Duration
	// stopState, unless it is config.RegionOpen, is a state that it does not leave.
	stopState config.RegionState
	// voids has the void of each hold of the region, or nil while the hold's outcome is unknown.
	voids map[*payment]*payment
	// isSending has the writes with an attempt of this operator in flight.
	isSending      map[*payment]bool
	unmetCondition string
}

// isRetiring reports whether the run retires a region.
func (s *simulation) isRetiring() bool {
	options := &s.options
	isDrawn := options.Workload == nil && options.Seed%upgradeSeedInterval != 0 && options.Seed%grownSeedInterval == retirementSeedRemainder &&
		!options.ChangeMembership && !options.SplitsShards && !options.AddsRegion && slices.Contains(options.Faults, retirementFault)
	return options.RetiresRegion || isDrawn
}

// newRetirementOperator returns nil unless the run retires a region. Half of the seeds retire the last one, and can run their final phases without it.
func newRetirementOperator(s *simulation) *retirementOperator {
	if !s.isRetiring() {
		return nil
	}
	if s.options.Duration == 0 {
		s.scenario.duration = max(s.scenario.duration, minRetirementLoad)
	}
	region := drawElement(s.random, len(s.regions)-1, s.random.IntN(len(s.regions)))
	return &retirementOperator{
		s: s, region: region, successor: (region + 1 + s.random.IntN(len(s.regions)-1)) % len(s.regions),
		voids: map[*payment]*payment{}, isSending: map[*payment]bool{},
	}
}

// scheduleRetirement starts the retirement of a run's load. o may be nil.
func (o *retirementOperator) scheduleRetirement() {
	if o == nil {
		return
	}
	s, delay := o.s, o.s.options.WarmUp
	if s.options.Workload == nil {
		if delay = s.random.drawUniform(s.scenario.duration / 8); s.random.drawChance(0.2) {
			o.abortTime = s.now + delay + s.random.drawUniform(time.Second)
		}
		if s.random.drawChance(0.7) {
			o.commitTime = max(o.abortTime, s.now+delay) + s.random.drawUniform(s.scenario.duration/4)
		}
	}
	// Without a second region, the durability two_regions is invalid.
	s.client.drawsDurability = s.client.drawsDurability && s.countLastingRegions() > 1
	s.scheduleAfter(delay, o.startRetirement)
}

func (o *retirementOperator) startRetirement() {
	o.s.counters["sim_fault_"+retirementFault]++
	o.isRunning, o.planner = true, admin.RetirementPlanner{Region: o.region}
	o.runStep()
}

func (o *retirementOperator) getState() config.RegionState {
	return o.s.cluster.Regions[o.region].Lifecycle.State
}

func (o *retirementOperator) runStep() {
	s, state := o.s, o.getState()
	if state == config.RegionRetired {
		s.counters["sim_retirements"]++
		if o.isRunning = false; s.client.isLoading {
			s.counters["sim_retirements_under_load"]++
		}
		return
	}
	s.scheduleAfter(operatorInterval, o.runStep)
	if state == o.stopState && state != config.RegionOpen {
		return
	}
	if s.random.drawChance(0.05) { // The command is interrupted and repeated.
		o.planner = admin.RetirementPlanner{Region: o.region}
	}
	next := s.cluster.NewSuccessor()
	switch o.voidHolds(); {
	case state == config.RegionOpen:
		if err := next.StartRetirement(o.region, o.successor); err != nil {
			failRun("start the retirement: %w", err)
		}
	case state == config.RegionDraining && o.abortTime != 0 && s.now >= o.abortTime:
		s.counters["sim_retirement_aborts"]++
		o.abortTime = 0
		next.AbortRetirement(o.region)
	case state == config.RegionDraining && o.commitTime != 0 && s.now >= o.commitTime:
		next.SetRegionState(o.region, config.RegionStopping)
	default:
		next, o.unmetCondition = o.planner.PlanStep(s.cluster, s.collectStatuses)
	}
	if next != nil {
		o.sendChange(next)
	}
}

// sendChange gives next to one node of any region, unless that is down, or another change precedes it.
func (o *retirementOperator) sendChange(next *config.Cluster) {
	s, previous := o.s, o.s.cluster.Regions[o.region].Lifecycle
	p := s.drawServer(drawElement(s.random, o.successor, s.drawMemberRegion())).process
	// The command waits until the other regions have the last change, for which the retired one would not suffice.
	if p == nil || p.id.Region() == o.region && next.Regions[o.region].Lifecycle.State == config.RegionRetired {
		return
	}
	p.enqueueInput(func() {
		if s.cluster.Regions[o.region].Lifecycle != previous {
			return
		}
		s.logger.Info("retirement", "region", o.region, "lifecycle", next.Regions[o.region].Lifecycle)
		if s.operator.applySettings(p, p.host.Cluster.MergeSettings(next)); o.getState() == config.RegionRetired {
			s.checker.RecordRetirement(o.region, o.successor)
			o.requireNoRights()
		}
	})
}

// voidHolds gets each hold of the draining region an outcome, and voids the confirmed ones. It leaves those that expire soon.
func (o *retirementOperator) voidHolds() {
	s := o.s
	if !o.getState().IsRetiring() || o.getState() == config.RegionSealed {
		return
	}
	for _, hold := range s.client.payments {
		if hold.Kind != pb.PaymentKind_hold || s.getPrefixRegion(hold.ID) != o.region {
			continue
		}
		if s.checker.GetOutcome(hold.index) == checker.Confirmed && o.voids[hold] == nil && s.now > hold.startTime+time.Second {
			o.voids[hold] = s.client.recordPayment(hold.NewFollowUp(hold.index, pb.PaymentKind_hold_void, s.mintOrderedID(o.region), 0))
		}
		if pending := cmp.Or(o.voids[hold], hold); !s.checker.GetOutcome(pending.index).IsFinal() && !o.isSending[pending] {
			o.isSending[pending] = true
			s.sendOperation(o.region, s.checker.BuildOperation(pending.Write), "", server.DefaultTimeout, func(attempt checker.Attempt, result *pb.Result) {
				delete(o.isSending, pending)
				s.checker.RecordResult(pending.index, attempt, result)
			})
		}
	}
}

// requireNoRights fails the run if a replica of another region that has applied the final cut shows a share or a held amount of the region.
func (o *retirementOperator) requireNoRights() {
	finalTimestamp := o.s.cluster.Regions[o.region].Lifecycle.FinalTimestamp
	for _, target := range o.s.nodes {
		if target.process == nil || target.id.Region() == o.region {
			continue
		}
		for _, state := range target.process.host.ListLedgers() {
			if latest := state.History.GetLatest(o.region); latest > finalTimestamp {
				failRun("%s has a posting of the retired region at %d, after its final cut at %d", target.name, latest, finalTimestamp)
			}
			if !state.Files.IsCurrent() || state.Accounts.IsFolding() || state.History.GetCut().Vector[o.region] < finalTimestamp {
				continue
			}
			o.s.counters["sim_retired_shards_checked"]++
			var iterator accounts.Iterator
			for key, found := iterator.TakeNextKey(&state.Accounts); found; key, found = iterator.TakeNextKey(&state.Accounts) {
				if share := state.Accounts.GetShare(key, o.region); !state.Accounts.IsForeign(key) && (share != 0 || state.Accounts.HasHeldAmount(key, o.region)) {
					failRun("on %s, the retired region has a share of %d or a held amount of %s", target.name, share, state.Accounts.GetAccountID(key))
				}
			}
		}
	}
}

// getRemainingPostponement returns the time until the last expiry of the region's holds that are open only because holds.Clock has postponed
// them. The operator cannot void those of repeatTraffic. A postponement is the lag of a clock, so it cannot exceed the length of the run.
func (o *retirementOperator) getRemainingPostponement() (remaining time.Duration) {
	for _, target := range o.s.regions[o.region].servers {
		if target.process == nil {
			continue
		}
		for _, state := range target.process.host.ListLedgers() {
			now := state.GetExpiryTime()
			state.Holds.OpenHolds.Ascend(func(hold postings.OpenHold) bool {
				if deadline := state.Holds.Clock.GetDeadline(hold); hold.Deadline <= now && deadline > now {
					remaining = max(remaining, time.Duration(deadline-now))
				}
				return true
			})
		}
	}
	return min(remaining, o.s.now)
}

// waitUntilFinished ends the retirement as the command does, and then switches the region's machines off. o may be nil.
func (o *retirementOperator) waitUntilFinished() {
	if o == nil || o.s.regions[o.region].nodes[0].isAbsent {
		return
	}
	s := o.s
	o.stopState = config.RegionOpen
	isKnown := func(target *node) bool {
		return target.id.Region() == o.region || target.process == nil || target.process.host.Lifecycles.IsRetired(o.region)
	}
	isFinished := func() bool {
		return !o.isRunning && !slices.ContainsFunc(s.nodes, func(target *node) bool { return !isKnown(target) })
	}
	seenConditions, hasAwaitedHolds := map[string]bool{}, false
	for deadline := s.now + retirementTimeout; !isFinished(); s.runFor(statusPollInterval) {
		// The time to move a mirror depends on the size of the archive.
		if strings.Contains(o.unmetCondition, "mirror") && !seenConditions[o.unmetCondition] {
			seenConditions[o.unmetCondition], deadline = true, s.now+retirementTimeout
		}
		if s.now > deadline && !hasAwaitedHolds && strings.Contains(o.unmetCondition, "open holds") {
			hasAwaitedHolds = true
			if remaining := o.getRemainingPostponement(); remaining > 0 {
				s.counters["sim_retirement_postponements"]++
				deadline = s.now + remaining + retirementTimeout
			}
		}
		if s.now > deadline {
			failRun("%v after the last fault, region %d is %s: %s", retirementTimeout, o.region, o.getState(), o.unmetCondition)
		}
	}
	for _, target := range s.regions[o.region].nodes {
		target.isAbsent = true
		target.cutPower()
	}
	// The simulated operator may have given a change only to the retired region. The real one sends each to all members.
	if receiver := s.regions[o.successor].servers[0]; receiver.process != nil {
		p, known := receiver.process, s.cluster
		p.enqueueInput(func() {
			merged := p.host.Cluster.MergeSettings(known).Clone()
			merged.Regions[o.region] = known.Clone().Regions[o.region]
			s.operator.applySettings(p, p.host.Cluster.Merge(merged))
		})
	}
}

// verifyRetirement follows the final verification. It requires that statements become final without the region. o may be nil.
func (o *retirementOperator) verifyRetirement() {
	if o == nil {
		return
	}
	s := o.s
	o.requireNoRights()
	// Timestamps may differ from the true time.
	end := timestamppb.New(time.Unix(0, int64(s.cluster.Regions[o.region].Lifecycle.FinalTimestamp)).Add(time.Second))
	for _, region := range s.listMemberRegions() {
		for deadline := s.now + recoveryTimeout; ; s.runFor(statusPollInterval) {
			request := new(wire.Request)
			requireValid(s.regions[region].converter.ConvertGetStatement(&pb.GetStatementRequest{AccountId: s.client.firstAccountID, EndTime: end}, request))
			response := s.callNode(s.drawEntryNode(region), request)
			if response.GetStatement().GetStatement().GetFinal() {
				break
			} else if s.now > deadline {
				failRun("region %d has no final statement that ends after the retirement: {%v}", region, response)
			}
		}
	}
}

// allowsFinalPhases reports whether the run can go on as one without the retired region, and then removes that. o may be nil.
func (o *retirementOperator) allowsFinalPhases() bool {
	if o == nil {
		return true
	}
	s := o.s
	if o.region != len(s.regions)-1 || o.region < 2 {
		return false
	}
	s.regions = s.regions[:o.region]
	s.nodes = slices.DeleteFunc(s.nodes, func(target *node) bool { return target.id.Region() == o.region })
	return true
}

// getServingRegion returns region, or the successor to which the clients of a retired one have moved.
func (s *simulation) getServingRegion(region int) int {
	if s.cluster.Regions[region].Lifecycle.State == config.RegionRetired {
		return new(s.cluster.GetLifecycles()).GetDecider(region)
	}
	return region
}

func (s *simulation) listMemberRegions() []int { return s.cluster.ListMemberRegions() }

// countLastingRegions excludes a region that the run retires.
func (s *simulation) countLastingRegions() int {
	if s.operator.retirement != nil {
		return len(s.cluster.Regions) - 1
	}
	return len(s.regions)
}

func (s *simulation) drawMemberRegion() int {
	return s.getServingRegion(s.random.IntN(s.countServingRegions()))
}

// getLastingRegion returns region, or its successor if the run retires it. A feed's cursor is valid in one region only.
func (s *simulation) getLastingRegion(region int) int {
	if o := s.operator.retirement; o != nil && region == o.region {
		return o.successor
	}
	return region
}

// hasWrongClockMajority reports whether wrongRegions are a majority of the regions, with or without one that the run adds or retires.
func (s *simulation) hasWrongClockMajority(wrongRegions []*region) bool {
	if o := s.operator.addition; o != nil && !slices.Contains(wrongRegions, s.regions[o.region]) {
		return len(wrongRegions) > (len(s.regions)-1)/2
	}
	if o := s.operator.retirement; o != nil && o.region < len(s.regions) && !slices.Contains(wrongRegions, s.regions[o.region]) {
		return len(wrongRegions) > (len(s.regions)-1)/2
	}
	return len(wrongRegions) > len(s.regions)/2
}
