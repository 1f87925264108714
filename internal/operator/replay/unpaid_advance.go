package replay

import (
	"context"
	"fmt"
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
)

// listUnpaidAdvances returns a problem for each account that owes regions more than its shares in them, from which the opening repays them.
func listUnpaidAdvances(ctx context.Context, cluster *config.Cluster, regions []int, send SendFunc) (problems []Problem, _ error) {
	regions = slices.DeleteFunc(slices.Clone(regions), func(region int) bool {
		return cluster.Regions[region].Restore.Count == 0 || cluster.Regions[region].Restore.IsFenced()
	})
	var regionNames []string
	for _, region := range regions {
		regionNames = append(regionNames, cluster.Regions[region].Name)
	}
	debts, available := map[string]int64{}, map[string]int64{}
	for _, region := range regions {
		// One response has room for the list of only one shard.
		for shard := range cluster.ShardCount {
			results, err := sendBatches(ctx, region, []*Write{newAdvanceLookup(cluster, region, shard, regionNames)}, send)
			if err == nil && results[0].GetOutcome() != pb.ReplayOutcome_unanswered {
				err = fmt.Errorf("list the advances of shard %d: %s", shard, results[0].GetMessage())
			}
			if err != nil {
				return nil, newRegionError(cluster, region, err)
			}
			for _, advance := range results[0].GetUnpaidAdvances().GetAdvances() {
				debts[advance.AccountId] = money.AddSaturating(debts[advance.AccountId], advance.Amount)
				available[advance.AccountId] = max(available[advance.AccountId], advance.Available)
			}
		}
	}
	for _, accountID := range slices.Sorted(maps.Keys(debts)) {
		if unpaid := debts[accountID] - available[accountID]; unpaid > 0 {
			problems = append(problems, Problem{&Write{Account: accountID}, UnpaidAdvance, fmt.Sprintf(
				"no replayed write repays %d of its advances, which its next credits will; add the record of its funding, and replay again", unpaid)})
		}
	}
	return problems, nil
}

// newAdvanceLookup returns a write without an answer on shard. It uses no account of the record, which may have none there.
func newAdvanceLookup(cluster *config.Cluster, region, shard int, regionNames []string) *Write {
	for number := 0; ; number++ {
		if id := fmt.Sprintf("%s.advances-%d", cluster.Regions[region].Name, number); ids.GetShard(id, cluster.ShardCount) == shard {
			request := &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: id, Id: id, Amount: 1}}}
			return &Write{message: &pb.AnsweredWrite{Request: request, ReplayedRegions: &pb.ReplayedRegions{Names: regionNames}}}
		}
	}
}
