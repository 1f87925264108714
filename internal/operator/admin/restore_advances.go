package admin

import (
	"context"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// repayAdvances returns once no other region can repay an advance from a share of the closed regions. An advance may stand for a lost grant,
// whose amount an open region could spend a second time.
func (o *Operator) repayAdvances(ctx context.Context, regions []int) error {
	var debtors []int
	for region := range o.Cluster.Regions {
		restore := o.Cluster.Regions[region].Restore
		if restore.Count == 0 || restore.IsFenced() || !slices.ContainsFunc(regions, func(other int) bool { return other != region }) {
			continue
		}
		hasAdvances, err := o.hasUnpaidAdvances(ctx, region)
		if err != nil {
			return err
		}
		if hasAdvances {
			debtors = append(debtors, region)
		}
	}
	if len(debtors) == 0 {
		return nil
	}
	o.logger.Printf("Moving the rights that repay the advances of other regions")
	next := o.Cluster.NewRestoreSuccessor(config.RestoreRepaying, regions...)
	err := o.Apply(ctx, next)
	for index := 0; err == nil && index < len(debtors); index++ {
		err = o.waitUntil(ctx, func() (string, error) {
			leaders, unmetCondition := o.fetchShardLeaders(ctx, debtors[index], next.Version)
			if unmetCondition == "" && slices.ContainsFunc(leaders, (*pb.ReplicaStatus).GetIsCollectingAdvances) {
				unmetCondition = fmt.Sprintf("region %s is still repaying its advances", o.Cluster.Regions[debtors[index]].Name)
			}
			return unmetCondition, nil
		})
	}
	return err
}

// hasUnpaidAdvances waits for every shard of region. An open one may have advances too, since it collects none from a closed region.
func (o *Operator) hasUnpaidAdvances(ctx context.Context, region int) (hasAdvances bool, _ error) {
	err := o.waitUntil(ctx, func() (string, error) {
		leaders, unmetCondition := o.fetchShardLeaders(ctx, region, o.Cluster.Regions[region].Restore.Version)
		hasAdvances = slices.ContainsFunc(leaders, func(leader *pb.ReplicaStatus) bool { return leader.GetUnpaidAdvanceCount() > 0 })
		return unmetCondition, nil
	})
	return hasAdvances, err
}

// fetchShardLeaders returns, by shard, the leader of the highest term among the nodes that run minVersion of the configuration, or nil.
// unmetCondition names a shard without one.
func (o *Operator) fetchShardLeaders(ctx context.Context, region int, minVersion uint64) (leaders []*pb.ReplicaStatus, unmetCondition string) {
	byGroup := map[string]*pb.ReplicaStatus{}
	for _, status := range o.FetchStatuses(ctx, region) {
		for _, replica := range status.GetReplicas() {
			if status.GetConfigurationVersion() >= minVersion && replica.GetRole() == "leader" && replica.GetTerm() >= byGroup[replica.GetGroup()].GetTerm() {
				byGroup[replica.GetGroup()] = replica
			}
		}
	}
	for shard := range o.Cluster.ShardCount {
		group := o.Cluster.GetGroupName(shard)
		if leaders = append(leaders, byGroup[group]); byGroup[group] == nil {
			unmetCondition = fmt.Sprintf("%s of the restored region %s has no leader", group, o.Cluster.Regions[region].Name)
		}
	}
	return leaders, unmetCondition
}
