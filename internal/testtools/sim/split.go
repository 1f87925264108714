package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/admin"
)

const (
	splitFault = "split_shards"

	// minSplitLoad leaves the faults time to meet each step of a split.
	minSplitLoad = 4 * time.Second
	// hastyLockDuration lets faults meet the locks.
	hastyLockDuration = time.Second
	// splitTimeout bounds a split without faults.
	splitTimeout = 30 * time.Second
)

// splitOperator doubles the shards with the planner of `escrowdb cluster split-shards`. Unlike that command, it may commit before the
// children have caught up or during a partition, and without a Workload it sends the commit to one region only. It may also keep the
// regions locked for a while.
type splitOperator struct {
	s *simulation
	// targetCount is the shard count that it works toward, or 0 while it is idle.
	targetCount int
	// isAborting means that it removes the children before it places them again.
	isAborting bool
	// commitTime is the earliest time of the commit. From then on, it waits for the commit's conditions unless isHasty is set.
	commitTime time.Duration
	isHasty    bool
	// isUnlocking means that it removes every lock before it commits or locks again.
	isUnlocking bool
	// remainingCount is the number of splits that follow this one if the load lasts.
	remainingCount int
	// isSuspended keeps it from changing the configuration during a restore, as the command does while a region is down.
	isSuspended bool
}

// isSplitting reports whether the run splits its shards.
func (s *simulation) isSplitting() bool {
	isDrawn := s.options.Workload == nil && s.options.Seed%upgradeSeedInterval != 0 && s.options.Seed%grownSeedInterval == 0
	return s.options.SplitsShards || isDrawn && !s.options.ChangeMembership && !s.options.RetiresRegion && !s.options.AddsRegion && slices.Contains(s.options.Faults, splitFault)
}

// countSplitNodes returns the number of nodes that join each region for the children.
func (s *simulation) countSplitNodes() int { return max(config.ReplicaCount, s.options.NodeCount) }

// newSplitOperator must precede newNetwork. It returns nil unless the run splits its shards.
func newSplitOperator(s *simulation) *splitOperator {
	if !s.isSplitting() {
		return nil
	}
	for region := range s.regions {
		s.addSpareNodes(region, s.countSplitNodes())
	}
	if s.options.Duration == 0 {
		s.scenario.duration = max(s.scenario.duration, minSplitLoad)
	}
	return &splitOperator{s: s}
}

// addNodes adds the spare nodes to the regions, and waits until they run.
func (o *splitOperator) addNodes() {
	s := o.s
	for region, home := range s.regions {
		next := s.cluster.NewRegionSuccessor(region)
		for index, added := range home.nodes[len(home.nodes)-s.countSplitNodes():] {
			next.Regions[region].Nodes = append(next.Regions[region].Nodes, newNodeSettings(added.id, added.name, fmt.Sprintf("zone-%d", index%config.ReplicaCount+1), false))
		}
		for ; s.cluster.Regions[region].Version < next.Regions[region].Version; s.runFor(operatorInterval) {
			s.proposeMembership(s.drawServer(region), next)
		}
	}
	s.waitUntilRecovered()
}

// scheduleSplit starts the split of a run's load.
func (o *splitOperator) scheduleSplit() {
	s := o.s
	if s.options.Workload != nil {
		s.scheduleAfter(s.options.WarmUp, func() { o.startSplit(0) })
		return
	}
	s.scheduleAfter(s.random.drawUniform(s.scenario.duration/8), func() {
		o.isAborting, o.isHasty = s.random.drawChance(0.2), s.random.drawChance(0.7)
		if s.cluster.ShardCount <= 2 && s.random.drawChance(0.5) {
			o.remainingCount = 1
		}
		o.startSplit(s.random.drawUniform(s.scenario.duration / 2))
	})
}

func (o *splitOperator) startSplit(commitDelay time.Duration) {
	o.s.counters["sim_fault_"+splitFault]++
	o.targetCount, o.commitTime = 2*o.s.cluster.ShardCount, o.s.now+commitDelay
	o.runStep()
}

func (o *splitOperator) runStep() {
	s := o.s
	if s.cluster.ShardCount == o.targetCount && o.countRegions(config.SplitCommitted) == 0 {
		s.counters["sim_splits"]++
		if o.targetCount = 0; o.remainingCount > 0 && s.client.isLoading {
			o.remainingCount--
			o.startSplit(0)
		}
		return
	}
	s.scheduleAfter(operatorInterval, o.runStep)
	if o.isSuspended {
		return
	}
	isPrepared := o.countRegions(config.SplitPreparing)+o.countRegions(config.SplitLocked) == len(s.regions)
	if o.isAborting && (isPrepared || s.counters["sim_split_aborts"] > 0) && s.now >= o.commitTime-time.Second {
		o.removeChildGroups()
		return
	}
	// A move that the coordinator has started delays the placement.
	if next, region, _ := admin.PlanChildGroups(s.cluster, o.targetCount); next != nil {
		s.proposeMembership(s.drawServer(region), next)
	} else if isPrepared && !o.isAborting {
		o.continueCommit()
	}
}

// continueCommit locks the regions, unlocks them if one lacks history, and otherwise commits.
func (o *splitOperator) continueCommit() {
	s, isLocked := o.s, o.countRegions(config.SplitLocked) == len(o.s.regions)
	o.isUnlocking = o.isUnlocking && o.countRegions(config.SplitLocked) > 0
	isDue := o.isHasty && s.now >= o.commitTime-hastyLockDuration || s.now >= o.commitTime && (isLocked || o.canCommit())
	if !isDue && !o.isUnlocking {
		return
	}
	for region := range s.regions {
		o.isUnlocking = o.isUnlocking || admin.FindMissingHistory(s.cluster, region, s.collectStatuses(region)) != ""
	}
	if !isLocked || o.isUnlocking {
		o.setLocks(!o.isUnlocking)
	} else if s.now >= o.commitTime {
		firstRegion := s.random.IntN(len(s.regions))
		for region := range s.regions {
			if region == firstRegion || s.options.Workload != nil {
				o.sendCommit(s.drawServer(region))
			}
		}
	}
}

func (o *splitOperator) setLocks(isLocked bool) {
	for region := range o.s.regions {
		if next := admin.PlanSplitLock(o.s.cluster, region, isLocked); next != nil {
			o.s.proposeMembership(o.s.drawServer(region), next)
		}
	}
}

func (o *splitOperator) countRegions(state config.SplitState) (count int) {
	for region := range o.s.regions {
		if o.s.cluster.GetSplitState(region) == state {
			count++
		}
	}
	return count
}

func (o *splitOperator) removeChildGroups() {
	s := o.s
	s.counters["sim_split_aborts"]++
	o.isAborting = o.countRegions(config.SplitPreparing)+o.countRegions(config.SplitLocked) > 0
	for region := range s.regions {
		if next := s.cluster.NewRegionSuccessor(region); s.cluster.HasChildGroups(region) {
			next.RemoveChildGroups(region)
			s.proposeMembership(s.drawServer(region), next)
		}
	}
}

// canCommit is true after the load, and once a node is destroyed: that never catches up, and is not replaced until the split has ended.
func (o *splitOperator) canCommit() bool {
	for region := range o.s.regions {
		if admin.FindUnmetCommitCondition(o.s.cluster, region, o.s.collectStatuses(region)) != "" {
			return !o.s.client.isLoading || o.s.counters["sim_destroyed_nodes"] > 0
		}
	}
	return true
}

func (o *splitOperator) sendCommit(target *node) {
	if p, targetCount := target.process, o.targetCount; p != nil {
		p.enqueueInput(func() {
			next := p.host.Cluster.NewSuccessor()
			next.CommitSplit(targetCount)
			o.s.operator.applySettings(p, next)
		})
	}
}

// findUnmetCondition returns why the split has not finished, or "". o may be nil.
func (o *splitOperator) findUnmetCondition() string {
	if o == nil || o.targetCount == 0 {
		return ""
	}
	var conditions []string
	for region, settings := range o.s.cluster.Regions {
		if state := o.s.cluster.GetSplitState(region); state != "" {
			conditions = append(conditions, fmt.Sprintf("%s is %s (%s)", settings.Name, state, admin.FindUnmetCommitCondition(o.s.cluster, region, o.s.collectStatuses(region))))
		}
	}
	return fmt.Sprintf("the split into %d shards has not finished: %s", o.targetCount, strings.Join(conditions, "; "))
}

// waitUntilFinished returns the duration of its wait.
func (o *splitOperator) waitUntilFinished() time.Duration {
	if o == nil {
		return 0
	}
	s, startTime := o.s, o.s.now
	if s.runUntil(splitTimeout, func() bool { return o.targetCount == 0 }); o.targetCount != 0 {
		failRun("%v after the last fault, %s", splitTimeout, o.findUnmetCondition())
	}
	return s.now - startTime
}

// verifyHistories fails the run if a shard has been split while it had a period only as a net change.
func (o *splitOperator) verifyHistories() {
	if o == nil {
		return
	}
	const counter = "shard_splits_without_history"
	count := o.s.counters[counter]
	for _, home := range o.s.regions {
		for _, target := range home.servers {
			if target.process != nil && target.process.host != nil {
				count += target.process.host.GetCounters()[counter]
			}
		}
	}
	if count > 0 {
		failRun("%d replicas have been split while they lacked history, expected none", count)
	}
}

// prepareSplit starts a split whose commit waits for commitSplit, and returns the configuration after that.
func (o *splitOperator) prepareSplit() *config.Cluster {
	s := o.s
	o.isAborting, o.isHasty = false, true
	o.startSplit(math.MaxInt64 / 2)
	for deadline := s.now + splitTimeout; o.countRegions(config.SplitPreparing) < len(s.regions); s.runFor(operatorInterval) {
		if s.now > deadline {
			failRun("the children are not placed after %v", splitTimeout)
		}
	}
	s.runFor(s.random.drawUniform(time.Second))
	committed := s.cluster.NewSuccessor()
	committed.CommitSplit(o.targetCount)
	return committed
}

// commitSplit ends the wait of prepareSplit, and returns once one node has the commit.
func (o *splitOperator) commitSplit() {
	s, targetCount := o.s, o.targetCount
	o.commitTime = s.now
	if s.runUntil(splitTimeout, func() bool { return s.cluster.ShardCount == targetCount }); s.cluster.ShardCount != targetCount {
		failRun("no node has taken the commit of the split after %v", splitTimeout)
	}
}
