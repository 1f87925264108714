package replay

import (
	"maps"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

func (p Problem) isUnfunded() bool { return p.Outcome == pb.ReplayOutcome_unfunded.String() }

// findForwardingEnds takes answered writes in the order of their timestamps. It returns the freezes and closures that follow a closure of
// their account in their region. That region had forwarded its share until then, and cannot repeat that afterwards.
func findForwardingEnds(writes []*Write) map[*Write]bool {
	type shareKey struct {
		account string
		region  int
	}
	firstClosureIDs, ends := map[shareKey]string{}, map[*Write]bool{}
	for _, write := range writes {
		if write.message.Answer.Status != pb.Status_confirmed || write.operation != wire.Operation_CLOSE && write.operation != wire.Operation_FREEZE {
			continue
		}
		key := shareKey{write.Account, write.region}
		if firstID := firstClosureIDs[key]; firstID != "" && firstID != write.ID {
			ends[write] = true
		} else if write.operation == wire.Operation_CLOSE {
			firstClosureIDs[key] = write.ID
		}
	}
	return ends
}

// mayNeedShare reports whether a debit or a hold of an account may still need its share, which must then not be forwarded. The result stays true,
// since the share then has the money of several successors, which only forwardDeficits divides.
func (r *replayer) mayNeedShare(accountID string) bool {
	r.keepsShare[accountID] = r.keepsShare[accountID] || len(r.holds[accountID]) > 0
	return r.keepsShare[accountID]
}

// sendWithForwarding is sendWithExpiries, but forwards the share of an account before each write of r.endsForwarding, and at each of
// r.lateRestrictions.
func (r *replayer) sendWithForwarding(writes []*Write) (results []*pb.ReplayResult, _ error) {
	for len(results) < len(writes) {
		first, end := writes[len(results)], len(results)+1
		if _, err := r.forwardBefore(first.region, first.timestamp); err != nil {
			return nil, err
		}
		if r.endsForwarding[first] && r.cluster.IsClosed(first.region) && !r.mayNeedShare(first.Account) {
			message := &pb.AnsweredWrite{ShareForwarding: &pb.ShareForwarding{OnlyAccountId: first.Account}}
			if _, err := r.callShard(first.region, ids.GetShard(first.Account, r.cluster.ShardCount), message); err != nil {
				return nil, err
			}
		}
		for end < len(writes) && !r.endsForwarding[writes[end]] && !r.followsLateRestriction(first.region, writes[end].timestamp) {
			end++
		}
		sent, err := r.sendWithExpiries(writes[len(results):end])
		if err != nil {
			return nil, err
		}
		for _, result := range sent {
			for _, part := range listParts(writes[len(results)]) {
				if result.GetOutcome() == pb.ReplayOutcome_unfunded {
					r.keepsShare[part.Account] = true
				}
			}
			results = append(results, result)
		}
	}
	return results, nil
}

// forwardShares makes the closed regions forward their shares of the closed accounts if a write or an advance lacks money, which a lost
// forwarding transfer may have brought. No record has those transfers. An account with an unfunded write of its own keeps its shares, since
// its debits in a region precede its forwarding there.
func (r *replayer) forwardShares(problems []Problem) (hasForwarded bool, err error) {
	// The missing money may be in the lost writes of a fenced region.
	if !slices.ContainsFunc(r.regions, r.cluster.IsClosed) || r.cluster.HasFencedRegion() {
		return false, nil
	}
	if !slices.ContainsFunc(problems, Problem.isUnfunded) {
		if advances, err := r.listUnpaidAdvances(); len(advances) == 0 {
			return false, err
		}
	}
	isUnfunded := map[string]bool{}
	for _, problem := range problems {
		for _, part := range listParts(problem.Write) {
			if problem.isUnfunded() {
				isUnfunded[part.Account] = true
			}
		}
	}
	isExcepted, restrictions := maps.Clone(isUnfunded), map[int]map[string]*pb.LateRestriction{}
	for _, region := range r.regions {
		if restrictions[region], err = r.listLateRestrictions(region); err != nil {
			return false, err
		}
		for accountID := range restrictions[region] {
			isExcepted[accountID] = true
		}
	}
	// An account with a late restriction comes last, since its money may belong to an earlier successor.
	if hasForwarded, err = r.forwardAllExcept(isExcepted); hasForwarded || err != nil || len(isExcepted) == len(isUnfunded) {
		return hasForwarded, err
	}
	if hasForwarded, err = r.forwardDeficits(problems, isUnfunded, restrictions); hasForwarded || err != nil {
		return hasForwarded, err
	}
	return r.forwardAllExcept(isUnfunded)
}

// forwardAllExcept forwards the other closed accounts under their present freezes and closures.
func (r *replayer) forwardAllExcept(isExcepted map[string]bool) (hasForwarded bool, _ error) {
	exceptIDs := make([][]string, r.cluster.ShardCount)
	for _, accountID := range slices.Sorted(maps.Keys(isExcepted)) {
		shard := ids.GetShard(accountID, r.cluster.ShardCount)
		exceptIDs[shard] = append(exceptIDs[shard], accountID)
	}
	// Each pass moves the money one step along a chain of successors.
	for hasProgress := true; hasProgress; hasForwarded = hasForwarded || hasProgress {
		hasProgress = false
		for _, region := range r.regions {
			for shard, accountIDs := range exceptIDs {
				if !r.cluster.IsClosed(region) || len(accountIDs) > server.MaxExceptAccountIDs {
					continue
				}
				result, err := r.callShard(region, shard, &pb.AnsweredWrite{ShareForwarding: &pb.ShareForwarding{ExceptAccountIds: accountIDs}})
				if err != nil {
					return false, err
				}
				hasProgress = hasProgress || result.GetForwardedCount() > 0
			}
		}
	}
	return hasForwarded, nil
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
