package replay

import (
	"context"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// isClosedSinceFence reports whether region has been restored since a fence, and all such regions are restored and closed. An open one could spend the
// money that repays an advance for its lost grant.
func isClosedSinceFence(cluster *config.Cluster, region int) bool {
	var fenceVersion uint64
	for _, other := range cluster.Regions {
		fenceVersion = max(fenceVersion, other.Restore.DownVersion)
	}
	for other := range cluster.Regions {
		if cluster.Regions[other].Restore.Version >= fenceVersion && (!cluster.IsClosed(other) || cluster.Regions[other].Restore.IsFenced()) {
			return false
		}
	}
	return fenceVersion != 0 && cluster.Regions[region].Restore.Version >= fenceVersion
}

// sendEndedHolds is sendWrites for the unfunded writes of problems, after sendEndedHold for the holds among them. That is only for a region
// that satisfies isClosedSinceFence, whose writes may be replayed after later ones of other regions. It returns the remaining problems.
func (h unclosedHolds) sendEndedHolds(
	ctx context.Context, cluster *config.Cluster, answered []*Write, problems []Problem, counts map[string]int, send SendFunc,
) ([]Problem, error) {
	histories := slices.DeleteFunc(listHoldHistories(answered), func(history *holdHistory) bool {
		return !isClosedSinceFence(cluster, history.hold.region) || !slices.ContainsFunc(history.followUps, (*Write).closesHold)
	})
	for {
		var unfunded []*Write
		var others []Problem
		isUnfunded, isUncertain := map[writeKey]bool{}, map[writeKey]bool{}
		for _, problem := range problems {
			if problem.Outcome == pb.ReplayOutcome_unfunded.String() {
				unfunded, isUnfunded[problem.getKey()] = append(unfunded, problem.Write), true
			} else {
				others, isUncertain[problem.getFollowedHold()] = append(others, problem), true
			}
		}
		var remaining []*holdHistory
		appliedCount := 0
		for _, history := range histories {
			if key := history.hold.getKey(); !isUnfunded[key] || isUncertain[key] {
				continue
			}
			count, err := h.sendEndedHold(ctx, history, send)
			if err != nil {
				return nil, newRegionError(cluster, history.hold.region, err)
			}
			if appliedCount += count; count == 0 {
				remaining = append(remaining, history)
			}
		}
		if histories = remaining; appliedCount == 0 {
			return problems, nil
		}
		// The captures may have funded other writes. The applied ones are skipped this time.
		undecided, err := h.sendWrites(ctx, cluster, unfunded, counts, send)
		if err != nil {
			return nil, err
		}
		counts[pb.ReplayOutcome_applied.String()] += appliedCount
		if counts[pb.ReplayOutcome_skipped.String()] -= appliedCount; counts[pb.ReplayOutcome_skipped.String()] <= 0 {
			delete(counts, pb.ReplayOutcome_skipped.String())
		}
		problems = slices.Concat(others, undecided)
	}
}

// sendEndedHold sends an unfunded hold with its settlement, for which the ledger applies it if the account can pay the captures. It then sends
// the follow-ups, which release the rest.
func (h unclosedHolds) sendEndedHold(ctx context.Context, history *holdHistory, send SendFunc) (appliedCount int, _ error) {
	hold := history.hold
	results, err := sendBatches(ctx, hold.region, []*Write{{message: &pb.AnsweredWrite{
		Request: hold.message.Request, Answer: hold.message.Answer, HoldRemaining: new(int64), HoldSettlement: history.computeSettlement(0),
	}}}, send)
	if err != nil || results[0].GetOutcome() == pb.ReplayOutcome_unfunded {
		return 0, err
	}
	results, err = h.sendWithExpiries(ctx, hold.region, history.followUps, send)
	return 1 + len(slices.DeleteFunc(results, func(result *pb.ReplayResult) bool { return result.GetOutcome() != pb.ReplayOutcome_applied })), err
}
