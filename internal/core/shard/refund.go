package shard

import (
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// resolveOriginal sets operation.OriginalAmount from the payer's shard, and then continues the refund as a transfer
// to the payer. A confirmed payment never changes, so the answer cannot be stale when the refund commits. The lookup
// also waits for the original's credit, which therefore precedes the refund on this shard.
func (l *Leader) resolveOriginal(operation *call.Operation) {
	payerID := operation.Payees[0].To
	lookup := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: payerID, PaymentId: operation.Terms.GetRelatedId(), Replay: operation.Replay}
	l.callAll(operation, []int{l.turn.GetShard(payerID)}, []*wire.Request{lookup}, func(responses []*wire.Response) {
		switch operation.OriginalAmount = getRefundableAmount(responses[0].Payment, operation.Account); {
		case operation.OriginalAmount == 0:
			l.proposeFirstAttempt(operation)
		case operation.Replay == nil && l.ledger.Restores.MayHideName(new(postings.NewName([]byte(l.getRelatedName(operation)))), responses[0].Timestamp):
			l.replyAfterFailedLookup(operation, wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf(
				"payment %q may have refunds in a summarized period whose writes have not all been replayed", lookup.PaymentId)))
		default:
			l.resolvePayees(operation)
		}
	}, func(failure *wire.Response) {
		if failure.Code == wire.Code_NOT_FOUND {
			l.proposeFirstAttempt(operation)
		} else {
			l.replyAfterFailedLookup(operation, failure)
		}
	})
}

// getRefundableAmount returns what payment gave payeeID, if it is a confirmed transfer or capture, and otherwise 0.
func getRefundableAmount(payment *pb.Payment, payeeID string) int64 {
	isRefundable := payment.GetKind() == pb.PaymentKind_transfer || payment.GetKind() == pb.PaymentKind_capture
	for _, payee := range payment.GetPayees() {
		if payee.To == payeeID && isRefundable && payment.Status == pb.Status_confirmed {
			return payee.Amount
		}
	}
	return 0
}
