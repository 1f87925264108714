package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
)

// PlanAdditionStep returns the configuration with the next state of the region that is being added, or else what that waits for. Each
// condition that safety depends on is a fact about a shard's committed state, so a status may be outdated.
func PlanAdditionStep(cluster *config.Cluster, fetchStatuses func(region int) map[string]*pb.NodeStatus) (next *config.Cluster, unmetCondition string) {
	added := len(cluster.Regions) - 1
	state := cluster.Regions[added].Lifecycle.State
	for region := range cluster.Regions {
		if region != added && !cluster.Regions[region].Lifecycle.State.IsMember() {
			continue
		}
		if statuses := fetchStatuses(region); state == config.RegionPreparing && region != added {
			unmetCondition = findNodesWithoutRoom(cluster, region, statuses)
		} else {
			unmetCondition = findUnpreparedShards(cluster, region, statuses)
		}
		if unmetCondition != "" {
			return nil, unmetCondition
		}
	}
	next = cluster.NewSuccessor()
	next.SetRegionState(added, map[config.RegionState]config.RegionState{
		config.RegionPreparing: config.RegionJoining, config.RegionJoining: config.RegionMember, config.RegionMember: config.RegionOpen,
	}[state])
	return next, ""
}

// findNodesWithoutRoom counts the nodes with replicas that have not reopened them. The next step would make all of those do so at once.
func findNodesWithoutRoom(cluster *config.Cluster, region int, statuses map[string]*pb.NodeStatus) string {
	var names, pendingNames []string
	for _, group := range cluster.GetGroups(region) {
		for _, replica := range group.Replicas {
			names = append(names, replica.Node)
		}
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	for _, name := range names {
		if status := statuses[name]; int(status.GetRegionCapacity()) < len(cluster.Regions) || !status.GetReady() {
			pendingNames = append(pendingNames, name)
		}
	}
	if len(pendingNames) == 0 {
		return ""
	}
	if index := slices.IndexFunc(names, func(name string) bool { return statuses[name] == nil }); index >= 0 {
		return names[index] + " does not answer"
	}
	return fmt.Sprintf("%d of %d nodes of region %s have reopened their replicas", len(names)-len(pendingNames), len(names), cluster.Regions[region].Name)
}

// findUnpreparedShards describes the first shard of a region whose leader is not ready for the next step, and counts the others.
func findUnpreparedShards(cluster *config.Cluster, region int, statuses map[string]*pb.NodeStatus) string {
	added, current := &cluster.Regions[len(cluster.Regions)-1], map[string]*pb.NodeStatus{}
	for name, status := range statuses {
		if status.GetRegionStates()[added.Name] == added.Lifecycle.State.String() {
			current[name] = status
		}
	}
	var conditions []string
	for shard, leader := range selectShardLeaders(cluster, region, current, added.Restore.Version) {
		cause := leader.GetAdditionWaitCause()
		if leader == nil {
			cause = "has no leader that answers with the current configuration"
		} else if cause == "" && region == len(cluster.Regions)-1 && leader.GetVoterCount() < config.ReplicaCount {
			cause = fmt.Sprintf("has %d voters", leader.GetVoterCount())
		}
		if cause != "" {
			conditions = append(conditions, fmt.Sprintf("shard %d of region %s %s", shard, cluster.Regions[region].Name, cause))
		}
	}
	switch {
	case len(statuses) == 0:
		return fmt.Sprintf("no node of region %s answers", cluster.Regions[region].Name)
	case len(conditions) > 1:
		return fmt.Sprintf("%s (and %d more shards)", conditions[0], len(conditions)-1)
	}
	return append(conditions, "")[0]
}

// RequireMembers returns an error unless a node of every member answers.
func (o *Operator) RequireMembers(ctx context.Context) error {
	for index, region := range o.Cluster.Regions {
		if region.Lifecycle.State.IsMember() && len(o.FetchStatuses(ctx, index)) == 0 {
			return fmt.Errorf("no node of region %s answers, and adding a region needs all others", region.Name)
		}
	}
	return nil
}

var additionSteps = map[config.RegionState]string{
	config.RegionPreparing: "[1/3] The nodes reopen their replicas in turn, with room for region %s",
	config.RegionJoining:   "[2/3] Region %s copies the accounts",
	config.RegionMember:    "[3/3] Committed: region %s opens once every shard counts it",
}

// FinishAddition takes the named region from its present state to config.RegionOpen. With skipsCommit, it stops once it could commit.
func (o *Operator) FinishAddition(ctx context.Context, name string, skipsCommit bool) error {
	errReplaced := fmt.Errorf("another command, or a restore, has aborted or replaced the addition of region %s; start it again", name)
	index, found := o.Cluster.FindRegion(name)
	if !found {
		return errReplaced
	}
	started := o.Cluster.Regions[index]
	isReplaced := func() bool {
		region := &o.Cluster.Regions[index]
		return region.Name != name || region.Lifecycle.State == config.RegionAborted ||
			!region.Lifecycle.State.IsCommitted() && region.Restore.Version != started.Restore.Version
	}
	for state := started.Lifecycle.State; state.IsBeforeOpening(); state = o.Cluster.Regions[index].Lifecycle.State {
		o.logger.Printf(additionSteps[state], started.Name)
		var next *config.Cluster
		err := o.waitUntil(ctx, func() (unmetCondition string, err error) {
			if err := o.fetchConfigurations(ctx); err != nil {
				return "", err
			}
			switch {
			case isReplaced():
				return "", errReplaced
			case o.Cluster.Regions[index].Lifecycle.State == state:
				if err := o.Cluster.CheckNoPendingChange(index); err != nil && !state.IsCommitted() {
					return "", newConcurrentChangeError(err)
				}
				next, unmetCondition = PlanAdditionStep(o.Cluster, func(region int) map[string]*pb.NodeStatus { return o.FetchStatuses(ctx, region) })
			}
			return unmetCondition, nil
		})
		if err == nil && next != nil {
			if skipsCommit && state == config.RegionJoining {
				return nil
			}
			if state.IsCommitted() {
				err = o.ApplyDurably(ctx, next)
			} else {
				err = o.ApplyDecision(ctx, next)
			}
		}
		if err != nil && !errors.Is(err, errDecisionSuperseded) {
			return err
		}
		if isReplaced() {
			return errReplaced
		}
	}
	if index < len(o.Cluster.Regions)-1 {
		return nil // Its shards report on the later addition.
	}
	return o.waitUntil(ctx, func() (string, error) {
		return findClosedShard(o.Cluster, index, o.FetchStatuses(ctx, index)), nil
	})
}

// newConcurrentChangeError wraps a result of config.Cluster.CheckNoPendingChange. Below cluster version 7, nodes accept both of two changes that start
// from the same configuration, so each command repeats that check until its commit.
func newConcurrentChangeError(err error) error {
	return fmt.Errorf("a concurrent command or a restore has left two changes pending, so abort one and repeat the other: %w", err)
}

// findClosedShard returns a shard of an added region that rejects writes, since it has not committed the opening, or "".
func findClosedShard(cluster *config.Cluster, region int, statuses map[string]*pb.NodeStatus) string {
	for shard, leader := range selectShardLeaders(cluster, region, statuses, cluster.Version) {
		if leader == nil || leader.GetAdditionWaitCause() != "" {
			return fmt.Sprintf("shard %d of region %s has not opened", shard, cluster.Regions[region].Name)
		}
	}
	return ""
}

// AbortAddition aborts the addition of the named region, unless that has been done.
func (o *Operator) AbortAddition(ctx context.Context, name string) error {
	index, found := o.Cluster.FindRegion(name)
	if !found {
		return fmt.Errorf("region is %q, expected one that is being added", name)
	}
	// The region's nodes exit when they receive the abort, and the session calls them no more once it has that.
	aborted, names := &Operator{endpoints: o.endpoints, addresses: o.addresses}, o.listServingNodes(index)
	isAborted, err := o.applyAbort(ctx, func() *config.Cluster {
		if next := o.Cluster.NewSuccessor(); index == len(next.Regions)-1 && next.Regions[index].Name == name && next.AbortAddition() {
			return next
		}
		return nil
	})
	if isAborted {
		aborted.Cluster = o.Cluster
		aborted.updateConfigurations(ctx, names, func(running *config.Cluster) *config.Cluster { return running.MergeSettings(aborted.Cluster) })
		if o.Cluster.GetClusterVersion() < version.V7 {
			err = o.fetchConfigurations(ctx) // A concurrent commit supersedes the abort.
		}
	}
	if err != nil || o.Cluster.Regions[index].Name != name {
		return err
	}
	if o.Cluster.Regions[index].Lifecycle.State.IsCommitted() {
		return fmt.Errorf("region %s is committed, so its addition can no longer be aborted; once it is open, `escrowdb cluster retire-region` removes it", name)
	}
	return nil
}
