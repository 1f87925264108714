package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/link"
)

// defaultSplitLockTimeout bounds the lock or unlock of one region, so that one without a quorum does not keep the others locked.
const defaultSplitLockTimeout = 15 * time.Second

// SelectSplitTarget returns the shard count that a split without an explicit one leads to: that of a pending split, or else twice the present
// one. The latter needs more idle nodes than a region keeps as spares, so that repeating a command whose split has ended meanwhile does not
// split again. It needs only half as many as have shards, since the coordinator may have moved a slow node's replicas to added ones.
func SelectSplitTarget(cluster *config.Cluster) (int, error) {
	isPending := false
	for _, region := range cluster.ListMemberRegions() {
		if cluster.GetSplitState(region) == config.SplitCommitted {
			return cluster.ShardCount, nil
		}
		isPending = isPending || cluster.HasChildGroups(region)
	}
	for _, index := range cluster.ListMemberRegions() {
		if idleCount, shardNodeCount := countNodesByUse(cluster, index); 2*idleCount < shardNodeCount && !isPending {
			return 0, fmt.Errorf("the cluster has %d shards and no pending split, and region %s has %d nodes without replicas, expected at least half of the %d "+
				"that have shards; add nodes with `escrowdb cluster add --no-rebalance`, or pass --shards %d to split on the present ones",
				cluster.ShardCount, cluster.Regions[index].Name, idleCount, shardNodeCount, 2*cluster.ShardCount)
		}
	}
	return 2 * cluster.ShardCount, nil
}

// countNodesByUse counts a region's active nodes without any replica, and its nodes with a replica of a shard.
func countNodesByUse(cluster *config.Cluster, region int) (idleCount, shardNodeCount int) {
	placement, coordinator := cluster.PlaceGroups(region), cluster.GetGroupTable(region).GetCoordinatorGroup()
	shardNodes := slices.Concat(placement[:coordinator]...)
	for index, node := range cluster.Regions[region].Nodes {
		if id := config.NewNodeID(region, index); slices.Contains(shardNodes, id) {
			shardNodeCount++
		} else if node.CanHostReplicas() && node.State == "" && !slices.Contains(placement[coordinator], id) {
			idleCount++
		}
	}
	return idleCount, shardNodeCount
}

// PlanChildGroups returns the configuration that places the children in the first region that lacks them for targetCount, or nil if none does.
// It fails if any region has too few nodes, and with config.ErrGroupMoving if each remaining region has a move.
func PlanChildGroups(cluster *config.Cluster, targetCount int) (next *config.Cluster, region int, moveErr error) {
	if targetCount != cluster.ShardCount && targetCount != 2*cluster.ShardCount {
		return nil, 0, fmt.Errorf("--shards is %d, expected %d: a split doubles the shards", targetCount, 2*cluster.ShardCount)
	}
	for _, index := range slices.Backward(cluster.ListMemberRegions()) {
		if targetCount > cluster.ShardCount && cluster.GetSplitState(index) == config.SplitCommitted {
			return nil, 0, fmt.Errorf("region %s has not finished the split into %d shards; repeat that one first", cluster.Regions[index].Name, cluster.ShardCount)
		}
		if cluster.CountRegionShards(index) < targetCount && !cluster.HasChildGroups(index) {
			placed := cluster.NewRegionSuccessor(index)
			switch err := placed.PlaceChildGroups(index); {
			case err == nil:
				next, region = placed, index
			case errors.Is(err, config.ErrGroupMoving):
				moveErr = err
			default:
				return nil, 0, err
			}
		}
	}
	if next == nil {
		return nil, 0, moveErr
	}
	return next, region, nil
}

// findSplitObstacle returns an error if a region has state of a restore that cannot be divided between a shard and its child.
func findSplitObstacle(cluster *config.Cluster, region int, statuses map[string]*pb.NodeStatus) error {
	name := cluster.Regions[region].Name
	if cluster.IsClosed(region) {
		return fmt.Errorf("region %s is closed after a restore; run `escrowdb replay` and `escrowdb open %[1]s` first", name)
	}
	for _, status := range statuses {
		for _, replica := range status.GetReplicas() {
			if replica.GetRole() == "leader" && (replica.GetHasUnreplayedWrites() || replica.GetUnreplayedPaymentCount() > 0) {
				return fmt.Errorf("%s of region %s has unreplayed writes of a restore; finish `escrowdb replay` first", replica.GetGroup(), name)
			}
		}
	}
	return nil
}

// FindUnmetCommitCondition returns why a region whose children are placed could not split at once, or "".
func FindUnmetCommitCondition(cluster *config.Cluster, region int, statuses map[string]*pb.NodeStatus) string {
	return cmp.Or(findCatchUp(cluster, region, statuses), findLaggingChildren(cluster, region, statuses))
}

// findCatchUp returns a region that a node of region does not reach, or else FindMissingHistory.
func findCatchUp(cluster *config.Cluster, region int, statuses map[string]*pb.NodeStatus) string {
	for _, nodeName := range slices.Sorted(maps.Keys(statuses)) {
		for _, peer := range statuses[nodeName].GetPeers() {
			if peer.GetLink() == link.Unreachable.String() {
				return fmt.Sprintf("%s does not reach region %s", nodeName, peer.GetRegion())
			}
		}
	}
	return FindMissingHistory(cluster, region, statuses)
}

// FindMissingHistory returns a shard of region that lacks history or has no leader in statuses, or "". If statuses follow the region's
// lock, the result "" holds until its split.
func FindMissingHistory(cluster *config.Cluster, region int, statuses map[string]*pb.NodeStatus) string {
	for shard, leader := range selectShardLeaders(cluster, region, statuses, cluster.Regions[region].Restore.Version) {
		if group := cluster.GetGroupTable(region).GetGroupName(shard); leader == nil {
			return fmt.Sprintf("%s of region %s has no leader", group, cluster.Regions[region].Name)
		} else if leader.GetLacksHistory() {
			return fmt.Sprintf("%s of region %s is still fetching history after a partition", group, cluster.Regions[region].Name)
		}
	}
	return ""
}

// PlanSplitLock returns the configuration that locks or unlocks the split of region, or nil if that would change nothing, or the split is committed.
func PlanSplitLock(cluster *config.Cluster, region int, isLocked bool) *config.Cluster {
	if state := cluster.GetSplitState(region); isLocked && state != config.SplitPreparing || !isLocked && state != config.SplitLocked {
		return nil
	}
	next := cluster.NewRegionSuccessor(region)
	next.Regions[region].IsSplitLocked, next.Regions[region].SplitLockOwner = isLocked, 0
	return next
}

// findLaggingChildren returns how many replicas of a region's children have caught up, or "" if all have.
func findLaggingChildren(cluster *config.Cluster, region int, statuses map[string]*pb.NodeStatus) string {
	currentCounts := map[string]int{}
	for _, nodeName := range slices.Sorted(maps.Keys(statuses)) {
		for _, replica := range statuses[nodeName].GetReplicas() {
			if replica.GetRole() == "leader" && statuses[nodeName].GetMembershipVersion() >= cluster.Regions[region].Version {
				currentCounts[replica.GetGroup()] = int(replica.GetCurrentChildReplicaCount())
			}
		}
	}
	currentCount, totalCount := 0, config.ReplicaCount*cluster.CountRegionShards(region)
	for _, count := range currentCounts {
		currentCount += count
	}
	if currentCount < totalCount {
		return fmt.Sprintf("%d of %d new replicas of region %s have caught up", currentCount, totalCount, cluster.Regions[region].Name)
	}
	return ""
}

// SplitShards doubles the shards of every region to targetCount, or finishes doing so. With skipsCommit, it stops once the split could be committed.
func (o *Operator) SplitShards(ctx context.Context, targetCount int, skipsCommit bool) error {
	isCommitted := targetCount == o.Cluster.ShardCount
	for _, region := range o.Cluster.ListMemberRegions() {
		if isCommitted {
			break
		}
		statuses := o.FetchStatuses(ctx, region)
		if len(statuses) == 0 {
			return fmt.Errorf("no node of region %s answers, and a split needs every region until its commit", o.Cluster.Regions[region].Name)
		}
		if err := findSplitObstacle(o.Cluster, region, statuses); err != nil {
			return err
		}
	}
	if err := o.placeChildGroups(ctx, targetCount); err != nil {
		return err
	}
	if !isCommitted {
		o.logger.Printf("[2/4] Copying each shard to the replicas of its child")
		o.splitPlacementVersion = getSplitPlacementVersion(o.Cluster)
		err := o.waitUntil(ctx, func() (string, error) {
			if condition, err := o.prepareCommit(ctx, targetCount, skipsCommit); err != nil || condition != "" || skipsCommit {
				return condition, err
			}
			return o.commitSplit(ctx, targetCount)
		})
		if err != nil || skipsCommit {
			return err
		}
	}
	for _, region := range o.Cluster.ListMemberRegions() {
		o.logger.Printf("[4/4] Waiting for region %s to split", o.Cluster.Regions[region].Name)
		if err := o.waitForRegionSplit(ctx, region); err != nil {
			return err
		}
	}
	return nil
}

// commitSplit follows prepareCommit, whose decision it requires to be the last. It returns a condition if that must be repeated.
func (o *Operator) commitSplit(ctx context.Context, targetCount int) (string, error) {
	if o.Cluster.ShardCount >= targetCount {
		return "", nil
	}
	o.logger.Printf("[3/4] Committing the split, which then cannot be aborted")
	next := o.Cluster.NewSuccessor()
	next.CommitSplit(targetCount)
	switch err := o.ApplyDecision(ctx, next); {
	case errors.Is(err, errDecisionSuperseded) && o.Cluster.ShardCount < targetCount && o.Cluster.GetDecision().Version != o.splitLockOwner:
		return "", errors.New("another command has aborted the split, or has taken it over") // Its locks are that command's now.
	case errors.Is(err, errDecisionSuperseded):
		return "the cluster has changed before the commit", nil
	case err != nil:
		// A node may have the commit, so the locks must stay.
		return "", fmt.Errorf("commit the split: %w; repeat the command, since a locked region converges slowly after a partition", err)
	}
	return "", nil
}

// getSplitPlacementVersion returns the membership version at which the deciding region has placed its children, or 0 if it has none.
func getSplitPlacementVersion(cluster *config.Cluster) uint64 {
	region := cluster.GetDecidingRegion()
	if !cluster.HasChildGroups(region) {
		return 0
	}
	return cluster.Regions[region].Groups[cluster.CountRegionShards(region)].Replicas[0].JoinVersion
}

// placeChildGroups starts with the deciding region, whose children are the decision to split.
func (o *Operator) placeChildGroups(ctx context.Context, targetCount int) error {
	return o.waitUntil(ctx, func() (string, error) {
		for {
			next, region, err := PlanChildGroups(o.Cluster, targetCount)
			if errors.Is(err, config.ErrGroupMoving) {
				return err.Error(), o.fetchConfigurations(ctx)
			} else if next == nil {
				return "", err
			}
			applyPlacement := o.Apply
			if deciding := o.Cluster.GetDecidingRegion(); targetCount > o.Cluster.ShardCount && !o.Cluster.HasChildGroups(deciding) {
				if applyPlacement = o.ApplyDecision; region != deciding {
					return fmt.Sprintf("a replica of region %s %v", o.Cluster.Regions[deciding].Name, config.ErrGroupMoving), o.fetchConfigurations(ctx)
				}
			}
			o.logger.Printf("[1/4] Placing shards %d to %d in region %s", targetCount/2, targetCount-1, next.Regions[region].Name)
			if err := applyPlacement(ctx, next); err != nil {
				return "", err
			}
		}
	})
}

// prepareCommit locks every region, unless skipsLock is set, and returns "". Or it returns an unmet condition or an error, and unlocks them, also
// after the end of ctx, since a locked region would catch up slowly after a partition.
//
// Each attempt to lock begins with a decision, which owns the locks, and the commit requires that no other follows. So a command may remove its own
// locks at any time, and those of another after a decision of its own.
func (o *Operator) prepareCommit(ctx context.Context, targetCount int, skipsLock bool) (string, error) {
	condition, err := o.findUnmetCommitCondition(ctx, targetCount)
	if o.Cluster.ShardCount >= targetCount {
		return "", err
	}
	if err == nil && condition == "" && !skipsLock {
		if condition, err = o.lockRegions(ctx, targetCount); err == nil && condition == "" {
			return "", nil
		}
	}
	for _, region := range o.Cluster.ListMemberRegions() {
		if unlockErr := o.setSplitLock(ctx, region, false); unlockErr != nil {
			unlockErr = fmt.Errorf("region %s may still be locked, and then converges slowly after a partition until the command is repeated or aborted: %w",
				o.Cluster.Regions[region].Name, unlockErr)
			if err == nil && condition != "" {
				condition += "; " + unlockErr.Error()
			} else {
				err = errors.Join(err, unlockErr)
			}
		}
	}
	return condition, err
}

// lockRegions returns why the split cannot be committed after all, or "".
func (o *Operator) lockRegions(ctx context.Context, targetCount int) (condition string, _ error) {
	if err := o.takeOverSplitLocks(ctx); errors.Is(err, context.DeadlineExceeded) || errors.Is(err, errDecisionSuperseded) {
		return fmt.Sprintf("lock the split: %v", err), nil
	} else if err != nil {
		return "", err
	}
	for _, region := range o.Cluster.ListMemberRegions() {
		if err := ctx.Err(); err != nil {
			return "", err
		}
		if err := o.setSplitLock(ctx, region, true); errors.Is(err, context.DeadlineExceeded) {
			return fmt.Sprintf("lock region %s: %v", o.Cluster.Regions[region].Name, err), nil
		} else if err != nil {
			return "", err
		}
	}
	// A net change may have arrived between the first check and the lock.
	for _, region := range o.Cluster.ListMemberRegions() {
		if o.Cluster.GetSplitState(region) == config.SplitLocked && o.Cluster.Regions[region].SplitLockOwner == o.splitLockOwner {
			condition = cmp.Or(condition, FindMissingHistory(o.Cluster, region, o.FetchStatuses(ctx, region)))
		} else if o.Cluster.ShardCount < targetCount {
			condition = fmt.Sprintf("the split of region %s is not locked", o.Cluster.Regions[region].Name)
		}
	}
	return condition, ctx.Err()
}

// takeOverSplitLocks makes a decision without an effect, after which no other command can commit with the present locks. Like setSplitLock, it
// ignores the end of ctx.
func (o *Operator) takeOverSplitLocks(ctx context.Context) error {
	if o.Cluster.GetClusterVersion() < version.V7 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), o.splitLockTimeout)
	defer cancel()
	if err := o.ApplyDecision(ctx, o.Cluster.NewSuccessor()); err != nil {
		return err
	}
	o.splitLockOwner = o.Cluster.GetDecision().Version
	return nil
}

// setSplitLock ignores the end of ctx, which would leave its outcome unknown. It replaces no lock of a later decision than the session's.
func (o *Operator) setSplitLock(ctx context.Context, region int, isLocked bool) error {
	wasLocked, owner := o.Cluster.GetSplitState(region) == config.SplitLocked, o.Cluster.Regions[region].SplitLockOwner
	if !isLocked && wasLocked && (o.splitLockOwner == 0 || owner > o.splitLockOwner) {
		if err := o.takeOverSplitLocks(ctx); err != nil {
			return err
		}
	}
	next := PlanSplitLock(o.Cluster, region, isLocked)
	if isLocked && wasLocked && owner < o.splitLockOwner {
		next = o.Cluster.NewRegionSuccessor(region)
	}
	if next == nil {
		return nil
	}
	if isLocked {
		next.Regions[region].SplitLockOwner = o.splitLockOwner
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), o.splitLockTimeout)
	defer cancel()
	return o.Apply(ctx, next)
}

func (o *Operator) findUnmetCommitCondition(ctx context.Context, targetCount int) (string, error) {
	if err := o.fetchConfigurations(ctx); err != nil || o.Cluster.ShardCount >= targetCount {
		return "", err
	}
	if err := o.Cluster.CheckNoChangingRegion(-1); err != nil {
		return "", newConcurrentChangeError(err)
	}
	var conditions []string
	for _, region := range o.Cluster.ListMemberRegions() {
		if !o.Cluster.HasChildGroups(region) || o.splitPlacementVersion != 0 && o.splitPlacementVersion != getSplitPlacementVersion(o.Cluster) {
			return "", fmt.Errorf("another command has aborted the split in region %s, or has restored it", o.Cluster.Regions[region].Name)
		}
		statuses := o.FetchStatuses(ctx, region)
		if err := findSplitObstacle(o.Cluster, region, statuses); err != nil {
			return "", err
		}
		if condition := FindUnmetCommitCondition(o.Cluster, region, statuses); condition != "" {
			conditions = append(conditions, condition)
		}
	}
	return strings.Join(conditions, "; "), nil
}

// waitForRegionSplit ends with the leaders spread over the region's nodes.
func (o *Operator) waitForRegionSplit(ctx context.Context, region int) error {
	err := o.waitUntil(ctx, func() (string, error) {
		if err := o.fetchConfigurations(ctx); err != nil || o.Cluster.GetSplitState(region) != config.SplitCommitted {
			return "", err
		}
		// Its links do not matter now, and are down while the other regions have split.
		return cmp.Or(findLaggingChildren(o.Cluster, region, o.FetchStatuses(ctx, region)), "the region is splitting"), nil
	})
	if next := o.Cluster.NewRegionSuccessor(region); err == nil && next.BalanceLeaders(region) {
		err = o.Apply(ctx, next)
	}
	return err
}

// AbortSplit deletes the children of a split that is not committed, and reports whether there were any.
//
// Its decision deletes those of the deciding region. A later split changes the membership of each other region before its commit, so a late
// deletion there fails.
func (o *Operator) AbortSplit(ctx context.Context) (bool, error) {
	isCommitted := func(region int) bool { return o.Cluster.GetSplitState(region) == config.SplitCommitted }
	planDeletion := func(region int) *config.Cluster {
		o.logger.Printf("Deleting the new replicas in region %s", o.Cluster.Regions[region].Name)
		next := o.Cluster.NewRegionSuccessor(region)
		next.RemoveChildGroups(region)
		return next
	}
	isAborted, err := o.applyAbort(ctx, func() *config.Cluster {
		if members := o.Cluster.ListMemberRegions(); slices.ContainsFunc(members, isCommitted) || !slices.ContainsFunc(members, o.Cluster.HasChildGroups) {
			return nil
		}
		return planDeletion(o.Cluster.GetDecidingRegion())
	})
	if err != nil {
		return false, err
	}
	if slices.ContainsFunc(o.Cluster.ListMemberRegions(), isCommitted) {
		return false, fmt.Errorf("the split into %d shards is committed, and can no longer be aborted; repeat the command without --abort", o.Cluster.ShardCount)
	}
	for _, region := range o.Cluster.ListMemberRegions() {
		if o.Cluster.HasChildGroups(region) {
			if err := o.Apply(ctx, planDeletion(region)); err != nil {
				return false, err
			}
		}
	}
	return isAborted, nil
}

// CheckNoPendingSplit returns an error if a split keeps the replicas of a region from moving.
func (o *Operator) CheckNoPendingSplit(region int) error {
	if o.Cluster.HasChildGroups(region) {
		return fmt.Errorf("no replica of region %s can move during a split; finish or abort it with `escrowdb cluster split-shards`", o.Cluster.Regions[region].Name)
	}
	return nil
}
