package shard

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/shard/admission"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// ServeCall starts to serve a request.
func (l *Leader) ServeCall(from call.Caller, received *wire.Call) {
	if received.Request == nil {
		return
	}
	if !from.IsRegion && from.Node == l.turn.Node {
		l.proposer.ObserveClientRequest()
	}
	operation := l.operations.NewValue()
	*operation = call.Operation{
		Request: received.Request, Caller: from, CallID: received.Id, Times: received.Times.StampArrival(l.turn.Now),
		Deadline: l.turn.Now + time.Duration(received.TimeoutMs)*time.Millisecond, WaitedMs: received.WaitedMs,
	}
	if !operation.IsWrite() {
		if l.admission.ObserveOtherCall(); !l.expireHoldsForRead(operation) {
			l.serveOperation(operation)
		}
		return
	}
	var decision admission.Decision
	if operation.Operation == wire.Operation_TRANSACTION || operation.Operation == wire.Operation_CLOSE { // Both first wait for another shard.
		decision = l.transactions.AdmitTransaction(operation)
	} else {
		decision = l.admission.AdmitWrite(operation)
	}
	switch decision {
	case admission.Serve:
		l.serveOperation(operation)
	case admission.Queued:
		l.turn.Counters["writes_queued"]++
	case admission.Reject:
		l.turn.Counters["overload_rejections"]++
		l.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d has %d writes queued, and this client has its share of them", l.shard,
			l.admission.CountWaiting()+l.transactions.CountWaiting())
	}
}

func (l *Leader) serveQueuedWrites() {
	for _, operation := range l.transactions.ReleaseTransactions() {
		l.serveOperation(operation)
	}
	for operations := range slices.Chunk(l.admission.ReleaseWrites(), accounts.PrefetchBatchSize) {
		PrefetchCalls(l.directory, operations)
		for _, operation := range operations {
			l.serveOperation(operation)
		}
	}
}

// handleReadError reports whether err has ended this attempt of operation. After a miss in the archive's cache, it starts over.
func (l *Leader) handleReadError(operation *call.Operation, err error) bool {
	return err != nil && l.reader.HandleError(operation, err, l.serveOperation)
}

func (l *Leader) serveOperation(operation *call.Operation) {
	if l.isDisputed() {
		l.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "the leader of shard %d differs from another replica, and no third replica has confirmed it", l.shard)
		return
	}
	switch operation.Operation {
	case wire.Operation_OPEN, wire.Operation_DEPOSIT, wire.Operation_WITHDRAW, wire.Operation_TRANSFER,
		wire.Operation_HOLD, wire.Operation_ADJUST_HOLD, wire.Operation_CAPTURE, wire.Operation_VOID, wire.Operation_REFUND,
		wire.Operation_FREEZE, wire.Operation_UNFREEZE, wire.Operation_SET_RIGHTS_REGIONS, wire.Operation_TRANSACTION, wire.Operation_CLOSE:
		l.serveWrite(operation)
	case wire.Operation_RESERVE:
		if !l.participant.DeferReservation(operation) {
			l.serveWrite(operation)
		}
	case wire.Operation_RELEASE_RESERVATION:
		l.serveRelease(operation)
	case wire.Operation_CHECK_RESERVATION:
		l.serveReservationCheck(operation)
	case wire.Operation_BOUND_BALANCE:
		l.serveShardRead(operation, l.serveBalanceBound)
	case wire.Operation_GET_HISTORY_MARK: // The outdated mark of a deposed leader only widens a bound.
		l.reply(operation, &wire.Response{Reservation: &wire.ReservationOutcome{HistoryMark: l.ledger.GetHistoryMark()}})
	case wire.Operation_GET_PAYMENT:
		l.servePaymentLookup(operation)
	case wire.Operation_GET_ACCOUNT:
		if !l.reader.DeferAccountRead(operation, l.serveGetAccount) {
			l.serveGetAccount(operation)
		}
	case wire.Operation_LIST_ENTRIES:
		l.serveAccountRead(operation, l.reader.ReplyWithEntries)
	case wire.Operation_GET_HOLD:
		l.serveRead(operation, l.replyWithHold)
	case wire.Operation_LIST_HOLDS:
		l.serveRead(operation, l.reader.ReplyWithHolds)
	case wire.Operation_READ_REFUNDS:
		l.serveRead(operation, l.reader.ReplyWithRefunds)
	case wire.Operation_GET_STATEMENT:
		l.serveAccountRead(operation, l.reader.StartStatement)
	case wire.Operation_READ_ARRIVALS:
		l.serveDebitRead(operation, l.serveOrderedFeedPage) // The feed lists no credit, so it need not wait for any.
	case wire.Operation_READ_ACCOUNTS:
		l.serveAccountPage(operation)
	case wire.Operation_GET_POSITION:
		if operation.AllowPendingCredits {
			l.serveRead(operation, l.reader.ReplyWithPosition)
		} else {
			l.serveShardRead(operation, l.reader.ReplyWithPosition)
		}
	case wire.Operation_SET_HINT:
		// A hint is a write, so it waits for its account but not for the token.
		l.group.Read(func() { l.requireAccounts(operation, []string{operation.Account}, l.serveWrite) })
	case wire.Operation_READ_STREAM:
		l.serveStreamRead(operation)
	case wire.Operation_FIND_POSTINGS:
		l.handleReadError(operation, l.reader.ReplyWithPostings(operation))
	case wire.Operation_RESOLVE_PAYEE:
		l.servePayeeLookup(operation)
	case wire.Operation_RESOLVE_SUCCESSOR:
		l.serveRead(operation, l.replyWithPayee)
	case wire.Operation_WAIT_FOR_CUT:
		l.serveAfterCut(operation, operation.Token, l.reader.ReplyWithPosition)
	case wire.Operation_AWAIT_COVERAGE:
		l.coverage.serveQuery(operation)
	case wire.Operation_READ_AT_CUT:
		l.serveAfterCut(operation, nil, l.reader.ReplyWithSnapshot)
	case wire.Operation_AUDIT_AT_CUT:
		l.serveAfterCut(operation, nil, l.reader.StartAudit)
	default:
		l.reply.SendFailure(operation, wire.Code_INVALID, "operation %v is not served by a shard", operation.Operation)
	}
}

func (l *Leader) replyToCaller(operation *call.Operation, response *wire.Response) {
	if l.transactions.ReleaseSlot(operation); l.withholdUntilReplicated(operation, response) {
		return
	}
	if err := l.addLiftedFreezes(operation, response); err != nil {
		l.reader.HandleError(operation, err, func(operation *call.Operation) { l.replyToCaller(operation, response) })
		return
	}
	if l.progress.withholdReply(operation, response) {
		if l.links.HasOtherMembers() {
			// A reply without a response makes the router admit another freeze in its stead.
			l.outbox.SendReply(operation.Caller.Node, operation.CallID, nil)
		}
		return
	}
	response.CrossRegion = response.CrossRegion || operation.CrossRegion
	if operation.IsRedirected && response.DecidedId == "" {
		response.DecidedId = operation.PaymentId
	}
	if len(operation.Token) > 0 && !operation.IsWrite() {
		response.RestoreCount = l.turn.Cluster.CountRestores()
	}
	switch {
	case operation.Caller.IsRegion:
		message := l.links.GetMessage(operation.Caller.Region)
		message.Replies = append(message.Replies, &wire.Reply{Id: operation.CallID, Response: response})
	case operation.IsWrite() && !response.CrossRegion:
		envelope := l.outbox.GetWriteEnvelope(operation.Caller.Node)
		reply := l.outbox.NewReply(operation.CallID, response)
		if l.turn.ClusterVersion >= version.V6 {
			reply.BacklogMs = uint32(operation.BacklogTime.Milliseconds())
		}
		reply.Times, envelope.Replies = operation.Times.StampAnswer(l.turn.Now), append(envelope.Replies, reply)
	case operation.IsBarrierRead():
		envelope, reply := l.outbox.GetReadEnvelope(operation.Caller.Node), l.outbox.NewReply(operation.CallID, response)
		reply.Times, envelope.Replies = operation.Times.StampAnswer(l.turn.Now), append(envelope.Replies, reply)
	default:
		l.outbox.SendReply(operation.Caller.Node, operation.CallID, response).Times = operation.Times.StampAnswer(l.turn.Now)
	}
}
