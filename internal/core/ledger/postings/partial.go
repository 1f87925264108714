package postings

import (
	"bytes"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// IsPartial reports whether p is a write that a restore has reconstructed, and that no repeat has completed.
func (p *Posting) IsPartial() bool { return p.Role == RolePartial }

// CompletesOpening reports whether p is the deposit that completes a partial opening.
func (p *Posting) CompletesOpening() bool { return p.Role == RoleCompletion && p.Kind == KindDeposit }

// IsPartOf reports whether write can be the lost write of which p is a part.
func (p *Posting) IsPartOf(write *Posting) bool {
	switch {
	case p.Kind != write.Kind || write.IsTransactionPart():
		return false
	case p.Kind == KindOpening:
		return p.GetCurrency() == write.GetCurrency()
	case p.Kind == KindHold:
		return p.Amount <= write.Amount && slices.EqualFunc(p.GetPayees(), write.GetPayees(), func(a, b *pb.Payee) bool { return a.To == b.To })
	case !bytes.Equal(p.Annotation, write.Annotation) || !bytes.Equal(p.GetRelatedName(), write.GetRelatedName()):
		return false
	case p.Kind == KindCapture && !write.IsSplitCapture():
		return p.Amount == write.Amount
	case p.Kind == KindCapture && !p.IsDetachedCapture():
		return false
	default:
		payees := write.GetPayees()
		return len(p.ListUnpaidIndexes(payees)) == len(payees)-len(p.GetPayees())
	}
}

// ListUnpaidIndexes returns the indexes of the payees that p does not pay.
func (p *Posting) ListUnpaidIndexes(payees []*pb.Payee) (indexes []int) {
	paid := p.GetPayees()
	for index, payee := range payees {
		if match := slices.IndexFunc(paid, func(other *pb.Payee) bool { return other.To == payee.To && other.Amount == payee.Amount }); match >= 0 {
			paid = slices.Delete(paid, match, match+1)
		} else {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// RepairRole marks the postings that result from a restore. The values are stored.
//
// A surviving credit proves that a write was confirmed, but not all of its body: not the other payees of a transfer, the
// balance of an opening, the amount of a hold, or whether a capture was final. So a restore posts what is proven, under the
// write's own ID, as RolePartial. A replay or retry of the write that agrees with that posts only the rest, as RoleCompletion.
type RepairRole uint8

const (
	// RolePartial is the part of a lost write that surviving postings prove.
	RolePartial RepairRole = 1
	// RoleCompletion is the rest of that write. It also stores the whole body; see expandCompletion.
	RoleCompletion RepairRole = 2
	// RoleAdvance is a deposit that funds a RolePartial posting, or a withdrawal that repays it; see advanceTable.
	RoleAdvance RepairRole = 3
	// RoleUnreserved is a replayed capture whose hold had been released. It takes its amount from the share.
	RoleUnreserved RepairRole = 4
	// RoleRecorded marks a write that a lookup has taken out of a KindRecorded posting. It is not stored.
	RoleRecorded RepairRole = 255
)

// UnwrapRecorded replaces a KindRecorded posting with the write in it, which gets RoleRecorded.
func (p *Posting) UnwrapRecorded() error {
	if p.Kind != KindRecorded {
		return nil
	}
	err := p.Decode(p.Detail)
	p.Role = RoleRecorded
	return err
}
