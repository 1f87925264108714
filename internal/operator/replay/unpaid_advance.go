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
	"woodhaven.example/escrowdb/internal/node/server"
)

// listUnpaidAdvances returns a problem for each account that owes regions more than its shares in them, from which the opening repays them.
func listUnpaidAdvances(ctx context.Context, cluster *config.Cluster, regions []int, send SendFunc) (problems []Problem, _ error) {
	funds, err := fetchFunds(ctx, cluster, regions, nil, send)
	for _, accountID := range slices.Sorted(maps.Keys(funds)) {
		if funds[accountID] < 0 {
			problems = append(problems, Problem{&Write{Account: accountID}, UnpaidAdvance, fmt.Sprintf(
				"no replayed write repays %d of its advances, which its next credits will; add the record of its funding, and replay again", -funds[accountID])})
		}
	}
	return problems, err
}

// fetchFunds returns the shares in regions, less the debts to them, of the known ones of accountIDs. If that is empty, it does so for all debtors.
func fetchFunds(ctx context.Context, cluster *config.Cluster, regions []int, accountIDs []string, send SendFunc) (map[string]int64, error) {
	regions = slices.DeleteFunc(slices.Clone(regions), func(region int) bool {
		return cluster.Regions[region].Restore.Count == 0 || cluster.Regions[region].Restore.IsFenced()
	})
	var regionNames []string
	for _, region := range regions {
		regionNames = append(regionNames, cluster.Regions[region].Name)
	}
	byShard := make([][]string, cluster.ShardCount)
	for _, accountID := range accountIDs {
		shard := ids.GetShard(accountID, cluster.ShardCount)
		byShard[shard] = append(byShard[shard], accountID)
	}
	debts, funds := map[string]int64{}, map[string]int64{}
	for shard := range byShard {
		chunks := [][]string{nil}
		if len(accountIDs) > 0 {
			chunks = slices.Collect(slices.Chunk(byShard[shard], server.MaxReplayWrites))
		}
		for _, chunk := range chunks {
			for _, region := range regions {
				advances, err := fetchAdvances(ctx, cluster, region, shard, &pb.ReplayedRegions{Names: regionNames, AccountIds: chunk}, send)
				if err != nil {
					return nil, newRegionError(cluster, region, err)
				}
				for _, advance := range advances {
					debts[advance.AccountId] = money.AddSaturating(debts[advance.AccountId], advance.Amount)
					funds[advance.AccountId] = max(funds[advance.AccountId], advance.Available)
				}
			}
		}
	}
	for accountID, debt := range debts {
		funds[accountID] -= debt
	}
	return funds, nil
}

// fetchAdvances sends a write without an answer to shard. It uses no account of the record, which may have none there.
func fetchAdvances(ctx context.Context, cluster *config.Cluster, region, shard int, replayed *pb.ReplayedRegions, send SendFunc) ([]*pb.UnpaidAdvance, error) {
	var id string
	for number := 0; id == "" || ids.GetShard(id, cluster.ShardCount) != shard; number++ {
		id = fmt.Sprintf("%s.advances-%d", cluster.Regions[region].Name, number)
	}
	request := &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: id, Id: id, Amount: 1}}}
	results, err := sendBatches(ctx, region, []*Write{{message: &pb.AnsweredWrite{Request: request, ReplayedRegions: replayed}}}, send)
	if err != nil {
		return nil, err
	}
	if results[0].GetOutcome() != pb.ReplayOutcome_unanswered {
		return nil, fmt.Errorf("list the advances of shard %d: %s", shard, results[0].GetMessage())
	}
	return results[0].GetUnpaidAdvances().GetAdvances(), nil
}
