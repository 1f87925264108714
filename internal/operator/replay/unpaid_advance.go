package replay

import (
	"fmt"
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/node/server"
)

// listUnpaidAdvances returns a problem for each account that owes r.regions more than its shares in them, from which the opening repays them.
func (r *replayer) listUnpaidAdvances() (problems []Problem, _ error) {
	funds, err := r.fetchFunds(nil)
	for _, accountID := range slices.Sorted(maps.Keys(funds)) {
		if funds[accountID] < 0 {
			problems = append(problems, Problem{&Write{Account: accountID}, UnpaidAdvance, fmt.Sprintf(
				"no replayed write repays %d of its advances, which its next credits will; add the record of its funding, and replay again", -funds[accountID])})
		}
	}
	return problems, err
}

// fetchFunds returns the shares in r.regions, less the debts to them, of the known ones of accountIDs. If that is empty, it does so for all debtors.
func (r *replayer) fetchFunds(accountIDs []string) (map[string]int64, error) {
	regions := slices.DeleteFunc(slices.Clone(r.regions), func(region int) bool { return r.cluster.Regions[region].Restore.Count == 0 })
	var regionNames []string
	for _, region := range regions {
		regionNames = append(regionNames, r.cluster.Regions[region].Name)
	}
	byShard := make([][]string, r.cluster.ShardCount)
	for _, accountID := range accountIDs {
		shard := ids.GetShard(accountID, r.cluster.ShardCount)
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
				advances, err := r.fetchAdvances(region, shard, &pb.ReplayedRegions{Names: regionNames, AccountIds: chunk})
				if err != nil {
					return nil, err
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

func (r *replayer) fetchAdvances(region, shard int, replayed *pb.ReplayedRegions) ([]*pb.UnpaidAdvance, error) {
	result, err := r.callShard(region, shard, &pb.AnsweredWrite{ReplayedRegions: replayed})
	return result.GetUnpaidAdvances().GetAdvances(), err
}

// callShard sends the options of message to shard, with a write that has no answer. It uses no account of the record, which may have none there.
func (r *replayer) callShard(region, shard int, message *pb.AnsweredWrite) (*pb.ReplayResult, error) {
	var id string
	for number := 0; id == "" || ids.GetShard(id, r.cluster.ShardCount) != shard; number++ {
		id = fmt.Sprintf("%s.advances-%d", r.cluster.Regions[region].Name, number)
	}
	message.Request = &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: id, Id: id, Amount: 1}}}
	results, err := r.sendBatches(&Write{region: region, message: message})
	if err != nil {
		return nil, err
	}
	if results[0].GetOutcome() != pb.ReplayOutcome_unanswered {
		return nil, fmt.Errorf("call shard %d: %s", shard, results[0].GetMessage())
	}
	return results[0], nil
}
