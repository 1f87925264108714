package replica

import (
	"cmp"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/wire"
)

// getWriteID returns the ID whose owner decides the operation: the payment's, or for an opening the account's.
func (o *operation) getWriteID() string { return cmp.Or(o.PaymentId, o.Account) }

// serveWrite takes a write through its steps: forward it to the owner of its ID or resolve its payees, propose it,
// borrow or pass a barrier if the ledger cannot execute it yet, and wait for its credits.
func (l *shardLeader) serveWrite(operation *operation) {
	switch {
	case l.proposer.isOverloaded():
		l.host.counters["overload_rejections"]++
		l.replyFailure(operation, wire.Code_OVERLOADED, "shard %d has %d writes queued", l.shard, l.proposer.writeCount)
	case l.host.getOwner(operation.getWriteID()) != l.host.region:
		l.forwarder.serveOperation(operation)
	case operation.Operation == wire.Operation_CAPTURE:
		l.proposeCapture(operation)
	case operation.Operation == wire.Operation_REFUND:
		l.resolveOriginal(operation)
	default:
		l.resolvePayees(operation)
	}
}

// buildWrite returns the ledger's form of a write. It is valid until the next call.
func (l *shardLeader) buildWrite(operation *operation) *ledger.Write {
	_, paymentName := ids.Split(operation.PaymentId)
	write := &l.write
	l.nameBuffer = append(l.nameBuffer[:0], paymentName...)
	*write = ledger.Write{Payees: operation.payees, OriginalAmount: operation.originalAmount, Posting: ledger.Posting{
		Amount: operation.Amount, LocalOnly: operation.LocalOnly, Annotation: operation.Terms.GetAnnotation(),
		AccountID:   append(write.AccountID[:0], operation.Account...),
		PaymentName: ledger.NewName(l.nameBuffer),
	}}
	l.detailBuffer = l.detailBuffer[:0]
	switch operation.Operation {
	case wire.Operation_OPEN:
		shares := l.placer.policy.SplitOpening(money.PackCurrency(operation.Currency), operation.Amount)
		write.Kind, write.OpensFrozen = ledger.KindOpening, operation.Frozen
		l.detailBuffer = ledger.AppendOpeningDetail(l.detailBuffer, money.PackCurrency(operation.Currency), shares[:])
	case wire.Operation_DEPOSIT:
		write.Kind = ledger.KindDeposit
	case wire.Operation_WITHDRAW:
		write.Kind = ledger.KindWithdrawal
	case wire.Operation_HOLD:
		timeout := time.Duration(operation.Terms.GetHoldTimeout())
		write.Kind, l.detailBuffer = ledger.KindHold, ledger.AppendHoldDetail(l.detailBuffer, timeout, operation.Payees)
	case wire.Operation_CAPTURE:
		keepOpen := operation.Terms.GetKeepOpen()
		write.Kind, l.detailBuffer = ledger.KindCapture, ledger.AppendCaptureDetail(l.detailBuffer, operation.getRelatedName(), keepOpen)
	case wire.Operation_VOID:
		write.Kind, l.detailBuffer = ledger.KindVoid, ledger.AppendVoidDetail(l.detailBuffer, operation.getRelatedName())
	case wire.Operation_REFUND:
		write.Kind, l.detailBuffer = ledger.KindRefund, ledger.AppendRefundDetail(l.detailBuffer, operation.getRelatedName(),
			operation.Payees)
	case wire.Operation_FREEZE:
		write.Kind = ledger.KindFreeze
	case wire.Operation_UNFREEZE:
		write.Kind = ledger.KindUnfreeze
	default:
		write.Kind, l.detailBuffer = ledger.KindDebit, ledger.AppendPayeeList(l.detailBuffer, operation.Payees)
	}
	write.Detail = l.detailBuffer
	return write
}

// proposeWrite proposes a write whose payees have been resolved. refusal is the reason to record if it cannot be
// executed, and reserve the part of the local share that it must not spend.
func (l *shardLeader) proposeWrite(operation *operation, refusal pb.Reason, reserve int64) {
	write := l.buildWrite(operation)
	write.Refusal, write.Reserve = refusal, reserve
	l.proposer.addWrite(operation, write)
}

// proposeFirstAttempt proposes a write optimistically. Most are decided by this one commit.
func (l *shardLeader) proposeFirstAttempt(operation *operation) {
	if l.borrowing.joinEarlierAttempt(operation) {
		return
	}
	for _, payee := range operation.payees {
		if l.credits.isBacklogged(payee.Shard) {
			l.replyFailure(operation, wire.Code_OVERLOADED, "shard %d, which holds a payee, is not taking credits", payee.Shard)
			return
		}
	}
	refusal := pb.Reason_none
	if l.host.getOwner(operation.Account) == l.host.region {
		refusal = pb.Reason_account_not_found
	}
	l.proposeWrite(operation, refusal, l.borrowing.getReserve(operation))
}

func (l *shardLeader) finishWrite(operation *operation, result *ledger.Result) {
	if result.Outcome == ledger.ShareTooSmall {
		l.borrowing.enqueueDebit(operation, result.Account, operation.Amount-result.PaidAmount)
		return
	}
	l.borrowing.dequeueDebit(operation)
	switch result.Outcome {
	case ledger.Decided:
		operation.crossRegion = operation.crossRegion || l.replica.deferred.containsWrite(operation)
		response := &wire.Response{Reason: result.Refusal, Origin: uint32(l.host.region), Timestamp: result.Timestamp}
		if len(result.PayeeID) > 0 {
			l.setCapturePayee(operation, result.PayeeID, response)
		} else if operation.Operation == wire.Operation_HOLD {
			// A hold credits nobody.
			operation.payees = nil
		}
		l.credits.replyAfterCredits(operation, response)
	case ledger.Conflict:
		l.replyConflict(operation)
	case ledger.Summarized:
		l.replyToCaller(operation, newSummarizedFailure(operation.PaymentId))
	case ledger.RestRefused:
		l.replyFailure(operation, wire.Code_RESTORED, "id %q: a restore kept %d of its amount, and the other %d fail with %v; "+
			"repeat it once that is fixed", operation.PaymentId, result.PaidAmount, operation.Amount-result.PaidAmount, result.Refusal)
	case ledger.AccountUnknown:
		l.barrier.awaitOwner(operation, operation.Account, func() {
			l.proposeWrite(operation, pb.Reason_account_not_found, l.borrowing.getReserve(operation))
		})
	default:
		l.replyFailure(operation, wire.Code_INVALID, "id %q: this region has opened the limit of %d accounts on shard %d",
			operation.Account, ledger.MaxAccountsPerOwner, l.shard)
	}
}

func (l *shardLeader) replyConflict(operation *operation) {
	l.replyFailure(operation, wire.Code_CONFLICT, "id %q was already used with another body", operation.getWriteID())
}

// findOutcome returns the answer to a write or a payment lookup from this replica's history, or nil if that does not
// have the ID, or has only a part of the write. For a confirmed transfer it sets the shards of operation.payees.
func (l *shardLeader) findOutcome(operation *operation) *wire.Response {
	var record ledger.Record
	_, paymentName := ids.Split(operation.PaymentId)
	found, err := l.ledger.FindPayment([]byte(operation.Account), l.host.getOwner(operation.getWriteID()), []byte(paymentName), &record)
	if l.host.recordFailure(err); !found {
		return nil
	}
	if record.IsPartial() && operation.Operation != wire.Operation_GET_PAYMENT {
		if record.Kind != ledger.KindRefund {
			return nil
		}
		record.LocalOnly = operation.LocalOnly // A partial refund lacks nothing else.
	}
	response := &wire.Response{Reason: record.Refusal, Origin: uint32(record.GetOrigin()), Timestamp: record.Timestamp}
	if operation.Operation == wire.Operation_GET_PAYMENT {
		response.Payment = l.describePayment(&record)
	} else if !record.HasSameBody(&l.buildWrite(operation).Posting) {
		return wire.NewFailure(wire.Code_CONFLICT, "")
	}
	l.setPayeeShards(operation, record.GetPayees())
	return response
}

func (l *shardLeader) setPayeeShards(operation *operation, payees []*pb.Payee) {
	operation.payees = nil
	for _, payee := range payees {
		operation.payees = append(operation.payees, ledger.Payee{Shard: l.host.getShard(payee.To)})
	}
}

// replyWithOutcome sends a decided outcome once this region's reads will show its effects.
func (l *shardLeader) replyWithOutcome(operation *operation, response *wire.Response) {
	switch {
	case response.Code == wire.Code_CONFLICT:
		l.replyConflict(operation)
	case response.Code != wire.Code_OK:
		l.replyToCaller(operation, response)
	case int(response.Origin) == l.host.region:
		l.credits.replyAfterCredits(operation, response)
	default:
		l.forwarder.replyAfterCut(operation, response)
	}
}
