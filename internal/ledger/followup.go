package ledger

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/storage"
)

func (k Kind) followsHold() bool {
	return k == KindCapture || k == KindVoid || k == KindExpiry || k == KindAdjustment
}

// namesPayees reports whether a request of this kind names payees, which the leader resolves.
func (k Kind) namesPayees() bool { return k == KindDebit || k == KindHold || k == KindRefund }

// GetSource returns the kind of the write that made p.
func (p *Posting) GetSource() Kind {
	switch {
	case p.completesOpening():
		return KindOpening
	case p.Kind != KindCredit:
		return p.Kind
	case len(p.Derived) == 0:
		return KindDebit
	default:
		return Kind(p.Derived[0] &^ creditDetachedBit)
	}
}

// GetRelatedName returns the name of the hold or original payment of a follow-up or its credit, and otherwise nil.
func (p *Posting) GetRelatedName() []byte {
	switch {
	case p.Kind == KindCredit && len(p.Derived) > 0:
		return p.Derived[1:]
	case p.Kind == KindRefund || p.Kind.followsHold():
		reader := codec.NewReader(p.Detail)
		return reader.ReadBytes()
	default:
		return nil
	}
}

// getSubject identifies, within an account and an origin, the payment that a follow-up follows. That of a refund
// includes the payer, since payment IDs are unique per payer only.
func (p *Posting) getSubject() []byte {
	if p.Kind == KindRefund {
		return p.Detail
	}
	return p.GetRelatedName()
}

func newFollowUpKey(followUp *Posting, origin int, sequence uint64) historyKey {
	return historyKey{origin: origin, time: ids.GetTimeOrder(followUp.GetRelatedName()), IndexKey: storage.IndexKey{
		Hash:  mixHash(mixHash(xxhash.Sum64(followUp.getSubject()), sequence), uint64(followUp.Account)<<8|uint64(origin)) &^ anchorBit,
		Order: ids.GetOrder(followUp.GetRelatedName()),
	}}
}

// findLastFollowUp reads into last the newest follow-up with the account and subject of sibling and a sequence number above
// base, if there is one. It doubles the distance from base until one is missing, and then bisects.
func (l *Ledger) findLastFollowUp(sibling *Posting, origin int, base uint64, last *Record) (bool, error) {
	var present, missing uint64
	for missing != present+1 {
		sequence := (present + missing) / 2
		if missing == 0 {
			sequence = max(1, 2*present)
		}
		var record Record
		found, err := l.findFollowUp(sibling, origin, base+sequence, &record)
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

func (l *Ledger) findFollowUp(sibling *Posting, origin int, sequence uint64, record *Record) (bool, error) {
	found, err := l.findRecord(newFollowUpKey(sibling, origin, sequence), record, func() bool {
		return record.Account == sibling.Account && record.origin == origin && !record.IsRefused() &&
			record.Kind.followsHold() == sibling.Kind.followsHold() && record.Kind != KindCredit &&
			bytes.Equal(record.getSubject(), sibling.getSubject()) && record.getSequence() == sequence
	})
	return found != 0, err
}

// AppendRefundDetail appends the Detail of a refund of the payment originalName. payees holds that payment's payer.
func AppendRefundDetail(buffer []byte, originalName string, payees []*pb.Payee) []byte {
	return AppendPayeeList(codec.AppendBytes(buffer, originalName), payees)
}

// prepareRefund is checkWrite for a refund. It also sets the refund's Progress.
func (l *Ledger) prepareRefund(write *Write, exists bool) (Result, error) {
	if !exists || write.OriginalAmount == 0 {
		return Result{Refusal: pb.Reason_payment_not_found}, nil
	}
	var last Record
	found, err := l.findLastFollowUp(&write.Posting, l.options.Region, 0, &last)
	progress := Progress{Remaining: write.OriginalAmount}
	if found {
		progress = last.GetProgress()
	}
	if err == nil && l.replay != nil && (write.Answer != nil || last.IsPartial()) {
		progress, err = l.sumRefunds(write)
	}
	if err != nil || write.Amount > progress.Remaining {
		return Result{Refusal: pb.Reason_amount_exceeds_payment, Remaining: progress.Remaining}, err
	}
	l.setProgress(&write.Posting, &Progress{Sequence: progress.Sequence + 1, Remaining: progress.Remaining - write.Amount})
	return l.checkWrite(write, write.Account, exists), nil
}
