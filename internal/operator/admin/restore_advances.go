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
	for _, debtor := range o.Cluster.ListMemberRegions() {
		// An open region may have advances too, since it collects none from a closed one.
		restore := o.Cluster.Regions[debtor].Restore
		if restore.Count == 0 || restore.IsFenced() || !slices.ContainsFunc(regions, func(other int) bool { return other != debtor }) {
			continue
		}
		if err := o.AdvanceRestores(ctx, config.RestoreRepaying, regions); err != nil {
			return err
		}
		version := o.Cluster.Version
		err := o.waitUntil(ctx, func() (string, error) {
			leaders, unmetCondition := o.fetchShardLeaders(ctx, debtor, version)
			if unmetCondition == "" && slices.ContainsFunc(leaders, (*pb.ReplicaStatus).GetIsCollectingAdvances) {
				unmetCondition = fmt.Sprintf("region %s is still repaying its advances", o.Cluster.Regions[debtor].Name)
			}
			return unmetCondition, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchShardLeaders returns, by shard, the leader of the highest term among the nodes that run minVersion of the configuration, or nil.
// unmetCondition names a shard without one.
func (o *Operator) fetchShardLeaders(ctx context.Context, region int, minVersion uint64) (leaders []*pb.ReplicaStatus, unmetCondition string) {
	leaders = selectShardLeaders(o.Cluster, region, o.FetchStatuses(ctx, region), minVersion)
	if shard := slices.Index(leaders, nil); shard >= 0 {
		unmetCondition = fmt.Sprintf("%s of the restored region %s has no leader", o.Cluster.GetGroupTable(region).GetGroupName(shard), o.Cluster.Regions[region].Name)
	}
	return leaders, unmetCondition
}

// selectShardLeaders is fetchShardLeaders for the given statuses of the region's nodes.
func selectShardLeaders(cluster *config.Cluster, region int, statuses map[string]*pb.NodeStatus, minVersion uint64) (leaders []*pb.ReplicaStatus) {
	byGroup := map[string]*pb.ReplicaStatus{}
	for _, status := range statuses {
		for _, replica := range status.GetReplicas() {
			if status.GetConfigurationVersion() >= minVersion && replica.GetRole() == "leader" && replica.GetTerm() >= byGroup[replica.GetGroup()].GetTerm() {
				byGroup[replica.GetGroup()] = replica
			}
		}
	}
	for shard := range cluster.CountRegionShards(region) {
		leaders = append(leaders, byGroup[cluster.GetGroupTable(region).GetGroupName(shard)])
	}
	return leaders
}
