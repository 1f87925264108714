package replay

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/wire"
)

// listParts returns writes, with each transaction replaced by the transfers of the payers that it has debited. Those describe its effect on
// each account and on each shard's digest, and may be looked up, but not replayed. Without an answer, each leg has its whole amount.
func listParts(writes ...*Write) []*Write {
	if !slices.ContainsFunc(writes, func(write *Write) bool { return write.transaction != nil }) {
		return writes
	}
	var parts []*Write
	for _, write := range writes {
		if write.transaction == nil {
			parts = append(parts, write)
			continue
		}
		list := write.transaction.Legs
		if write.message.Answer == nil {
			list = legs.CopyRequest(write.transaction).Legs
			for index, leg := range list {
				leg.Amount = legs.GetTarget(list, index)
			}
		}
		for _, payerID := range legs.ListPayers(list) {
			if payees, sum := legs.ListPayees(list, payerID); sum > 0 {
				parts = append(parts, write.newPart(payerID, payees))
			}
		}
	}
	return parts
}

func (w *Write) newPart(payerID string, payees []*pb.Payee) *Write {
	part, transfer := *w, &pb.TransferRequest{AccountId: payerID, Id: w.ID, Payees: payees}
	part.Account, part.operation, part.payees, part.transaction, part.whole = payerID, wire.Operation_TRANSFER, payees, nil, w
	part.message = &pb.AnsweredWrite{Request: &pb.Operation{Request: &pb.Operation_Transfer{Transfer: transfer}}, Answer: w.message.Answer}
	return &part
}

// getWhole returns the transaction of which w is a part, or else w.
func (w *Write) getWhole() *Write { return cmp.Or(w.whole, w) }

// setReturningAmount sets that of w, or of its payer if it is a part.
func (w *Write) setReturningAmount(amount int64) {
	if w.whole == nil {
		w.message.ReturningAmount = &amount
		return
	}
	if w.whole.message.ReturningAmounts == nil {
		w.whole.message.ReturningAmounts = &pb.PayerAmounts{ByPayer: map[string]int64{}}
	}
	w.whole.message.ReturningAmounts.ByPayer[w.Account] = amount
}
