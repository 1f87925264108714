package shard

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// replyMargin is the part of a request's timeout that is kept for sending the reply.
const replyMargin = 100 * time.Millisecond

// proposeUnfreeze answers a retry from the history, which works at any cluster version and in a partition. A new unfreeze
// first waits for the owner of a freeze_id that is unknown here, since a refusal is final.
func (l *Leader) proposeUnfreeze(operation *call.Operation) {
	freezeID := operation.Terms.GetRelatedId()
	if l.replyFromHistory(operation) {
		return
	}
	isKnown, err := true, error(nil)
	if freezeID != "" {
		isKnown, err = l.findPayment(operation.Account, freezeID, new(postings.Record))
	}
	if isKnown {
		l.proposeFirstAttempt(operation)
	} else if !l.handleReadError(operation, err) {
		l.barrier.AwaitOwner(operation, freezeID, func() { l.proposeFirstAttempt(operation) })
	}
}

// findPayment reads into record the posting of a write from this replica's history.
func (l *Leader) findPayment(accountID, paymentID string, record *postings.Record) (bool, error) {
	return l.ledger.Index.FindPayment([]byte(accountID), l.turn.GetOwner(paymentID), []byte(l.getStoredName(paymentID)), record)
}

func confirmsFreezeChange(operation *call.Operation, response *wire.Response) bool {
	return (operation.Operation == wire.Operation_FREEZE || operation.Operation == wire.Operation_UNFREEZE) &&
		response.Code == wire.Code_OK && response.Reason == pb.Reason_none
}

// addLiftedFreezes lists, in the confirmation of a freeze or unfreeze, the freezes that it lifted.
func (l *Leader) addLiftedFreezes(operation *call.Operation, response *wire.Response) error {
	if !confirmsFreezeChange(operation, response) {
		return nil
	}
	var record postings.Record
	found, err := l.findPayment(operation.Account, operation.PaymentId, &record)
	if found {
		response.LiftedFreezeIds = l.reader.DescribePayment(&record).LiftedFreezeIds
	}
	return err
}
