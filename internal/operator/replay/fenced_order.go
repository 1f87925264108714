package replay

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/wire"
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

// fundAfterFence sends the unfunded writes of problems again, and returns the remaining problems. That is only for the regions that satisfy
// isClosedSinceFence, whose writes may be replayed after later ones of other regions. Those can have taken money that an earlier write had
// needed only temporarily. So each debit names the amount that returns to its account, up to which the ledger advances what it lacks.
func (h unclosedHolds) fundAfterFence(
	ctx context.Context, cluster *config.Cluster, regions []int, answered []*Write, problems []Problem, counts map[string]int, send SendFunc,
) ([]Problem, error) {
	regions = slices.DeleteFunc(slices.Clone(regions), func(region int) bool { return !isClosedSinceFence(cluster, region) })
	if len(regions) == 0 {
		return problems, nil
	}
	answered = slices.DeleteFunc(slices.Clone(answered), func(write *Write) bool { return !slices.Contains(regions, write.region) })
	histories, lastDebits := map[writeKey]*holdHistory{}, map[string]*Write{}
	for _, history := range listHoldHistories(answered) {
		histories[history.hold.getKey()] = history
	}
	for _, write := range answered {
		if write.mayNeedFunds {
			lastDebits[write.Account] = write
		}
	}
	for hasProgress := true; hasProgress; {
		isUnfunded := map[*Write]bool{}
		for _, problem := range problems {
			isUnfunded[problem.Write] = problem.Outcome == pb.ReplayOutcome_unfunded.String()
		}
		unfunded := slices.DeleteFunc(slices.Clone(answered), func(write *Write) bool { return !isUnfunded[write] })
		setReturningAmounts(unfunded, histories, lastDebits)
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

// setReturningAmounts takes the unfunded writes in the order of their timestamps. It sets the returning_amount of each debit to the later
// credits of its account among them, plus what its hold has released by the account's last debit.
func setReturningAmounts(unfunded []*Write, histories map[writeKey]*holdHistory, lastDebits map[string]*Write) {
	credits, isCredited := map[string]int64{}, map[writeKey]bool{}
	for _, write := range slices.Backward(unfunded) {
		if !write.mayNeedFunds {
			continue
		}
		request, payees, returning := write.message.Request, write.payees, credits[write.Account]
		history := cmp.Or(histories[write.getKey()], histories[write.getFollowedHold()])
		switch {
		case history == nil:
		case write.operation != wire.Operation_CAPTURE:
			settlement := history.computeSettlement(0)
			retained := settlement.Captured
			if settlement.State == pb.HoldState_open && history.getDeadline() > lastDebits[write.Account].timestamp {
				retained = max(retained, history.getAmount())
			}
			amount := cmp.Or(request.GetCreateHold().GetAmount(), request.GetAdjustHold().GetAmount())
			returning = money.AddSaturating(returning, max(0, amount-retained))
		case len(payees) == 0:
			payees = []*pb.Payee{{To: history.hold.payees[0].To, Amount: write.capturedAmount}}
		}
		write.message.ReturningAmount = &returning
		// A write can have several lines.
		if write.isPayment() && !isCredited[write.getKey()] {
			for _, payee := range payees {
				credits[payee.To] = money.AddSaturating(credits[payee.To], payee.Amount)
			}
		}
		isCredited[write.getKey()] = true
	}
}
