package postings

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// FollowsHold reports whether k is a capture, void, expiry or adjustment.
func (k Kind) FollowsHold() bool {
	return k == KindCapture || k == KindVoid || k == KindExpiry || k == KindAdjustment
}

// NamesPayees reports whether a request of this kind names payees, which the leader resolves.
func (k Kind) NamesPayees() bool {
	return k == KindDebit || k == KindHold || k == KindRefund || k == KindClosure
}

// GetSource returns the kind of the write that made p.
func (p *Posting) GetSource() Kind {
	switch {
	case p.CompletesOpening():
		return KindOpening
	case p.Kind != KindCredit:
		return p.Kind
	case len(p.Derived) == 0:
		return KindDebit
	default:
		return Kind(p.Derived[0] &^ CreditDetachedBit)
	}
}

// GetRelatedName returns the name of the hold or original payment of a follow-up or its credit, and otherwise nil.
func (p *Posting) GetRelatedName() []byte {
	switch {
	case p.Kind == KindCredit && len(p.Derived) > 0:
		return p.Derived[1:]
	case p.Kind == KindRefund || p.Kind.FollowsHold():
		reader := codec.NewReader(p.Detail)
		return reader.ReadBytes()
	default:
		return nil
	}
}

// GetSubject identifies, within an account and an origin, the payment that a follow-up follows. That of a refund
// includes the payer, since payment IDs are unique per payer only.
func (p *Posting) GetSubject() []byte {
	if p.Kind == KindRefund {
		return p.Detail
	}
	return p.GetRelatedName()
}

// AppendRefundDetail appends the Detail of a refund of the payment originalName. payees holds that payment's payer.
func AppendRefundDetail(buffer []byte, originalName string, payees []*pb.Payee) []byte {
	return AppendPayeeList(codec.AppendBytes(buffer, originalName), payees)
}

// NewCredit returns a credit of the debit, capture or refund p, without its account and amount.
func (p *Posting) NewCredit(payerID []byte, timestamp cut.Timestamp) (credit Posting) {
	credit.Kind, credit.Timestamp, credit.PaymentName, credit.Detail, credit.Annotation = KindCredit, timestamp, p.PaymentName, payerID, p.Annotation
	if p.Kind == KindCapture || p.Kind == KindRefund {
		credit.Derived = append([]byte{p.getCreditSource()}, p.GetRelatedName()...)
	}
	return credit
}
