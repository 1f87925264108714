package query

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// maxFreezesPerSnapshot keeps the freezes in a shard's part of a snapshot below 2 MiB. One account cannot reach it.
const maxFreezesPerSnapshot = 4096

func (r *Reader) formatFreezeID(freeze postings.Freeze) string {
	return postings.FormatID(r.turn.Cluster, freeze.Origin, freeze.Name)
}

// describeFreezes returns the freezes that nothing has lifted from an account, which must exist.
func (r *Reader) describeFreezes(accountID string) (described []*pb.Freeze, _ error) {
	key, _ := r.ledger.Accounts.FindAccount([]byte(accountID))
	freezes, err := r.ledger.Freezes.ListFreezes(key)
	for _, freeze := range freezes {
		next, lookupErr := r.describeFreeze(accountID, freezeKey{key, freeze})
		described, err = append(described, next), archive.SelectError(err, lookupErr)
	}
	return described, err
}

type freezeKey struct {
	account postings.AccountKey
	postings.Freeze
}

// maxDescribedFreezes is the size at which Reader.describedFreezes is emptied.
const maxDescribedFreezes = 4 * maxFreezesPerSnapshot

func (r *Reader) describeFreeze(accountID string, freeze freezeKey) (*pb.Freeze, error) {
	if cached := r.describedFreezes[freeze]; cached != nil {
		return cached, nil
	}
	var record postings.Record
	found, err := r.ledger.Index.FindPayment([]byte(accountID), freeze.Origin, []byte(freeze.Name), &record)
	if !found && err == nil && r.ledger.History.LacksAnySeededHistory() {
		if err = lookup.ErrOpeningMissing; r.turn.ClusterVersion >= version.V7 {
			err = r.ledger.Index.FetchSeededFreeze(accountID, freeze.Freeze, &record)
		}
	}
	reference, _ := annotation.Decode(record.Annotation)
	tokenName, _ := describeAuthor(&record)
	described := &pb.Freeze{Id: r.formatFreezeID(freeze.Freeze), Time: describeTime(freeze.Timestamp), Reference: reference, TokenName: tokenName}
	if found {
		if r.describedFreezes == nil || len(r.describedFreezes) >= maxDescribedFreezes {
			r.describedFreezes = map[freezeKey]*pb.Freeze{}
		}
		r.describedFreezes[freeze] = described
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
