package shard

import (
	"cmp"
	"runtime"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/credit"
	"woodhaven.example/escrowdb/internal/wire"
)

// serveWrite takes a write through its steps: forward it to the owner of its ID or resolve its payees, propose it,
// borrow or pass a barrier if the ledger cannot execute it yet, and wait for its credits to watched accounts.
func (l *Leader) serveWrite(operation *call.Operation) {
	switch operation.ProposesMatch = false; {
	case l.ledger.GetPendingSplit() != nil:
		l.pausedWrites = append(l.pausedWrites, operation)
	case l.turn.Cluster.IsClosed(l.turn.Region) && operation.Replay == nil:
		l.turn.Counters["closed_rejections"]++
		l.reply(operation, call.NewClosedFailure(l.turn.Cluster.Regions[l.turn.Region].Name))
	case l.ledger.History.GetLifecycles()[l.turn.Region].State.IsBeforeOpening():
		l.reply(operation, wire.NewJoiningFailure(l.turn.Cluster.Regions[l.turn.Region].Name))
	case l.ledger.History.LacksRetiredHistory(&l.turn.Lifecycles):
		l.reply(operation, call.NewRetiredHistoryFailure())
	case l.isHistoryFull:
		l.rejectForFullHistory(operation)
	case operation.Operation == wire.Operation_SET_HINT:
		l.proposeHint(operation)
	case operation.Replay != nil:
		l.serveReplay(operation)
	case operation.Terms.NeedsPrefix() && l.selectPrefix(operation):
	case l.turn.GetOwner(operation.GetWriteID()) != l.turn.Region:
		l.serveForeignID(operation)
	case operation.Terms.GetMatchAnyRegion() && l.ledger.History.LacksAnySeededHistory():
		// The write may repeat one that the history lacks.
		if !l.replyFromHistory(operation) {
			l.rejectForSeededHistory(operation)
		}
	case l.answerInheritedOpening(operation):
	case l.rejectIfSummarized(operation):
	case l.rejectIfOverdue(operation):
	case operation.Operation == wire.Operation_CAPTURE && len(operation.Payees) == 0:
		l.proposeCapture(operation)
	case operation.Operation == wire.Operation_REFUND:
		l.resolveOriginal(operation)
	case operation.Operation == wire.Operation_UNFREEZE:
		l.proposeUnfreeze(operation)
	case operation.Operation == wire.Operation_CLOSE:
		l.resolveSuccessor(operation)
	case operation.Operation == wire.Operation_TRANSACTION:
		l.resolveLegs(operation)
	default:
		l.resolvePayees(operation)
	}
}

// buildWrite returns the ledger's form of a write. It is valid until the next call.
func (l *Leader) buildWrite(operation *call.Operation) *ledger.Write {
	paymentName := l.getStoredName(operation.PaymentId)
	write := &l.write
	l.nameBuffer = append(l.nameBuffer[:0], paymentName...)
	*write = ledger.Write{Payees: operation.ResolvedPayees, OriginalAmount: operation.OriginalAmount, Posting: postings.Posting{
		Amount: operation.Amount, LocalOnly: operation.LocalOnly, Annotation: operation.Terms.GetAnnotation(),
		AccountID:   append(write.AccountID[:0], operation.Account...),
		PaymentName: postings.NewName(l.nameBuffer), Author: l.buildAuthor(operation), MatchAnyRegion: operation.Terms.GetMatchAnyRegion(),
	}}
	l.detailBuffer = l.detailBuffer[:0]
	switch operation.Operation {
	case wire.Operation_OPEN:
		currency, regions := money.PackCurrency(operation.Currency), operation.Terms.GetRightsRegions()
		shares := l.placer.SplitOpening(currency, operation.Amount, postings.NewRegionList(regions))
		write.Kind, write.OpensFrozen = postings.KindOpening, operation.Frozen
		if region := l.turn.GetPrefixRegion(operation.Account); operation.Frozen && region != l.turn.Region && l.turn.ClusterVersion >= version.V7 {
			write.InheritOpeningFreeze(region)
		}
		l.detailBuffer = postings.AppendOpeningDetail(l.detailBuffer, currency, shares[:], regions...)
	case wire.Operation_SET_RIGHTS_REGIONS:
		write.Kind, l.detailBuffer = postings.KindRightsChange, append(l.detailBuffer, operation.Terms.GetRightsRegions()...)
	case wire.Operation_SET_HINT:
		write.Kind, write.Amount = postings.KindHint, operation.Hint.GetAmount()
		l.detailBuffer = postings.AppendHintDetail(l.detailBuffer, int(operation.Hint.GetRegion()), operation.Hint.GetDurationSeconds())
	case wire.Operation_DEPOSIT:
		write.Kind = postings.KindDeposit
	case wire.Operation_WITHDRAW:
		write.Kind = postings.KindWithdrawal
	case wire.Operation_HOLD:
		timeout := time.Duration(operation.Terms.GetHoldTimeout())
		write.Kind, l.detailBuffer = postings.KindHold, postings.AppendHoldDetail(l.detailBuffer, timeout, operation.Payees)
	case wire.Operation_CAPTURE:
		options := getHoldOptions(operation.Terms)
		write.Kind, l.detailBuffer = postings.KindCapture, postings.AppendCaptureDetail(l.detailBuffer, l.getRelatedName(operation), options, operation.Payees)
	case wire.Operation_ADJUST_HOLD:
		timeout := time.Duration(operation.Terms.GetHoldTimeout())
		write.Kind, l.detailBuffer = postings.KindAdjustment, postings.AppendAdjustmentDetail(l.detailBuffer, l.getRelatedName(operation), timeout)
	case wire.Operation_VOID:
		write.Kind, l.detailBuffer = postings.KindVoid, postings.AppendVoidDetail(l.detailBuffer, l.getRelatedName(operation), getHoldOptions(operation.Terms))
	case wire.Operation_REFUND:
		write.Kind, l.detailBuffer = postings.KindRefund, postings.AppendRefundDetail(l.detailBuffer, l.getRelatedName(operation),
			operation.Payees)
	case wire.Operation_TRANSACTION, wire.Operation_RESERVE:
		l.buildTransactionWrite(operation, write)
	case wire.Operation_CLOSE:
		if write.Kind, l.detailBuffer = postings.KindClosure, append(l.detailBuffer, operation.Payees[0].To...); operation.IsSuccessorClosed {
			write.MarkSuccessorClosed()
		}
	case wire.Operation_FREEZE:
		write.Kind = postings.KindFreeze
		write.RefuseAtFreezeLimit()
	case wire.Operation_UNFREEZE:
		write.Kind = postings.KindUnfreeze
		if freezeID := operation.Terms.GetRelatedId(); freezeID != "" {
			l.detailBuffer = postings.AppendUnfreezeDetail(l.detailBuffer, l.turn.GetPrefixRegion(freezeID), operation.GetRelatedName())
		}
	default:
		write.Kind, l.detailBuffer = postings.KindDebit, postings.AppendPayeeList(l.detailBuffer, operation.Payees)
	}
	write.Detail = l.detailBuffer
	return write
}

// proposeWrite proposes a write whose payees have been resolved. refusal is the reason to record if it cannot be
// executed, and reserve the part of the local share that it must not spend.
func (l *Leader) proposeWrite(operation *call.Operation, refusal pb.Reason, reserve int64) {
	write := l.buildWrite(operation)
	if write.Refusal, write.Reserve = refusal, reserve; operation.Replay != nil {
		write.Answer = l.buildAnswer(operation.Request)
	} else {
		if write.CrossRegion = operation.PaymentId != "" && l.hasWaitedForPeer(operation); refusal == pb.Reason_insufficient_funds {
			write.UncoveredAmount = operation.UncoveredAmount
		}
	}
	if operation.ProposesMatch {
		write.Refusal, write.MatchedRegion, write.ReplacedRegion = postings.RefusalMatched, operation.MatchedRegion, operation.ReplacedRegion
	}
	if err := l.ledger.CollectEvidence(write, l.archiving.GetHorizon()); err != nil {
		// The write starts over in a later turn, since the borrower may be the caller.
		l.reader.AwaitArchive(err, func(error) {
			releaseWatch(operation)
			l.borrower.DequeueDebit(operation)
		})
		l.handleReadError(operation, err)
		return
	}
	if err := l.proposer.AddWrite(write); err != nil {
		l.reply(operation, wire.NewFailure(wire.Code_UNAVAILABLE, err.Error()))
		return
	}
	l.proposed = append(l.proposed, operation)
	l.admission.ObserveProposed(operation)
}

// proposeFirstAttempt proposes a write optimistically. Most are decided by this one commit.
func (l *Leader) proposeFirstAttempt(operation *call.Operation) {
	if needsDecider(operation) {
		l.startTransaction(operation, "")
		return
	}
	operation.ArrivalPosition = l.ledger.History.GetArrivalCount()
	if l.borrower.JoinEarlierAttempt(operation) || l.rejectIfBacklogged(operation) || l.rejectIfStalled(operation) {
		return
	}
	refusal := pb.Reason_none
	if l.turn.GetOwner(operation.Account) == l.turn.Region {
		refusal = pb.Reason_account_not_found
	}
	l.proposeWrite(operation, refusal, l.borrower.GetReserve(operation))
}

// rejectIfBacklogged reports whether it has turned a write away, because the shard of a payee has too many credits waiting.
func (l *Leader) rejectIfBacklogged(operation *call.Operation) bool {
	for _, payee := range operation.ResolvedPayees {
		if l.credits.IsBacklogged(payee.Shard) {
			l.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d, which holds a payee, is not taking credits", payee.Shard)
			return true
		}
	}
	return false
}

// rejectIfStalled reports whether it has answered the retry of a debit that still needs a stalled region.
func (l *Leader) rejectIfStalled(operation *call.Operation) bool {
	failure := l.borrower.FindStalledFailure(operation)
	if failure != nil {
		l.replyAfterFailedLookup(operation, failure)
	}
	return failure != nil
}

// hasWaitedForPeer reports whether this or a recent attempt of a write has waited for another region. A transaction learns that
// from the answers that it has used, since a refusal need not wait for the first payer's reservation.
func (l *Leader) hasWaitedForPeer(operation *call.Operation) bool {
	return operation.CrossRegion || !operation.LocalOnly && operation.Operation != wire.Operation_TRANSACTION && l.deferred.containsWrite(operation, l.getStoredName)
}

func releaseWatch(operation *call.Operation) {
	if release := operation.ReleaseWatch; release != nil {
		operation.ReleaseWatch = nil
		release()
	}
}

func (l *Leader) finishWrite(operation *call.Operation, result *ledger.Result) {
	releaseWatch(operation)
	if result.Outcome == ledger.Paused {
		if l.postponeWrite(operation); l.decider.GetDecision(operation) != nil {
			l.decider.FinishDecision(operation, false)
		}
		return
	}
	if result.Outcome == ledger.Matched {
		l.finishMatchedWrite(operation, result)
		return
	}
	if result.Outcome == ledger.Retiring {
		operation.BlockState = call.Unblocked
		l.borrower.DequeueDebit(operation)
		if l.rejectForRetirement(operation); l.decider.GetDecision(operation) != nil {
			l.decider.FinishDecision(operation, false)
		}
		return
	}
	if l.finishTransactionStep(operation, result) || operation.Replay != nil && l.finishReplay(operation, result) {
		return
	}
	if result.Outcome == ledger.ShareTooSmall && operation.LocalOnly {
		key := result.Account
		l.accountExpiry.expireUpToShare(key, l.ledger.GetClock(), operation.Amount-result.PaidAmount, func(isComplete bool) {
			refusal := pb.Reason_rights_unavailable
			if !isComplete {
				refusal = pb.Reason_none // Another debit may spend the released funds first, while further holds are overdue.
			}
			l.creditBarrier.WatchAccount(key, operation.Deadline, func(release func()) {
				operation.ReleaseWatch = release
				l.proposeWrite(operation, refusal, l.borrower.GetReserve(operation))
			})
		})
		return
	}
	if result.Outcome == ledger.ShareTooSmall {
		l.borrower.EnqueueDebit(operation, result.Account, operation.Amount-result.PaidAmount)
		return
	}
	if result.IsConfirmed() {
		if l.borrower.ObserveDecision(operation, result.Timestamp); operation.Operation == wire.Operation_SET_HINT {
			l.observePostedHint(operation, result.Timestamp)
		}
	}
	l.borrower.DequeueDebit(operation)
	switch result.Outcome {
	case ledger.Decided:
		operation.CrossRegion = result.CrossRegion || l.hasWaitedForPeer(operation)
		response := l.responses.NewValue()
		response.Reason, response.Origin, response.Timestamp, response.ReplayOutcome = result.Refusal, uint32(l.turn.Region), result.Timestamp, result.Replay
		raiseTokenTimestamp(response, result.TokenTimestamp)
		if len(result.Author) > 0 {
			response.TokenName, _ = postings.DecodeAuthor(result.Author)
		}
		if len(result.PayeeID) > 0 {
			l.setCapturePayee(operation, result.PayeeID, response)
		} else if operation.Operation == wire.Operation_HOLD || operation.Operation == wire.Operation_ADJUST_HOLD || operation.Operation == wire.Operation_CLOSE {
			// Neither a hold nor a closure credits an account.
			operation.ResolvedPayees, response.HoldDeadline = nil, result.HoldDeadline
		}
		l.credits.ReplyAfterCredits(operation, response)
	case ledger.Conflict:
		l.replyConflict(operation)
	case ledger.Summarized:
		l.reply(operation, l.newSummarizedFailure(operation.PaymentId))
	case ledger.HistoryMissing:
		l.rejectForSeededHistory(operation)
	case ledger.RemainderRefused:
		l.reply.SendFailure(operation, wire.Code_RESTORED, "id %q: a restore kept %d of its amount, and the other %d fail with %v; "+
			"retry it once that is fixed", operation.PaymentId, result.PaidAmount, operation.Amount-result.PaidAmount, result.Refusal)
	case ledger.AccountUnknown:
		l.barrier.AwaitOwner(operation, operation.Account, func() {
			l.proposeWrite(operation, pb.Reason_account_not_found, l.borrower.GetReserve(operation))
		})
	default:
		l.reply.SendFailure(operation, wire.Code_INVALID, "id %q: this region has opened the limit of %d accounts on shard %d",
			operation.Account, postings.MaxAccountsPerOwner, l.shard)
	}
}

// raiseTokenTimestamp makes the consistency token of response cover timestamp, and keeps the timestamp that its answer shows.
func raiseTokenTimestamp(response *wire.Response, timestamp cut.Timestamp) {
	if timestamp > response.Timestamp {
		response.WriteTimestamp, response.Timestamp = cmp.Or(response.WriteTimestamp, response.Timestamp), timestamp
	}
}

func (l *Leader) replyConflict(operation *call.Operation) {
	scope := ""
	if operation.Terms.GetMatchAnyRegion() {
		scope = ", under this prefix or with match_any_region under another"
	}
	l.reply.SendFailure(operation, wire.Code_CONFLICT, "id %q was already used with another body%s", operation.GetWriteID(), scope)
}

// replyFromHistory reports whether it has taken over operation, which it does unless findOutcome is sure to find no answer.
func (l *Leader) replyFromHistory(operation *call.Operation) bool {
	outcome, err := l.findOutcome(operation)
	if outcome != nil {
		l.replyWithOutcome(operation, outcome)
	}
	return outcome != nil || l.handleReadError(operation, err)
}

// findOutcome returns the answer to a write or a payment lookup from this replica's history, or nil if that does not
// have the ID, or has only a part of the write. For a confirmed transfer it sets the shards of operation.ResolvedPayees. Only
// replyWithOutcome may send the answer, which can be that of describeMatch.
func (l *Leader) findOutcome(operation *call.Operation) (*wire.Response, error) {
	var record postings.Record
	found, err := l.ledger.Index.FindPayment([]byte(operation.Account), l.turn.GetOwner(operation.GetWriteID()), []byte(l.getAnswerName(operation)), &record)
	if !found || record.IsTombstone() {
		return nil, err
	}
	if record.IsMatch() {
		return l.describeMatch(operation, &record), nil
	}
	if record.IsPartial() && operation.Operation != wire.Operation_GET_PAYMENT {
		if record.Kind != postings.KindRefund || operation.Replay != nil {
			return nil, nil
		}
		record.LocalOnly = operation.LocalOnly // A partial refund lacks nothing else.
	}
	response := &wire.Response{Reason: record.Refusal, Origin: uint32(record.Origin), Timestamp: record.Timestamp, HoldDeadline: record.GetAgreedDeadline()}
	if response.TokenName, _ = postings.DecodeAuthor(record.Author); operation.Operation == wire.Operation_GET_PAYMENT {
		response.Payment = l.reader.DescribePayment(&record)
		if response.Payment.DuplicateOf, err = l.reader.FindOriginalID(&record); err != nil {
			return nil, err
		}
	} else if !l.hasBodyOf(operation, &record) ||
		(operation.Replay != nil && record.IsRefused() != (operation.Replay.Reason != pb.Reason_none)) {
		return wire.NewFailure(wire.Code_CONFLICT, ""), nil
	}
	if operation.IsWrite() {
		response.CrossRegion, response.Timestamp = record.CrossRegion, cmp.Or(record.AnswerTimestamp, record.Timestamp)
		if operation.Terms.GetNeedsTwoRegions() { // A retired region no longer counts as one of the two.
			response.Origin = uint32(l.turn.Lifecycles.GetDecider(record.Origin))
		}
	}
	raiseTokenTimestamp(response, record.TokenTimestamp)
	payees := record.GetPayees()
	if transaction := record.DecodeTransaction(); transaction != nil {
		payees, response.Payment = legs.ListChangedAccounts(transaction.Legs), cmp.Or(response.Payment, &pb.Payment{Transaction: transaction})
	}
	l.setPayeeShards(operation, payees)
	if operation.Operation == wire.Operation_CAPTURE && len(operation.Payees) == 0 && !record.IsRefused() {
		l.attachCapturePayees(operation, payees, response)
	}
	return response, nil
}

// setPayeeShards leaves the keys of a lookup unknown, so that it waits for every credit, which a refund must follow. A retry waits only for
// those to watched accounts, like its first attempt.
func (l *Leader) setPayeeShards(operation *call.Operation, payees []*pb.Payee) {
	operation.ResolvedPayees = nil
	for _, payee := range payees {
		resolved, found := l.directory.FindPayee(payee.To)
		if !found || !operation.IsWrite() {
			resolved = ledger.Payee{Shard: l.turn.GetShard(payee.To), Key: credit.UnknownKey}
		}
		operation.ResolvedPayees = append(operation.ResolvedPayees, resolved)
	}
}

// replyWithOutcome sends a decided outcome once this region's reads will show its effects.
func (l *Leader) replyWithOutcome(operation *call.Operation, response *wire.Response) {
	switch {
	case response.Code == wire.Code_CONFLICT:
		l.replyConflict(operation)
	case response.Code != wire.Code_OK:
		l.reply(operation, response)
	case response.Reason == postings.RefusalMatched:
		l.followMatch(operation, int(response.Origin), response.Timestamp)
	case int(response.Origin) != l.turn.Region:
		l.replyAfterCut(operation, response)
	case !l.replyAfterDecider(operation, response):
		l.credits.ReplyAfterCredits(operation, response)
	}
}

// prefetchOperations loads the first operations, which leave the cache while they wait for their commit.
func prefetchOperations(operations []*call.Operation) {
	touched := 0
	for _, operation := range operations[:min(len(operations), accounts.PrefetchBatchSize)] {
		touched |= int(operation.Operation) | len(operation.ResolvedPayees) | operation.UncommittedCredits
	}
	runtime.KeepAlive(touched)
}
