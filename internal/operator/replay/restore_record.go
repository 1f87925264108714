package replay

import (
	"cmp"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/wire"
)

// ListRecordedWrites returns the backup.Planner.Record of writes.
func ListRecordedWrites(writes []*Write) (record []backup.RecordedWrite) {
	for _, write := range writes {
		if write.message == nil {
			continue
		}
		line := backup.RecordedWrite{
			AccountID: write.Account, ID: write.ID, SentID: write.sentID, IsOpening: write.operation == wire.Operation_OPEN,
			Region: write.region, Answer: write.message.Answer,
		}
		if line.Answer.GetStatus() == pb.Status_confirmed {
			for _, part := range listParts(write) {
				part.addFundsChanges(&line)
			}
		}
		record = append(record, line)
	}
	return record
}

// addFundsChanges omits the amounts that only the ledger knows: what a follow-up releases or draws, and the credit of a capture without payees.
func (w *Write) addFundsChanges(line *backup.RecordedWrite) {
	addChange := func(accountID, relatedID string, amount int64) {
		line.Changes = append(line.Changes, backup.FundsChange{FundsKey: backup.FundsKey{AccountID: accountID, RelatedID: relatedID}, Amount: amount})
		line.RequiredIDs = append(line.RequiredIDs, accountID, relatedID)
	}
	request, holdID := w.message.Request, w.getFollowedHold().id
	addChange(w.Account, "", cmp.Or(request.GetCreateAccount().GetOpeningBalance(), request.GetDeposit().GetAmount(), -request.GetWithdraw().GetAmount()))
	for _, payee := range w.payees {
		switch w.operation {
		case wire.Operation_HOLD:
			addChange(w.Account, "", -payee.Amount)
			addChange(payee.To, "", 0)
		case wire.Operation_CAPTURE:
			addChange(payee.To, "", payee.Amount)
		case wire.Operation_CLOSE:
			addChange(payee.To, "", 0)
		default:
			addChange(w.Account, "", -payee.Amount)
			addChange(payee.To, "", payee.Amount)
		}
	}
	switch w.operation {
	case wire.Operation_CAPTURE:
		addChange(w.Account, holdID, -w.capturedAmount)
	case wire.Operation_VOID, wire.Operation_ADJUST_HOLD: // Either needs an open hold.
		addChange(w.Account, holdID, -1)
		addChange(w.Account, holdID, cmp.Or(request.GetAdjustHold().GetAmount(), 1))
	case wire.Operation_REFUND:
		addChange(w.Account, request.GetRefund().GetPaymentId(), -request.GetRefund().GetAmount())
	default:
		line.RequiredIDs = append(line.RequiredIDs, line.Answer.LiftedFreezeIds...)
	}
}
