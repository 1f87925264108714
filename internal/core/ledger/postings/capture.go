package postings

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/money"
)

// GetHoldOptions returns the options of a capture or void, and the payee list of a capture. Both are empty for other kinds.
func (p *Posting) GetHoldOptions() (options HoldOptions, payeeList []byte) {
	if p.Kind != KindCapture && p.Kind != KindVoid {
		return 0, nil
	}
	reader := codec.NewReader(p.Detail)
	if reader.ReadBytes(); !reader.HasMore() {
		return 0, nil
	}
	return HoldOptions(reader.ReadUint8()), reader.GetUnread()
}

// HasHoldOption reports whether p is a capture or void with any of the bits of option.
func (p *Posting) HasHoldOption(option HoldOptions) bool {
	options, _ := p.GetHoldOptions()
	return options&option != 0
}

// KeepsHoldOpen reports whether p is a capture with KeepOpen.
func (p *Posting) KeepsHoldOpen() bool { return p.HasHoldOption(KeepOpen) }

// IsSplitCapture reports whether p is a capture with a payee list.
func (p *Posting) IsSplitCapture() bool {
	_, payeeList := p.GetHoldOptions()
	return len(payeeList) > 0
}

// GetExcess returns the part of a capture that it takes from the share.
func (p *Posting) GetExcess() int64 { return max(0, p.GetProgress().Drawn) }

// GetNextAfterCapture returns a hold's Progress after capture, which draws what the hold lacks from the share.
func (p *Progress) GetNextAfterCapture(capture *Posting) Progress {
	options, _ := capture.GetHoldOptions()
	covered := min(p.Remaining, capture.Amount)
	next := p.GetNext(covered, options&KeepOpen != 0)
	next.Drawn = capture.Amount - covered
	excess := next.Drawn
	if options&AllowExcess == 0 {
		// Only a replay lacks anything: the hold has released money that this capture had taken before the restore.
		reclaimed := min(excess, next.Totals.EarlierReleased)
		excess, next.Totals.EarlierReleased = excess-reclaimed, next.Totals.EarlierReleased-reclaimed
	}
	next.Totals.Excess = money.AddSaturating(next.Totals.Excess, excess)
	return next
}

// visitCapturePayees is VisitPayees for a capture.
func (p *Posting) visitCapturePayees(visit func(accountID []byte, amount int64)) {
	switch _, payeeList := p.GetHoldOptions(); {
	case len(payeeList) == 0:
		// A refused capture has no PayeeID. Refusal does not tell, since a Write has one that may not be used.
		if payeeID := p.GetProgress().PayeeID; len(payeeID) > 0 {
			visit(payeeID, p.Amount)
		}
	case p.Role == RoleCompletion && p.Amount != p.WholeAmount:
		visitPayeeList(p.GetProgress().UnpaidPayees, p.Amount, visit)
	default:
		visitPayeeList(payeeList, p.Amount, visit)
	}
}

// HoldOptions are the options in the Detail of a capture or void. The values are stored, and all but KeepOpen need version.V4.
type HoldOptions uint8

// The options have the meaning of the API's fields.
const (
	KeepOpen HoldOptions = 1 << iota
	AllowExcess
	AllowMissing
)

// AppendCaptureDetail appends the Detail of a capture. Without payees, it pays the hold's payee.
func AppendCaptureDetail(buffer []byte, holdName string, options HoldOptions, payees []*pb.Payee) []byte {
	return AppendPayeeList(append(codec.AppendBytes(buffer, holdName), byte(options)), payees)
}

// CreditDetachedBit is set in the source kind of a credit whose capture has a payee list or an excess, or follows an adjustment.
//
// Such a credit proves neither the hold's payee nor a lower bound of its amount. So a restore that has lost the capture posts it
// detached: it takes the surviving credits from the share, and leaves the hold unchanged. The repeat of the capture, which
// follows those of the hold and its adjustments, takes the whole amount from the hold and returns the paid part to the share.
const CreditDetachedBit = 0x80

// getCreditSource returns the first byte of the Derived of the credits of the capture or refund p.
func (p *Posting) getCreditSource() byte {
	if p.Kind == KindCapture {
		if progress := p.GetProgress(); progress.Totals.Amount != 0 || progress.Totals.Excess != 0 || p.IsSplitCapture() {
			return byte(p.Kind) | CreditDetachedBit
		}
	}
	return byte(p.Kind)
}

// IsDetachedCapture reports whether p is a capture that a restore has reconstructed without its hold.
func (p *Posting) IsDetachedCapture() bool { return p.IsPartial() && p.IsSplitCapture() }

// SetDetachedCapture makes p the detached capture of the hold holdName that has paid payees.
func (p *Posting) SetDetachedCapture(holdName []byte, payees []*pb.Payee) {
	p.Detail = AppendCaptureDetail(nil, string(holdName), KeepOpen, payees)
	p.Derived = (&Progress{Drawn: p.Amount}).AppendTo(nil)
}
