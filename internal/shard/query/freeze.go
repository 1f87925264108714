package query

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/annotation"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxFreezesPerSnapshot keeps the freezes in a shard's part of a snapshot below 2 MiB. One account cannot reach it.
const maxFreezesPerSnapshot = 4096

func init() { paymentKinds[ledger.KindUnfreezeAll] = pb.PaymentKind_unfreeze }

func (r *Reader) formatFreezeID(freeze ledger.Freeze) string {
	return r.turn.Cluster.Regions[freeze.Origin].Name + "." + freeze.Name
}

func (r *Reader) describeAccountWithFreezes(accountID string, account *ledger.Account) *wire.AccountState {
	state := r.describeAccount(accountID, account)
	if account.Frozen {
		state.Freezes = r.describeFreezes(accountID)
	}
	return state
}

// describeFreezes returns the freezes that nothing has lifted from an account, which must exist.
func (r *Reader) describeFreezes(accountID string) (described []*pb.Freeze) {
	key, _ := r.ledger.FindAccount([]byte(accountID))
	freezes, err := r.ledger.ListFreezes(key)
	r.turn.RecordFailure(err)
	for _, freeze := range freezes {
		var record ledger.Record
		_, err := r.ledger.FindPayment([]byte(accountID), freeze.Origin, []byte(freeze.Name), &record)
		r.turn.RecordFailure(err)
		reference, _ := annotation.Decode(record.Annotation)
		described = append(described, &pb.Freeze{Id: r.formatFreezeID(freeze), Time: describeTime(freeze.Timestamp), Reference: reference})
	}
	return described
}
