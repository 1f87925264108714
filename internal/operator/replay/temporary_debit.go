package replay

import (
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// fundTemporaryDebits sends the unfunded writes of problems again, and returns the remaining problems. Later debits may be in effect already, after
// a fence, a second restore or a replay in a partition, and have taken money that an earlier write had needed only temporarily. So each debit
// names the amount that returns to its account, up to which the ledger advances what it lacks.
func (r *replayer) fundTemporaryDebits(problems []Problem) ([]Problem, error) {
	// The missing money may be in the lost writes of a fenced region. In a restricted one, no write takes money.
	if !slices.ContainsFunc(r.regions, r.cluster.IsClosed) || r.cluster.HasFencedRegion() {
		return problems, nil
	}
	histories, lastDebits, isAnswered := indexHoldHistories(r.answered), map[string]*Write{}, map[writeKey]bool{}
	for _, write := range listParts(r.answered...) {
		if isAnswered[write.getKey()] = true; write.isDebit {
			lastDebits[write.Account] = write
		}
	}
	for hasProgress := true; hasProgress; {
		isUnfunded := map[*Write]bool{}
		for _, problem := range problems {
			isUnfunded[problem.Write] = problem.Outcome == pb.ReplayOutcome_unfunded.String()
		}
		unfunded := slices.DeleteFunc(slices.Clone(r.answered), func(write *Write) bool { return !isUnfunded[write] })
		if err := r.setReturningAmounts(listUnfundedDebits(listParts(unfunded...), histories, lastDebits, isAnswered)); err != nil {
			return nil, err
		}
		// A returning_amount is outdated once one of its credits is applied, so each is sent only once.
		results, err := r.sendOnce(unfunded, false)
		problemCount := len(problems)
		problems = slices.DeleteFunc(problems, func(problem Problem) bool {
			return problem.countIfInEffect(results[problem.Write].GetOutcome(), r.counts)
		})
		if hasProgress = len(problems) < problemCount; err == nil && !hasProgress {
			hasProgress, err = r.expireWhereFundsLack(listParts(unfunded...), lastDebits)
		}
		if err != nil {
			return nil, err
		}
	}
	return problems, nil
}

// expireWhereFundsLack expires the holds that were due at the last debit of each account with an unfunded debit or an unpaid advance. As in
// sendWithExpiries, the lack of money proves that they had expired.
func (r *replayer) expireWhereFundsLack(unfunded []*Write, lastDebits map[string]*Write) (hasExpired bool, _ error) {
	advances, err := r.listUnpaidAdvances()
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
		debit, holdCount := lastDebits[accountID], len(r.holds[accountID])
		if debit == nil || !lacksFunds[accountID] {
			continue
		}
		if err := r.expireDue(debit); err != nil {
			return false, err
		}
		hasExpired = hasExpired || len(r.holds[accountID]) < holdCount
	}
	return hasExpired, nil
}
