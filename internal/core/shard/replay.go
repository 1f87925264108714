package shard

import (
	"cmp"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/link"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// serveReplay resolves what a replay of one of this region's IDs names, and proposes it.
func (l *Leader) serveReplay(operation *call.Operation) {
	var hold lookup.Hold
	switch {
	case operation.Replay.Reason != pb.Reason_none:
		l.proposeFirstAttempt(operation)
	case operation.Operation == wire.Operation_REFUND:
		l.resolveOriginal(operation)
	case operation.Operation == wire.Operation_CAPTURE && len(operation.Payees) == 0:
		found, err := l.findHold(operation, &hold)
		if l.handleReadError(operation, err) {
			return
		}
		var payees []*pb.Payee
		if found {
			payees = hold.GetPayees()
		}
		l.resolvePayeeList(operation, payees)
	default:
		l.resolvePayees(operation)
	}
}

// lookUpUnanswered answers a replay without an answer from the history. A part of the write proves that it was confirmed.
func (l *Leader) lookUpUnanswered(operation *call.Operation) {
	if l.turn.GetOwner(operation.GetWriteID()) != l.turn.Region {
		l.reply.SendFailure(operation, wire.Code_INVALID, "id %q has no answer, so only its own region can look it up", operation.GetWriteID())
		return
	}
	var record postings.Record
	found, err := l.findPayment(operation.Account, operation.PaymentId, &record)
	if l.handleReadError(operation, err) {
		return
	}
	response, write := wire.NewFailure(wire.Code_NOT_FOUND, ""), &l.buildWrite(operation).Posting
	if found && (record.HasSameBody(write) || (record.IsPartial() && record.IsPartOf(write))) {
		response = &wire.Response{Reason: record.Refusal, Origin: uint32(l.turn.Region), Timestamp: record.Timestamp, HoldDeadline: record.GetAgreedDeadline()}
	}
	if !found {
		response.PaymentChecksum = l.ledger.ComputePaymentChecksum(write)
	}
	response.AccountKey = l.ledger.FindDigestAccountKey(write.AccountID)
	if write.Kind.FollowsHold() && response.Code == wire.Code_OK {
		var hold lookup.Hold
		if found, err = l.findHold(operation, &hold); l.handleReadError(operation, err) {
			return
		}
		response.IsHoldReleased = new(found && l.ledger.Index.IsReleased(&hold))
	}
	if response.ReplayOutcome = pb.ReplayOutcome_unanswered; operation.Replay.ListsPeriodDigests {
		response.PeriodDigests = l.ledger.Restores.ListPeriodDigests()
	}
	if replayed := operation.Replay.ReplayedRegions; replayed != nil {
		l.creditBarrier.AwaitRound(operation.Deadline, func() { l.replyWithAdvances(operation, response, replayed.Names) })
		return
	}
	l.reply(operation, response)
}

// replyWithAdvances adds the unpaid advances to response, once the shard has the replays of regionNames, which may cover them.
func (l *Leader) replyWithAdvances(operation *call.Operation, response *wire.Response, regionNames []string) {
	replayed := operation.Replay.ReplayedRegions
	if len(regionNames) > 0 && l.ledger.Restores.CountDebtors()+len(replayed.AccountIds) > 0 {
		l.barrier.AwaitOwner(operation, regionNames[0]+".replay", func() { l.replyWithAdvances(operation, response, regionNames[1:]) })
		return
	}
	var regionMask uint32
	for _, name := range replayed.Names {
		region, _ := l.turn.Cluster.FindRegion(name)
		regionMask |= 1 << region
	}
	response.UnpaidAdvances = l.ledger.ListUnpaidAdvances(regionMask, replayed.AccountIds)
	l.reply(operation, response)
}

// buildAnswer returns the ledger's form of request.Replay, or nil for an ordinary write.
func (l *Leader) buildAnswer(request *wire.Request) *ledger.Answer {
	replay := request.Replay
	if replay == nil {
		return nil
	}
	answer := &ledger.Answer{Refusal: replay.Reason, Timestamp: replay.Timestamp, HoldDeadline: replay.HoldDeadline, ReturningAmount: replay.ReturningAmount}
	answer.ReconcilesHold, answer.HoldRemaining = replay.HoldRemaining != nil, replay.GetHoldRemaining()
	adjusted := replay.AdjustedHold
	answer.Settlement = ledger.NewSettlement(replay.HoldSettlement, adjusted)
	answer.HoldAmount, answer.HoldStart = cmp.Or(adjusted.GetAmount(), request.Amount), cmp.Or(adjusted.GetTimestamp(), replay.Timestamp)
	answer.HoldTimeout = uint64(cmp.Or(int64(adjusted.GetTimeout().AsDuration()), request.Terms.GetHoldTimeout()))
	answer.OpenMask = l.getOpenMask()
	periods := l.turn.Cluster.Regions[l.turn.Region].Restore.LostPeriods
	if replay.IsUpperBound {
		answer.Bound = ledger.BoundUpper
	} else if !replay.IsSummarized && slices.ContainsFunc(periods[:max(0, len(periods)-1)], func(period config.LostPeriod) bool {
		return period.After < replay.Timestamp && replay.Timestamp <= period.Until
	}) {
		answer.Bound = ledger.BoundLower
	}
	for _, freezeID := range replay.LiftedFreezeIds {
		_, name := ids.Split(freezeID)
		answer.LiftedFreezes = append(answer.LiftedFreezes, postings.Freeze{Origin: l.turn.GetOwner(freezeID), Name: name})
	}
	return answer
}

// computeRequiredShare returns the local share for which a debit must borrow. If the open regions lack only what
// reconstructed debits have taken, a replay into one borrows all of their shares, on which no advance can rely, and the ledger advances the rest.
func (l *Leader) computeRequiredShare(operation *call.Operation, key postings.AccountKey, paidAmount int64) int64 {
	amount, replay := operation.Amount-paidAmount, operation.Replay
	if replay == nil || replay.HoldRemaining != nil || l.turn.Cluster.IsClosed(l.turn.Region) {
		return amount
	}
	advance := max(0, l.ledger.Restores.SumReconstructedDebits(key, replay.Timestamp)-l.ledger.Restores.GetDebt(key))
	available := l.ledger.SumShares(key, l.getOpenMask())
	if available < amount-advance || available <= l.ledger.Accounts.GetShare(key, l.turn.Region) {
		return amount
	}
	return min(amount, available)
}

// deferLateReplay reports whether it has queued a refused replay again, or answered it with a retryable error. In an open region, nothing funds
// it once later replays have taken its money. The refusal has left no record.
func (l *Leader) deferLateReplay(operation *call.Operation, result *ledger.Result) bool {
	key, queuedAmount := l.borrower.GetQueuedDebit(operation)
	amount := l.computeRequiredShare(operation, key, result.PaidAmount)
	switch {
	case l.turn.Cluster.IsClosed(l.turn.Region):
		return false
	case amount < queuedAmount: // A repayment during the wait has lowered the shares, and raised the possible advance.
		l.borrower.EnqueueDebit(operation, key, amount)
	case result.Refusal == pb.Reason_rights_unavailable && amount <= l.ledger.SumShares(key, l.getOpenMask()):
		l.borrower.DequeueDebit(operation)
		l.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "id %q needs rights of account %q that are in the unreachable regions %v",
			operation.GetWriteID(), operation.Account, l.listUnreachableLenders(key))
	default:
		return false
	}
	return true
}

// listUnreachableLenders returns the names of the open regions that have a share of the account key and are unreachable.
func (l *Leader) listUnreachableLenders(key postings.AccountKey) (names []string) {
	for region := range l.turn.RegionCount {
		hasShare := region != l.turn.Region && l.ledger.Accounts.GetShare(key, region) > 0
		if hasShare && !l.turn.Cluster.IsClosed(region) && l.links.GetState(region) == link.Unreachable {
			names = append(names, l.turn.Cluster.Regions[region].Name)
		}
	}
	return names
}

// getOpenMask returns a bit for each open region, or 0 before version.V5.
func (l *Leader) getOpenMask() (mask uint32) {
	for region := range l.turn.RegionCount {
		if l.turn.ClusterVersion >= version.V5 && !l.turn.Cluster.IsClosed(region) {
			mask |= 1 << region
		}
	}
	return mask
}

// newReplayFailure returns the response to a replay that left no record.
func newReplayFailure(operation *call.Operation, result *ledger.Result) *wire.Response {
	cause := fmt.Sprintf("it fails with %v", result.Refusal)
	switch {
	case result.Replay == pb.ReplayOutcome_invalid:
		cause = "its region does not have it, and has had no restore at cluster version 4 or later"
	case result.Replay == pb.ReplayOutcome_ambiguous && operation.Operation == wire.Operation_UNFREEZE:
		cause = "its answer has no timestamp, and so does not list the freezes that it lifted; send a new unfreeze"
	case result.Outcome == ledger.NotReplayed && result.Timestamp != 0:
		cause = fmt.Sprintf("hold_settlement.unlisted_after is %d, expected %d", operation.Replay.HoldSettlement.GetUnlistedAfter(), result.Timestamp)
	case result.Replay == pb.ReplayOutcome_ambiguous && operation.Replay.HoldRemaining != nil:
		cause = "the hold stays released, since an unreplayed write of a summarized period may be a capture, adjustment or void of it"
	case result.Replay == pb.ReplayOutcome_ambiguous:
		cause = "its answer does not tell whether a summary includes it; check the account's entries"
	}
	response := wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf("id %q was not replayed: %s", operation.GetWriteID(), cause))
	if response.ReplayOutcome = result.Replay; result.Outcome == ledger.NotReplayed && result.Timestamp != 0 {
		response.SurvivingTimestamp = new(result.Timestamp)
	}
	return response
}
