package shard

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/admission"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/transaction"
	"woodhaven.example/escrowdb/internal/wire"
)

func (l *Leader) createTransactionParts() {
	environment := transaction.Environment{Clock: &l.turn.Clock, Topology: &l.turn.Topology, Counters: l.turn.Counters, CallShard: l.callAccountShard}
	l.transactions = admission.NewTransactionQueue(&l.turn.Clock)
	l.decider = transaction.NewDecider(transaction.DeciderOptions{
		Environment: environment, FirstID: postings.MixHash(uint64(l.shard), l.group.GetTerm()), ServeAgain: l.serveOperation,
		ProposeDecision: l.proposeDecision, ReplyWithoutDecision: l.replyWithoutDecision,
	})
	l.participant = transaction.NewParticipant(transaction.ParticipantOptions{
		Environment: environment, Ledger: l.ledger, Proposer: l.proposer, AwaitCredits: l.creditBarrier.AwaitRound, ServeAgain: l.serveOperation,
		ProposeAgain: func(operation *call.Operation) {
			l.proposeWrite(operation, pb.Reason_none, l.getReserveAfterBlock(operation))
		},
		DropWrite: l.borrower.DequeueDebit, HasExclusiveDebit: l.borrower.HasExclusiveDebit,
	})
}

// getReserveAfterBlock returns the reserve of a write's last proposal. The borrower has already counted a debit of its queue.
func (l *Leader) getReserveAfterBlock(operation *call.Operation) int64 {
	if operation.IsQueued {
		return 0
	}
	return l.borrower.GetReserve(operation)
}

// callAccountShard is transaction.Environment.CallShard.
func (l *Leader) callAccountShard(request *wire.Request, deadline time.Duration, done func(response *wire.Response)) {
	l.router.CallShard(l.turn.GetShard(request.Account), request, deadline, func(_ int, response *wire.Response) {
		if l.turn.Err == nil && !l.hasEnded {
			done(response)
		}
	})
}

// needsDecider reports whether operation is a transaction, other than the replay of a refused one.
func needsDecider(operation *call.Operation) bool {
	return operation.Operation == wire.Operation_TRANSACTION && operation.Replay.GetReason() == pb.Reason_none
}

// resolveLegs resolves all accounts of a transaction, which then continues with startTransaction.
func (l *Leader) resolveLegs(operation *call.Operation) {
	l.resolvePayeeList(operation, legs.ListAccounts(operation.Terms.Transaction.Legs))
}

// startTransaction is proposeFirstAttempt for a transaction. missingID is empty if all its accounts exist.
func (l *Leader) startTransaction(operation *call.Operation, missingID string) {
	// A replay must reach every payer, whose part a summary may hide.
	if !l.decider.JoinEarlierAttempt(operation) && (operation.Replay != nil || !l.replyFromHistory(operation)) && !l.rejectIfBacklogged(operation) {
		l.decider.StartAttempt(operation, missingID)
	}
}

func (l *Leader) proposeDecision(operation *call.Operation, refusal pb.Reason) (isProposed bool) {
	count := len(l.proposed)
	l.proposeWrite(operation, refusal, 0)
	return len(l.proposed) > count
}

func (l *Leader) replyWithoutDecision(operation *call.Operation, response *wire.Response) {
	if response.Code != wire.Code_CONFLICT || operation.Replay != nil {
		l.reply(operation, response)
		return
	}
	// If this leader is deposed, the ID that a payer has used may be that of this very transaction.
	l.group.Read(func() {
		if !l.replyFromHistory(operation) {
			l.replyConflict(operation)
		}
	})
}

// buildTransactionWrite is buildWrite for a reservation, for a decision, and for a request that is only compared with the history.
func (l *Leader) buildTransactionWrite(operation *call.Operation, write *ledger.Write) {
	terms, payees := operation.Terms, operation.Payees
	outcome, isConfirmed := terms.Transaction, operation.Replay != nil && !operation.Replay.IsUnanswered && operation.Replay.Reason == pb.Reason_none
	var flags postings.TransactionFlags
	if reservation := terms.Reservation; reservation != nil {
		write.Reservation = &ledger.Reservation{
			ID: reservation.Id, DeciderID: []byte(reservation.DeciderId), MinimumAmount: reservation.MinimumAmount, IsInEffect: reservation.IsInEffect,
		}
		if operation.Shortfall != nil {
			// Only a proof may lower the amount, and not the live shares.
			write.Reservation.Shortfall, write.Reservation.MinimumAmount = *operation.Shortfall, operation.Shortfall.TargetAmount
		} else if operation.LocalOnly {
			write.Reservation.Shortfall = ledger.Shortfall{TargetAmount: operation.Amount, RegionMask: 1 << l.turn.Region}
		}
		if reservation.DeciderId != operation.Account {
			flags = postings.TransactionDelivered
		}
	} else {
		if decision := l.decider.GetDecision(operation); decision != nil {
			outcome, isConfirmed, write.Derived = decision.Transaction, decision.Transaction.RefusedLeg == nil, decision.AmountLimit
		}
		payees, write.Amount = legs.ListPayees(outcome.Legs, operation.Account)
	}
	l.transactionBuffer = postings.AppendTransaction(l.transactionBuffer[:0], outcome, flags, isConfirmed)
	write.Kind, write.Transaction, l.detailBuffer = postings.KindDebit, l.transactionBuffer, postings.AppendPayeeList(l.detailBuffer, payees)
}

// finishTransactionStep is finishWrite for a blocked write, a decided reservation and a decision. It reports whether it has taken over operation.
func (l *Leader) finishTransactionStep(operation *call.Operation, result *ledger.Result) bool {
	var decision *transaction.Decision
	if operation.Operation == wire.Operation_TRANSACTION {
		decision = l.decider.GetDecision(operation)
	}
	if result.Outcome == ledger.Blocked && decision == nil {
		l.participant.BlockWrite(operation, result)
		return true
	}
	switch operation.BlockState = call.Unblocked; {
	case decision != nil:
		l.finishDecision(operation, decision, result)
	case result.Outcome == ledger.Decided && result.Reservation != nil:
		outcome := &wire.ReservationOutcome{
			Amount: result.Reservation.Amount, RightsUnreachable: result.Reservation.RightsUnreachable, AmountLimit: result.Reservation.AmountLimit,
			Clock: result.Timestamp,
		}
		if l.turn.ClusterVersion >= version.V7 {
			if l.borrower.ObserveReservation(operation, outcome.Amount); outcome.Amount < operation.Amount {
				outcome.HistoryMark = l.ledger.GetHistoryMark()
			}
		}
		l.borrower.DequeueDebit(operation)
		l.reply(operation, &wire.Response{Reason: result.Refusal, CrossRegion: l.hasWaitedForPeer(operation), Reservation: outcome})
	default:
		return false
	}
	return true
}

func (l *Leader) finishDecision(operation *call.Operation, decision *transaction.Decision, result *ledger.Result) {
	switch {
	case result.Outcome == ledger.Decided:
		// A payer's part is delivered like a credit, so ResolvedPayees has the payers too.
		l.credits.ReplyAfterCredits(operation, &wire.Response{
			Reason: result.Refusal, Origin: uint32(l.turn.Region), Timestamp: result.Timestamp, ReplayOutcome: result.Replay,
			CrossRegion: result.CrossRegion, Payment: &pb.Payment{Transaction: decision.Transaction},
		})
	case result.Outcome == ledger.Conflict:
		l.replyConflict(operation)
	case operation.Replay != nil && result.Outcome != ledger.Blocked:
		l.reply(operation, newReplayFailure(operation, result))
	case result.Outcome == ledger.Summarized:
		l.reply(operation, l.newSummarizedFailure(operation.PaymentId))
	default:
		l.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "id %q is in use on account %q by an undecided transaction with other legs", operation.PaymentId, operation.Account)
	}
	l.decider.FinishDecision(operation, result.IsConfirmed())
}

// serveDebitRead is serveRead with every confirmed debit of the operation's account, or of the shard if it names none. Where there is a
// reservation, the part of a confirmed transaction may still be in a credit stream.
func (l *Leader) serveDebitRead(operation *call.Operation, respond continuation) {
	l.group.Read(func() {
		key, exists := l.ledger.Accounts.FindAccount([]byte(operation.Account))
		switch reservations := &l.ledger.Reservations; {
		case reservations.IsEmpty(), operation.Account != "" && (!exists || !reservations.HasAccount(key)):
			l.requireToken(operation, respond)
		case operation.Account != "" && l.turn.ClusterVersion >= version.V7:
			l.participant.AwaitParts(key, operation.Deadline, func() { l.requireToken(operation, respond) })
		default:
			l.serveShardRead(operation, respond)
		}
	})
}

// serveOrderedFeedPage waits until the shard has every part that must precede one of its present postings in the feed.
func (l *Leader) serveOrderedFeedPage(operation *call.Operation) {
	var required cut.Vector
	// A cursor at the end must not pass the postings that arrive during the wait, since a later part may precede those.
	operation.ArrivalPosition = l.ledger.History.GetArrivalCount()
	required[l.turn.Region] = l.ledger.Reservations.GetLatestTimestamp()
	l.cuts.waitForCut(operation, required, 0, func() { l.serveFeedPage(operation) })
}

// serveBalanceBound requires that the shard has the account, and the credits that this region confirmed before operation arrived.
func (l *Leader) serveBalanceBound(operation *call.Operation) {
	terms, localArrivalCount := operation.Terms.GetReservation(), l.ledger.History.GetArrivalCount()
	ticket := l.barrier.IssueTicket().ExtendWait(l.turn.Now - time.Duration(terms.GetAgeMs())*time.Millisecond)
	l.barrier.AwaitTicket(operation, ticket, func() {
		outcome, regionMask := new(wire.ReservationOutcome), uint32(0)
		for region := range l.turn.RegionCount {
			if l.barrier.IsCovered(ticket, region) {
				regionMask |= 1 << region
			} else {
				outcome.RightsUnreachable = true
			}
		}
		key, _ := l.ledger.Accounts.FindAccount([]byte(operation.Account))
		var err error
		if outcome.Amount, err = l.ledger.BoundBalance(key, regionMask, terms.GetHistoryMark(), localArrivalCount); err == nil {
			outcome.RecentAmount, err = l.ledger.BoundBalance(key, regionMask, terms.GetRecentMark(), localArrivalCount)
		}
		if !l.handleReadError(operation, err) {
			l.reply(operation, &wire.Response{Reservation: outcome})
		}
	})
}

// serveRelease answers at once, since the Decider does not wait.
func (l *Leader) serveRelease(operation *call.Operation) {
	if key, exists := l.ledger.Accounts.FindAccount([]byte(operation.Account)); exists {
		terms := operation.Terms.GetReservation()
		if terms.GetId() != 0 {
			l.participant.ProposeRelease(key, l.getRelatedName(operation), terms.GetId())
		}
		if terms.GetIsRefused() {
			l.placer.ReturnRights(operation.Account, operation.Terms.GetRelatedId(), terms.GetId())
		}
	}
	l.reply(operation, new(wire.Response))
}

// serveReservationCheck needs a linearizable read, since a later leader may have made the reservation.
func (l *Leader) serveReservationCheck(operation *call.Operation) {
	l.group.Read(func() {
		response := new(wire.Response)
		if terms := operation.Terms.GetReservation(); l.decider.IsActive(terms.GetId()) {
			response.Reservation = new(wire.ReservationOutcome)
		} else if terms.GetPayerId() != "" {
			response.CreditOffset = new(l.ledger.GetCreditBacklog(l.turn.GetShard(terms.PayerId)).GetEnd().Offset)
		}
		l.reply(operation, response)
	})
}

// replyAfterDecider reports whether it has taken over the lookup of a part that another shard has issued. Only that shard can wait for
// the transaction's credits, which a refund must follow. They are committed once a cut covers them, and long ago if a summary hides the first part.
func (l *Leader) replyAfterDecider(operation *call.Operation, response *wire.Response) bool {
	list := response.Payment.GetTransaction().GetLegs()
	if len(list) == 0 || l.turn.GetShard(list[0].From) == l.shard || l.ledger.History.GetCut().Vector[l.turn.Region] >= response.Timestamp {
		return false
	}
	lookup := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: list[0].From, PaymentId: operation.PaymentId}
	l.callAccountShard(lookup, operation.Deadline, func(decided *wire.Response) {
		if decided.Code == wire.Code_OK || decided.Code == wire.Code_NOT_FOUND || decided.Code == wire.Code_RESTORED {
			decided = response
		}
		l.reply(operation, decided)
	})
	return true
}
