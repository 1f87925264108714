package replay

import (
	"maps"
	"slices"
)

// fundTemporaryDebits sends the unfunded writes of problems again, and returns the remaining problems. Later debits may be in effect already, after
// a fence, a second restore or a replay in a partition, and have taken money that an earlier write had needed only temporarily. So each debit
// names the amount that returns to its account, up to which the ledger advances what it lacks.
func (r *replayer) fundTemporaryDebits(problems []Problem) ([]Problem, error) {
	// The missing money may be in the lost writes of a fenced region. In a restricted one, no write takes money.
	if !slices.ContainsFunc(r.regions, r.cluster.IsClosed) || r.cluster.HasFencedRegion() {
		return problems, nil
	}
	histories, lastDebits, isAnswered := r.indexAnswered()
	for hasProgress := true; hasProgress; {
		unfunded := r.listUnfunded(problems)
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

// indexAnswered returns the last arguments of listUnfundedDebits.
func (r *replayer) indexAnswered() (histories map[writeKey]*holdHistory, lastDebits map[string]*Write, isAnswered map[writeKey]bool) {
	lastDebits, isAnswered = map[string]*Write{}, map[writeKey]bool{}
	for _, write := range listParts(r.answered...) {
		if isAnswered[write.getKey()] = true; write.isDebit {
			lastDebits[write.Account] = write
		}
	}
	histories = indexHoldHistories(r.answered)
	for _, history := range histories {
		deadline, periods := history.deadlineWrite.message.Answer.HoldDeadline, r.cluster.Regions[history.hold.region].Restore.LostPeriods
		history.isOverdue = deadline != nil && len(periods) > 0 && *deadline <= periods[len(periods)-1].Until
	}
	return histories, lastDebits, isAnswered
}

// listUnfunded returns those of r.answered that problems has as unfunded.
func (r *replayer) listUnfunded(problems []Problem) []*Write {
	isUnfunded := map[*Write]bool{}
	for _, problem := range problems {
		isUnfunded[problem.Write] = problem.isUnfunded()
	}
	return slices.DeleteFunc(slices.Clone(r.answered), func(write *Write) bool { return !isUnfunded[write] })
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
