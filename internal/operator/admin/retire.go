package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// RetirementPlanner decides from the statuses of the nodes when a retiring region takes its next step. Each condition is a fact about a
// group's committed state that stays true, so a status may be outdated, and a new planner can continue at any step.
type RetirementPlanner struct {
	Region int
	// Refusal is set by a PlanStep which finds that the draining region can never be retired with its successor.
	Refusal error

	// stopCut covers the grants and opening shares that the other regions have given Region before they committed stopLifecycle.
	stopCut       cut.Vector
	stopLifecycle config.Lifecycle
}

// retirementView is what the nodes of the members report at one time. Its lists are indexed by region, and then by shard.
type retirementView struct {
	cluster  *config.Cluster
	statuses []map[string]*pb.NodeStatus
	leaders  [][]*pb.ReplicaStatus
}

// PlanStep returns the configuration with the region's next state, or else what that waits for. The region must be retiring, and not retired.
func (p *RetirementPlanner) PlanStep(cluster *config.Cluster, fetchStatuses func(region int) map[string]*pb.NodeStatus) (next *config.Cluster, unmetCondition string) {
	view, unmetCondition := p.collectView(cluster, fetchStatuses)
	if unmetCondition != "" {
		return nil, unmetCondition
	}
	switch next = cluster.NewSuccessor(); cluster.Regions[p.Region].Lifecycle.State {
	case config.RegionDraining:
		unmetCondition = cmp.Or(p.checkSuccessorArchive(view), p.findUndrainedShards(view), p.findUnpreparedPeer(view))
		next.SetRegionState(p.Region, config.RegionStopping)
	case config.RegionStopping:
		unmetCondition = p.findRemainingShares(view)
		next.SetRegionState(p.Region, config.RegionSealed)
	default:
		finalCut := p.findFinalCut(view)
		if finalCut == nil {
			return nil, fmt.Sprintf("region %s has not committed its final cut", cluster.Regions[p.Region].Name)
		}
		unmetCondition = p.findIncompleteHistory(view, cut.NewVector(finalCut))
		next.FinishRetirement(p.Region, finalCut[p.Region])
	}
	if unmetCondition != "" {
		return nil, unmetCondition
	}
	return next, ""
}

func hasLifecycle(status *pb.RetirementStatus, lifecycle config.Lifecycle) bool {
	return status.GetLifecycleVersion() == lifecycle.Version && status.GetLifecycleState() == lifecycle.State.String()
}

// collectView requires that every shard of every member has committed the region's lifecycle.
func (p *RetirementPlanner) collectView(cluster *config.Cluster, fetchStatuses func(region int) map[string]*pb.NodeStatus) (_ *retirementView, unmetCondition string) {
	view := &retirementView{cluster, make([]map[string]*pb.NodeStatus, len(cluster.Regions)), make([][]*pb.ReplicaStatus, len(cluster.Regions))}
	lifecycle := cluster.Regions[p.Region].Lifecycle
	for _, index := range cluster.ListMemberRegions() {
		region := &cluster.Regions[index]
		if cluster.IsClosed(index) {
			return nil, fmt.Sprintf("region %s is closed after a restore; run `escrowdb replay` and `escrowdb open %[1]s`", region.Name)
		}
		view.statuses[index] = fetchStatuses(index)
		view.leaders[index] = selectShardLeaders(cluster, index, view.statuses[index], region.Restore.Version)
		for shard, leader := range view.leaders[index] {
			if !hasLifecycle(leader.GetRetirement(), lifecycle) {
				return nil, fmt.Sprintf("shard %d of region %s has no leader that has committed the state %s", shard, region.Name, lifecycle.State)
			}
		}
	}
	return view, ""
}

// findUndrainedShards returns what keeps the region from stopping without a long pause of its IDs, or from ending with no share.
func (p *RetirementPlanner) findUndrainedShards(view *retirementView) string {
	name := view.cluster.Regions[p.Region].Name
	var accountCount, scannedCount, holdCount, advanceCount uint64
	hasFinishedPass := true
	for _, leader := range view.leaders[p.Region] {
		status := leader.GetRetirement()
		accountCount, holdCount, advanceCount = accountCount+leader.GetAccountCount(), holdCount+status.GetOpenHoldCount(), advanceCount+leader.GetUnpaidAdvanceCount()
		if status.GetPassCount() > 0 {
			scannedCount += leader.GetAccountCount()
		} else {
			scannedCount, hasFinishedPass = scannedCount+status.GetScannedAccountCount(), false
		}
	}
	var conditions []string
	if !hasFinishedPass {
		conditions = append(conditions, fmt.Sprintf("region %s has moved the rights of %d of %d accounts", name, scannedCount, accountCount))
	}
	if holdCount > 0 {
		conditions = append(conditions, fmt.Sprintf("region %s has %d open holds, which must be captured, voided or expire", name, holdCount))
	}
	if advanceCount > 0 {
		conditions = append(conditions, fmt.Sprintf("%d accounts owe region %s an advance of a restore, which a deposit repays", advanceCount, name))
	}
	if unreplayed := describeUnreplayedWrites(view.leaders[p.Region]); len(unreplayed) > 0 {
		conditions = append(conditions, fmt.Sprintf("region %s has unreplayed writes of a restore (%s); finish `escrowdb replay`", name, strings.Join(unreplayed, ", ")))
	}
	return strings.Join(conditions, "; ")
}

// checkSuccessorArchive returns "" once each shard of the successor is sure to find the region's archived IDs. It may set p.Refusal.
func (p *RetirementPlanner) checkSuccessorArchive(view *retirementView) string {
	successor := view.cluster.Regions[p.Region].Lifecycle.Successor
	name := view.cluster.Regions[successor].Name
	var uncheckedCount uint64
	for _, leader := range view.leaders[successor] {
		if uncheckedCount += leader.GetRetirement().GetUncheckedSegmentCount(); leader.GetRetirement().GetMissesArchivedIds() {
			p.Refusal = fmt.Errorf("region %s cannot succeed %s: its %s has archived segments from below cluster version 5, in which it does not find "+
				"the IDs of other regions, so a retry could take effect twice; choose a successor that was added with `cluster add-region`, or restored "+
				"with --full-history", name, view.cluster.Regions[p.Region].Name, leader.GetGroup())
			return p.Refusal.Error()
		}
	}
	if uncheckedCount > 0 {
		return fmt.Sprintf("region %s is checking that it finds the IDs of other regions in up to %d archived segments", name, uncheckedCount)
	}
	return ""
}

// findUnpreparedPeer returns a partition or a catch-up, which would prolong the stop, or a mirror that has yet to leave the region.
func (p *RetirementPlanner) findUnpreparedPeer(view *retirementView) string {
	for _, index := range view.cluster.ListMemberRegions() {
		region := &view.cluster.Regions[index]
		if condition := findCatchUp(view.cluster, index, view.statuses[index]); condition != "" {
			return condition
		}
		for _, leader := range view.leaders[index] {
			if count := leader.GetRetirement().GetUnmirroredSegmentCount(); count > 0 && index != p.Region {
				return fmt.Sprintf("%s of region %s is still checking or copying the mirror of up to %d archived segments", leader.GetGroup(), region.Name, count)
			}
		}
	}
	return ""
}

// findRemainingShares returns "" once each shard of the region has found no share after all postings that could have raised one, and the
// other regions have those postings.
func (p *RetirementPlanner) findRemainingShares(view *retirementView) string {
	var required cut.Vector
	for region, leaders := range view.leaders {
		for _, leader := range leaders {
			required[region] = max(required[region], leader.GetRetirement().GetLatestTimestamp())
		}
	}
	// The other regions keep posting, so their first report counts. The region's own shards may have sent each other credits until their last.
	if lifecycle := view.cluster.Regions[p.Region].Lifecycle; p.stopLifecycle != lifecycle {
		p.stopLifecycle, p.stopCut = lifecycle, required
	}
	p.stopCut[p.Region] = max(p.stopCut[p.Region], required[p.Region])
	for _, leader := range view.leaders[p.Region] {
		if status := leader.GetRetirement(); len(status.GetEmptyCut()) == 0 || !new(cut.NewVector(status.GetEmptyCut())).Covers(&p.stopCut) {
			return fmt.Sprintf("%s of region %s is moving its last rights, and has %d open holds", leader.GetGroup(), view.cluster.Regions[p.Region].Name, status.GetOpenHoldCount())
		}
	}
	// A net change needs a later marker, which a sealed region would not add. Past its last posting, the region sends none.
	var pastLastPosting cut.Vector
	pastLastPosting[p.Region] = p.stopCut[p.Region] + 1
	return p.findIncompleteHistory(view, pastLastPosting)
}

func (p *RetirementPlanner) findFinalCut(view *retirementView) []cut.Timestamp {
	for _, status := range view.statuses[p.Region] {
		for _, replica := range status.GetReplicas() {
			if final := replica.GetRetirement(); len(final.GetFinalCut()) > p.Region && hasLifecycle(final, view.cluster.Regions[p.Region].Lifecycle) {
				return final.GetFinalCut()
			}
		}
	}
	return nil
}

// findIncompleteHistory returns a shard of another region that has not applied required, or lacks records of it. With the final cut, that
// includes the writes of third regions for which the retiring one was the second region.
func (p *RetirementPlanner) findIncompleteHistory(view *retirementView, required cut.Vector) string {
	for region, leaders := range view.leaders {
		for _, leader := range leaders {
			if region != p.Region && !new(cut.NewVector(leader.GetRetirement().GetHistoryFloors())).Covers(&required) {
				return fmt.Sprintf("%s of region %s lacks history that region %s has", leader.GetGroup(), view.cluster.Regions[region].Name, view.cluster.Regions[p.Region].Name)
			}
		}
	}
	return ""
}

// RetireRegion retires a region, or finishes doing so. With skipsCommit, it stops once the retirement could be committed.
func (o *Operator) RetireRegion(ctx context.Context, region, successor int, skipsCommit bool) error {
	if err := o.startRetirement(ctx, region, successor); err != nil {
		return err
	}
	planner, name := &RetirementPlanner{Region: region}, o.Cluster.Regions[region].Name
	retiring := &Operator{endpoints: o.endpoints, addresses: o.addresses}
	started := o.Cluster.Regions[region].Lifecycle
	for !o.Cluster.IsRetired(region) {
		lifecycle := o.Cluster.Regions[region].Lifecycle
		isRestarted := lifecycle.State == config.RegionDraining && lifecycle.Generation == started.Generation && lifecycle.Version != started.Version
		if !lifecycle.State.IsRetiring() || int(lifecycle.Successor) != successor || isRestarted {
			return fmt.Errorf("another command has aborted the retirement of region %s", name)
		}
		o.logger.Printf(retirementStepFormats[lifecycle.State], name)
		var next *config.Cluster
		err := o.waitUntil(ctx, func() (unmetCondition string, err error) {
			if err = o.fetchConfigurations(ctx); err == nil && o.Cluster.Regions[region].Lifecycle == lifecycle {
				if err := o.Cluster.CheckNoPendingChange(region); err != nil && !lifecycle.State.IsStopped() {
					return "", newConcurrentChangeError(err)
				}
				next, unmetCondition = planner.PlanStep(o.Cluster, func(region int) map[string]*pb.NodeStatus { return o.FetchStatuses(ctx, region) })
			}
			return unmetCondition, cmp.Or(err, planner.Refusal)
		})
		if planner.Refusal != nil {
			o.logger.Printf("Opening region %s again", name)
			_, err = o.AbortRetirement(ctx, region)
			return errors.Join(planner.Refusal, err)
		}
		if err != nil || next != nil && skipsCommit && lifecycle.State == config.RegionDraining {
			return err
		}
		switch {
		case next == nil:
		case lifecycle.State == config.RegionDraining:
			err = o.ApplyDecision(ctx, next)
		case lifecycle.State == config.RegionSealed:
			err = o.applyRetiredState(ctx, next, region)
		default:
			err = o.ApplyDurably(ctx, next)
		}
		if err != nil && !errors.Is(err, errDecisionSuperseded) {
			return err
		}
	}
	if actual := int(o.Cluster.Regions[region].Lifecycle.Successor); actual != successor {
		return fmt.Errorf("another command has retired region %s with the successor %s", name, o.Cluster.Regions[actual].Name)
	}
	o.logger.Printf("[4/4] Passing the IDs of region %s to %s", name, o.Cluster.Regions[successor].Name)
	err := o.waitUntil(ctx, func() (string, error) {
		condition := o.findUninformedRegion(ctx, region)
		if condition != "" {
			_ = o.fetchConfigurations(ctx) // That region may have been retired since. If no node answers, condition says so.
		}
		return condition, nil
	})
	if err != nil {
		return err
	}
	// The region's nodes may no longer hear from their peers. One that misses this stays sealed, which differs only in its status.
	retiring.Cluster = o.Cluster
	names := slices.DeleteFunc(o.listServingNodes(region), func(name string) bool { return retiring.addresses[name] == "" })
	retiring.updateConfigurations(ctx, names, func(running *config.Cluster) *config.Cluster { return running.MergeSettings(o.Cluster) })
	return nil
}

// applyRetiredState is ApplyDurably for the end of the retirement of region, but sends it to the successor last. That decides the region's IDs
// at once, so if only it had the state and were lost, its restore would give them back. The retired region, which then drops its links, is the last but one.
func (o *Operator) applyRetiredState(ctx context.Context, next *config.Cluster, region int) error {
	successor := int(next.Regions[region].Lifecycle.Successor)
	others := slices.DeleteFunc(next.ListMemberRegions(), func(member int) bool { return member == successor })
	for _, member := range append(others, region) {
		err := o.waitUntil(ctx, func() (string, error) {
			answers := o.updateConfigurations(ctx, o.listServingNodes(member), func(running *config.Cluster) *config.Cluster { return running.MergeSettings(next).Clone() })
			storedCount := 0
			for _, replica := range o.Cluster.GetGroups(member)[o.Cluster.GetGroupTable(member).GetCoordinatorGroup()].Replicas {
				if answer := answers[replica.Node]; answer != nil && answer.err == nil {
					storedCount++
				}
			}
			if storedCount <= config.ReplicaCount/2 && !o.hasSuccessorTakenOver(ctx, region, successor) {
				return fmt.Sprintf("no majority of the coordinator of region %s has stored that %s is retired", next.Regions[member].Name, next.Regions[region].Name), nil
			}
			return "", nil
		})
		if err != nil {
			return err
		}
	}
	return o.ApplyDurably(ctx, next)
}

// hasSuccessorTakenOver reports whether a node of successor has region as retired, or any node has both as retired. The nodes of region may
// then be switched off. It leaves o.Cluster unchanged, so that the session still calls them.
func (o *Operator) hasSuccessorTakenOver(ctx context.Context, region, successor int) bool {
	for name, answer := range callNodesWithin(ctx, o, o.listNodeNames(), maxTransferTimeout, fetchConfiguration) {
		if answer.err != nil || o.Cluster.CheckSameCluster(answer.result) != nil || len(answer.result.Regions) <= max(region, successor) {
			continue
		}
		if id, _ := o.Cluster.FindNode(name); answer.result.IsRetired(region) && (id.Region() == successor || answer.result.IsRetired(successor)) {
			return true
		}
	}
	return false
}

// retirementStepFormats describes, by the state of a region, what the command waits for. Each takes the region's name.
var retirementStepFormats = map[config.RegionState]string{
	config.RegionDraining: "[1/4] Draining region %s: it creates no holds, and moves its rights away",
	config.RegionStopping: "[2/4] Committed. Region %s stops its writes, and moves its last rights",
	config.RegionSealed:   "[3/4] Waiting until every region has the whole history of region %s",
}

// startRetirement changes nothing if that retirement has begun.
func (o *Operator) startRetirement(ctx context.Context, region, successor int) error {
	name, lifecycle := o.Cluster.Regions[region].Name, o.Cluster.Regions[region].Lifecycle
	if lifecycle.State.IsRetiring() {
		if int(lifecycle.Successor) != successor {
			return fmt.Errorf("--successor is %s, but region %s is %s with the successor %s; only a draining region can change it, after --abort",
				o.Cluster.Regions[successor].Name, name, lifecycle.State, o.Cluster.Regions[lifecycle.Successor].Name)
		}
		return o.Apply(ctx, o.Cluster) // An interrupted command may have reached only one node.
	}
	next := o.Cluster.NewSuccessor()
	if err := next.StartRetirement(region, successor); err != nil {
		return err
	}
	for index, member := range o.Cluster.Regions {
		switch {
		case o.Cluster.IsClosed(index):
			return fmt.Errorf("region %s is closed after a restore; run `escrowdb replay` and `escrowdb open %[1]s` first", member.Name)
		case member.Lifecycle.State.IsMember() && len(o.FetchStatuses(ctx, index)) == 0:
			return fmt.Errorf("no node of region %s answers, and a retirement needs every region; if it is lost, run `escrowdb restore %[1]s` first", member.Name)
		}
	}
	return o.ApplyDecision(ctx, next)
}

// findUninformedRegion returns a member none of whose nodes has the end of a retirement, or one of whose answering nodes lacks it.
func (o *Operator) findUninformedRegion(ctx context.Context, retired int) string {
	for _, index := range o.Cluster.ListMemberRegions() {
		statuses := slices.Collect(maps.Values(o.FetchStatuses(ctx, index)))
		if len(statuses) == 0 || slices.ContainsFunc(statuses, func(status *pb.NodeStatus) bool {
			return status.GetRegionStates()[o.Cluster.Regions[retired].Name] != config.RegionRetired.String()
		}) {
			return fmt.Sprintf("region %s has not confirmed that %s is retired", o.Cluster.Regions[index].Name, o.Cluster.Regions[retired].Name)
		}
	}
	return ""
}

// AbortRetirement opens a draining region again, and reports whether it was draining.
func (o *Operator) AbortRetirement(ctx context.Context, region int) (bool, error) {
	isAborted, err := o.applyAbort(ctx, func() *config.Cluster {
		if o.Cluster.Regions[region].Lifecycle.State != config.RegionDraining {
			return nil
		}
		next := o.Cluster.NewSuccessor()
		next.AbortRetirement(region)
		return next
	})
	if isAborted && o.Cluster.GetClusterVersion() < version.V7 {
		err = o.fetchConfigurations(ctx) // A concurrent commit supersedes the abort.
	}
	if err != nil {
		return false, err
	}
	if state := o.Cluster.Regions[region].Lifecycle.State; state.IsStopped() {
		return false, fmt.Errorf("region %s is %s: its retirement is committed, and can no longer be aborted", o.Cluster.Regions[region].Name, state)
	}
	return isAborted, nil
}
