package replay

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// No client has a record of a forwarding transfer, and a closed region makes none. So the replay applies all writes first, with advances
// for the money that a forwardingPlan will bring, and then forwards once. The plan disregards the transfers of earlier runs, and the replay
// posts only the difference, in either direction. So a run with a fuller record ends as if it had been the first.

func (p Problem) isUnfunded() bool { return p.Outcome == pb.ReplayOutcome_unfunded.String() }

// forwardShares makes the missing transfers of the closed accounts, and sets r.inferredForwardings and r.unprovenForwardings. The plan also covers
// the holds that problems could not reserve again, which get no advance, nor does a debit while a region is fenced.
// It returns a problem for each transfer that has failed.
func (r *replayer) forwardShares(problems []Problem) (hasForwarded bool, failures []Problem, _ error) {
	reservations := map[string]int64{}
	for _, problem := range problems {
		if problem.isUnfunded() {
			reservations[problem.Account] = addAmounts(reservations[problem.Account], problem.message.GetHoldRemaining())
		}
	}
	snapshot, err := r.fetchClosureSnapshot(nil)
	if err != nil {
		return false, nil, err
	}
	plan := planForwarding(snapshot, nil)
	plan.coverDebits(reservations)
	if r.cluster.HasFencedRegion() {
		histories, lastDebits, isAnswered := r.indexAnswered()
		// In timestamp order, since an earlier debit can fund a later one.
		for _, debit := range listUnfundedDebits(listParts(r.listUnfunded(problems)...), histories, lastDebits, isAnswered) {
			plan.coverDebits(map[string]int64{debit.Account: max(0, addAmounts(debit.spent, debit.released))})
		}
	}
	r.inferredForwardings, r.unprovenForwardings = plan.listInferredForwardings(), plan.listUnprovenForwardings()
	writes, err := r.createForwardingWrites(snapshot, plan.listMissingTransfers())
	if err != nil {
		return false, nil, err
	}
	results, err := r.sendOnce(writes, false)
	for _, write := range writes {
		if result := results[write]; write.countIfInEffect(result.GetOutcome(), map[string]int{}) {
			hasForwarded = true
		} else {
			failures = append(failures, Problem{write, result.GetOutcome().String(), result.GetMessage()})
		}
	}
	return hasForwarded, failures, err
}

// createForwardingWrites divides each of transfers among the regions that have the payer's money.
//
// The number in each ID follows the restore's timestamp and the payer's earlier transfers. So a repeated request has no effect, a later run
// recognizes the transfer, and the shard's clock, which names the transfers after the opening, has passed it.
func (r *replayer) createForwardingWrites(snapshot *closureSnapshot, transfers []plannedTransfer) (writes []*Write, _ error) {
	lastNumbers := map[shareKey]uint64{}
	for _, transfer := range snapshot.transfers {
		key := shareKey{transfer.payerID, transfer.region}
		lastNumbers[key] = max(lastNumbers[key], transfer.number)
	}
	for _, transfer := range transfers {
		payer, payee := snapshot.accounts[transfer.payerID], snapshot.accounts[transfer.payeeID]
		for index, history := range snapshot.histories {
			amount, key := transfer.amount, shareKey{payer.id, history.region}
			if index < len(snapshot.histories)-1 {
				amount = min(amount, payer.funds[history.region])
			}
			if amount <= 0 {
				continue
			}
			transfer.amount, lastNumbers[key] = transfer.amount-amount, max(lastNumbers[key], history.getRestoreTimestamp())+1
			payer.funds[history.region], payee.funds[history.region] = addAmounts(payer.funds[history.region], -amount), addAmounts(payee.funds[history.region], amount)
			write, err := newWrite(r.cluster, &pb.AnsweredWrite{
				Request: &pb.Operation{Request: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{
					AccountId: payer.id, Id: history.name + "." + ids.FormatForwardingName(lastNumbers[key]), To: payee.id, Amount: amount, Reference: transfer.closure.id,
				}}},
				Answer: &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: lastNumbers[key]}, IsForwarding: new(true),
			})
			if err != nil {
				return nil, err
			}
			writes = append(writes, write)
		}
	}
	slices.SortStableFunc(writes, func(a, b *Write) int { return cmp.Compare(a.region, b.region) })
	// In a cycle, one transfer precedes those that fund it.
	laterCredits := map[string]int64{}
	for _, write := range slices.Backward(writes) {
		write.setReturningAmount(laterCredits[write.Account])
		laterCredits[write.payees[0].To] = addAmounts(laterCredits[write.payees[0].To], write.payees[0].Amount)
	}
	return writes, nil
}

// resendUnfunded sends the unfunded writes of problems again, and returns the remaining problems.
func (r *replayer) resendUnfunded(problems []Problem) ([]Problem, error) {
	var unfunded []*Write
	for _, problem := range problems {
		if problem.isUnfunded() {
			// A returning_amount is outdated once the account has had a credit.
			problem.message.ReturningAmount, problem.message.ReturningAmounts = nil, nil
			unfunded = append(unfunded, problem.Write)
		}
	}
	slices.SortStableFunc(unfunded, compareTimestamps)
	remaining, err := r.sendWrites(unfunded, r.counts)
	return append(slices.DeleteFunc(problems, Problem.isUnfunded), remaining...), err
}
