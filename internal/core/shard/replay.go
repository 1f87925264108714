package shard

import (
	"cmp"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// serveReplay is serveWrite for a replay. Only a closed region applies a lost write, since a new one may have taken its money otherwise.
// A restricted one still takes what ends its restriction, and changes no balance: summarized writes, refusals and the states of holds.
func (l *Leader) serveReplay(operation *call.Operation) {
	replay, cluster := operation.Replay, l.turn.Cluster
	if replay.MatchedRegion != nil {
		l.replayMatch(operation)
		return
	}
	if replay.ShareForwarding != nil {
		l.reply.SendFailure(operation, wire.Code_INVALID, "%s", wire.ShareForwardingRejection)
		return
	}
	if replay.ClosedAccountQuery != nil {
		l.group.Read(func() { l.serveClosedAccountQuery(operation) })
		return
	}
	if replay.IsUnanswered {
		l.group.Read(func() { l.lookUpUnanswered(operation) })
		return
	}
	isRestricted := cluster.Regions[l.turn.Region].Restore.State == config.RestoreRestricted
	isSummarized, isAmbiguous := l.ledger.LocateAnswer(&l.buildWrite(operation).Posting, l.buildAnswer(operation.Request))
	switch {
	case l.turn.GetOwner(operation.GetWriteID()) != l.turn.Region:
		l.serveForeignID(operation)
	case needsDecider(operation) && (cluster.IsClosed(l.turn.Region) || isRestricted):
		l.resolveLegs(operation)
	case cluster.IsClosed(l.turn.Region) || isRestricted && (isSummarized || operation.Terms.GetReservation().GetIsInEffect() || replay.Reason != pb.Reason_none || replay.HoldRemaining != nil):
		l.proposeReplay(operation)
	default:
		result := &ledger.Result{Replay: pb.ReplayOutcome_lost}
		if isSummarized || isAmbiguous {
			result.Replay = pb.ReplayOutcome_ambiguous
		}
		l.group.Read(func() {
			if !l.replyFromHistory(operation) {
				l.reply(operation, newReplayFailure(operation, result))
			}
		})
	}
}

// proposeReplay resolves what a replay of one of this region's IDs names, and proposes it.
func (l *Leader) proposeReplay(operation *call.Operation) {
	var hold lookup.Hold
	switch _, name := ids.Split(operation.PaymentId); {
	case operation.Replay.Reason != pb.Reason_none:
		l.proposeFirstAttempt(operation)
	case ids.IsForwardingName(name):
		// Ahead of the credit that funds it, the transfer would borrow, and so change the shares from which a further replay plans.
		l.creditBarrier.AwaitRound(operation.Deadline, func() { l.resolvePayees(operation) })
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
	if found = found && !record.IsMatch(); found && (record.HasSameBody(write) || (record.IsPartial() && record.IsPartOf(write))) {
		response = &wire.Response{Reason: record.Refusal, Origin: uint32(l.turn.Region), Timestamp: record.Timestamp, HoldDeadline: record.GetAgreedDeadline()}
		if record.IsTransactionPart() {
			response.Payment = &pb.Payment{Transaction: record.DecodeTransaction()}
		}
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

// buildAnswer returns the ledger's form of request.Replay.
func (l *Leader) buildAnswer(request *wire.Request) *ledger.Answer {
	replay := request.Replay
	answer := &ledger.Answer{Refusal: replay.Reason, Timestamp: replay.Timestamp, HoldDeadline: replay.HoldDeadline, ReturningAmount: replay.ReturningAmount}
	answer.ReconcilesHold, answer.HoldRemaining = replay.HoldRemaining != nil, replay.GetHoldRemaining()
	adjusted := replay.AdjustedHold
	answer.Settlement = ledger.NewSettlement(replay.HoldSettlement, adjusted, l.getStoredName)
	answer.HoldAmount, answer.HoldStart = cmp.Or(adjusted.GetAmount(), request.Amount), cmp.Or(adjusted.GetTimestamp(), replay.Timestamp)
	answer.HoldTimeout = uint64(cmp.Or(int64(adjusted.GetTimeout().AsDuration()), request.Terms.GetHoldTimeout()))
	for region := range l.turn.RegionCount {
		if !l.turn.Cluster.IsClosed(region) {
			answer.OpenMask |= 1 << region
		}
	}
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
		answer.LiftedFreezes = append(answer.LiftedFreezes, postings.Freeze{Origin: l.turn.GetPrefixRegion(freezeID), Name: name})
	}
	return answer
}

// finishReplay reports whether it has taken over operation, which it does unless the ledger has decided it or found a conflict.
func (l *Leader) finishReplay(operation *call.Operation, result *ledger.Result) bool {
	switch {
	case result.Outcome == ledger.ShareTooSmall: // It borrows even with local_only, since its rights may have been in a lost grant.
		l.borrower.EnqueueDebit(operation, result.Account, operation.Amount-result.PaidAmount)
	case result.Outcome != ledger.Decided && result.Replay != pb.ReplayOutcome_outcome_unspecified:
		l.borrower.DequeueDebit(operation)
		l.reply(operation, newReplayFailure(operation, result))
	default:
		return false
	}
	return true
}

// newReplayFailure returns the response to a replay that left no record.
func newReplayFailure(operation *call.Operation, result *ledger.Result) *wire.Response {
	cause := fmt.Sprintf("it fails with %v", result.Refusal)
	switch {
	case result.Replay == pb.ReplayOutcome_lost:
		cause = "its region has been opened since the restore; a new attempt is decided anew"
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
