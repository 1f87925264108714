package lookup

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// FindLastFollowUp reads into last the newest follow-up with the account and subject of sibling and a sequence number above
// base, if there is one. It doubles the distance from base until one is missing, and then bisects.
func (x *Index) FindLastFollowUp(sibling *postings.Posting, origin int, base uint64, last *postings.Record) (bool, error) {
	var present, missing uint64
	for missing != present+1 {
		sequence := (present + missing) / 2
		if missing == 0 {
			sequence = max(1, 2*present)
		}
		var record postings.Record
		found, err := x.FindFollowUp(sibling, origin, base+sequence, &record)
		switch {
		case err != nil:
			return false, err
		case !found:
			missing = sequence
		default:
			present, *last = sequence, record
		}
	}
	return present > 0, nil
}

// FindFollowUp reads into record the follow-up with the account and subject of sibling, and with origin and sequence.
func (x *Index) FindFollowUp(sibling *postings.Posting, origin int, sequence uint64, record *postings.Record) (bool, error) {
	if postings.IsInheritedName(sibling.GetRelatedName()) {
		return x.findInheritedFollowUp(*sibling, sequence, record)
	}
	return x.findFollowUpOfOrigin(sibling, origin, sequence, record)
}

func (x *Index) findFollowUpOfOrigin(sibling *postings.Posting, origin int, sequence uint64, record *postings.Record) (bool, error) {
	key := newFollowUpKey(sibling, origin, sequence)
	if retained := x.RetainedHolds.current; x.RetainedHolds.lacksFollowUp(key, sequence) {
		x.deselectRetainedHold()
		defer func() { x.RetainedHolds.current = retained }()
	}
	found, err := x.findRecord(key, record, func() bool { return isFollowUp(record, sibling, origin, sequence) })
	return found != 0, err
}

func isFollowUp(record *postings.Record, sibling *postings.Posting, origin int, sequence uint64) bool {
	return record.Account == sibling.Account && record.Origin == origin && !record.IsRefused() &&
		record.Kind.FollowsHold() == sibling.Kind.FollowsHold() && record.Kind != postings.KindCredit &&
		bytes.Equal(record.GetSubject(), sibling.GetSubject()) && record.GetSequence() == sequence
}

func newFollowUpKey(followUp *postings.Posting, origin int, sequence uint64) Key {
	return Key{origin: origin, time: ids.GetTimeOrder(followUp.GetRelatedName()), IndexKey: storage.IndexKey{
		Hash:  postings.MixHash(postings.MixHash(xxhash.Sum64(followUp.GetSubject()), sequence), uint64(followUp.Account)<<8|uint64(origin)) &^ anchorBit,
		Order: ids.GetOrder(followUp.GetRelatedName()),
	}}
}

// NewExpiryKey returns the key under which a restored shard also indexes the expiry of the hold that sibling follows. Its sequence
// number is unknown if a summary hides the hold's captures.
func NewExpiryKey(sibling *postings.Posting, origin int) Key {
	key := newFollowUpKey(sibling, origin, 0)
	key.origin = noOrigin
	return key
}

// FindRefund reads into record the refund with the given sequence number, from 1, that the account key has made of the
// payment paymentName of origin and payerID.
func (x *Index) FindRefund(key postings.AccountKey, origin int, payerID, paymentName string, sequence uint64, record *postings.Record) (bool, error) {
	sibling := postings.Posting{Kind: postings.KindRefund, Account: key, Detail: postings.AppendRefundDetail(nil, paymentName, []*pb.Payee{{To: payerID}})}
	return x.FindFollowUp(&sibling, origin, sequence, record)
}
