package query

import (
	"cmp"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// maxFreezesPerSnapshot keeps the freezes in a shard's part of a snapshot below 2 MiB. One account cannot reach it.
const maxFreezesPerSnapshot = 4096

func (r *Reader) formatFreezeID(freeze postings.Freeze) string {
	return r.turn.Cluster.Regions[freeze.Origin].Name + "." + freeze.Name
}

// describeFreezes returns the freezes that nothing has lifted from an account, which must exist.
func (r *Reader) describeFreezes(accountID string) (described []*pb.Freeze, _ error) {
	key, _ := r.ledger.Accounts.FindAccount([]byte(accountID))
	freezes, err := r.ledger.Freezes.ListFreezes(key)
	for _, freeze := range freezes {
		var record postings.Record
		_, lookupErr := r.ledger.Index.FindPayment([]byte(accountID), freeze.Origin, []byte(freeze.Name), &record)
		err = cmp.Or(err, lookupErr)
		reference, _ := annotation.Decode(record.Annotation)
		tokenName, _ := describeAuthor(&record)
		described = append(described, &pb.Freeze{
			Id: r.formatFreezeID(freeze), Time: describeTime(freeze.Timestamp), Reference: reference, TokenName: tokenName,
		})
	}
	return described, err
}

// describeFreezeChange sets the fields of payment that only a freeze or unfreeze has.
func (r *Reader) describeFreezeChange(record *postings.Record, payment *pb.Payment) {
	if record.IsTimeOrderedFreeze() {
		payment.OrderedByTime = new(true)
	}
	for _, lifted := range record.GetLiftedFreezes() {
		payment.LiftedFreezeIds = append(payment.LiftedFreezeIds, r.formatFreezeID(lifted))
	}
	if named, isNamed := record.GetNamedFreeze(); isNamed {
		payment.RelatedId = r.formatFreezeID(named)
	} else if record.Kind == postings.KindUnfreeze && len(payment.LiftedFreezeIds) > 0 {
		payment.RelatedId = payment.LiftedFreezeIds[0]
	}
}
