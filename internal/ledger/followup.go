package ledger

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

func newFollowUpKey(followUp *postings.Posting, origin int, sequence uint64) historyKey {
	return historyKey{origin: origin, time: ids.GetTimeOrder(followUp.GetRelatedName()), IndexKey: storage.IndexKey{
		Hash:  postings.MixHash(postings.MixHash(xxhash.Sum64(followUp.GetSubject()), sequence), uint64(followUp.Account)<<8|uint64(origin)) &^ anchorBit,
		Order: ids.GetOrder(followUp.GetRelatedName()),
	}}
}

// findLastFollowUp reads into last the newest follow-up with the account and subject of sibling and a sequence number above
// base, if there is one. It doubles the distance from base until one is missing, and then bisects.
func (x *LookupIndex) findLastFollowUp(sibling *postings.Posting, origin int, base uint64, last *postings.Record) (bool, error) {
	var present, missing uint64
	for missing != present+1 {
		sequence := (present + missing) / 2
		if missing == 0 {
			sequence = max(1, 2*present)
		}
		var record postings.Record
		found, err := x.findFollowUp(sibling, origin, base+sequence, &record)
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

func (x *LookupIndex) findFollowUp(sibling *postings.Posting, origin int, sequence uint64, record *postings.Record) (bool, error) {
	found, err := x.findRecord(newFollowUpKey(sibling, origin, sequence), record, func() bool {
		return record.Account == sibling.Account && record.Origin == origin && !record.IsRefused() &&
			record.Kind.FollowsHold() == sibling.Kind.FollowsHold() && record.Kind != postings.KindCredit &&
			bytes.Equal(record.GetSubject(), sibling.GetSubject()) && record.GetSequence() == sequence
	})
	return found != 0, err
}

// prepareRefund is checkWrite for a refund. It also sets the refund's Progress.
func (l *Ledger) prepareRefund(write *Write, exists bool) (Result, error) {
	if !exists || write.OriginalAmount == 0 {
		return Result{Refusal: pb.Reason_payment_not_found}, nil
	}
	var last postings.Record
	found, err := l.Index.findLastFollowUp(&write.Posting, l.options.Region, 0, &last)
	progress := postings.Progress{Remaining: write.OriginalAmount}
	if found {
		progress = last.GetProgress()
	}
	if err == nil && l.Restores.replay != nil && (write.Answer != nil || last.IsPartial()) {
		progress, err = l.sumRefunds(write)
	}
	if err != nil || write.Amount > progress.Remaining {
		return Result{Refusal: pb.Reason_amount_exceeds_payment, Remaining: progress.Remaining}, err
	}
	l.setProgress(&write.Posting, &postings.Progress{Sequence: progress.Sequence + 1, Remaining: progress.Remaining - write.Amount})
	return l.checkWrite(write, write.Account, exists), nil
}
