package replay

import (
	"context"
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// fundTemporaryDebits sends the unfunded writes of problems again, and returns the remaining problems. Later debits may be in effect already, after
// a fence, a second restore or a replay in a partition, and have taken money that an earlier write had needed only temporarily. So each debit
// names the amount that returns to its account, up to which the ledger advances what it lacks.
func (h unclosedHolds) fundTemporaryDebits(
	ctx context.Context, cluster *config.Cluster, regions []int, answered []*Write, problems []Problem, counts map[string]int, send SendFunc,
) ([]Problem, error) {
	// The missing money may be in the lost writes of a fenced region. In a restricted one, no write takes money.
	if !slices.ContainsFunc(regions, cluster.IsClosed) || cluster.HasFencedRegion() {
		return problems, nil
	}
	histories, lastDebits, isAnswered := map[writeKey]*holdHistory{}, map[string]*Write{}, map[writeKey]bool{}
	for _, history := range listHoldHistories(answered) {
		histories[history.hold.getKey()] = history
	}
	for _, write := range answered {
		if isAnswered[write.getKey()] = true; write.mayNeedFunds {
			lastDebits[write.Account] = write
		}
	}
	for hasProgress := true; hasProgress; {
		isUnfunded := map[*Write]bool{}
		for _, problem := range problems {
			isUnfunded[problem.Write] = problem.Outcome == pb.ReplayOutcome_unfunded.String()
		}
		unfunded := slices.DeleteFunc(slices.Clone(answered), func(write *Write) bool { return !isUnfunded[write] })
		if err := setReturningAmounts(ctx, cluster, regions, listUnfundedDebits(unfunded, histories, lastDebits, isAnswered), send); err != nil {
			return nil, err
		}
		// A returning_amount is outdated once one of its credits is applied, so each is sent only once.
		isInEffect, err := sendOnce(ctx, cluster, unfunded, counts, send)
		problems = slices.DeleteFunc(problems, func(problem Problem) bool { return isInEffect[problem.Write] })
		if hasProgress = len(isInEffect) > 0; err == nil && !hasProgress {
			hasProgress, err = h.expireWhereFundsLack(ctx, cluster, regions, unfunded, lastDebits, send)
		}
		if err != nil {
			return nil, err
		}
	}
	return problems, nil
}

// sendOnce is one pass of sendWrites without expiries. It returns the writes that are in effect.
func sendOnce(ctx context.Context, cluster *config.Cluster, writes []*Write, counts map[string]int, send SendFunc) (map[*Write]bool, error) {
	isInEffect := map[*Write]bool{}
	for _, queue := range splitByRegion(writes) {
		results, err := sendBatches(ctx, queue[0].region, queue, send)
		if err != nil {
			return nil, newRegionError(cluster, queue[0].region, err)
		}
		for index, result := range results {
			if queue[index].countIfInEffect(result.GetOutcome(), counts) {
				isInEffect[queue[index]] = true
			}
		}
	}
	return isInEffect, nil
}

// expireWhereFundsLack expires the holds that were due at the last debit of each account with an unfunded debit or an unpaid advance. As in
// sendWithExpiries, the lack of money proves that they had expired.
func (h unclosedHolds) expireWhereFundsLack(
	ctx context.Context, cluster *config.Cluster, regions []int, unfunded []*Write, lastDebits map[string]*Write, send SendFunc,
) (hasExpired bool, _ error) {
	advances, err := listUnpaidAdvances(ctx, cluster, regions, send)
	if err != nil {
		return false, err
	}
	lacksFunds := map[string]bool{}
	for _, advance := range advances {
		lacksFunds[advance.Account] = true
	}
	for _, write := range unfunded {
		lacksFunds[write.Account] = lacksFunds[write.Account] || write.mayNeedFunds
	}
	for _, accountID := range slices.Sorted(maps.Keys(lacksFunds)) {
		debit, holdCount := lastDebits[accountID], len(h[accountID])
		if debit == nil || !lacksFunds[accountID] {
			continue
		}
		if err := h.expireDue(ctx, debit, send); err != nil {
			return false, newRegionError(cluster, debit.region, err)
		}
		hasExpired = hasExpired || len(h[accountID]) < holdCount
	}
	return hasExpired, nil
}
