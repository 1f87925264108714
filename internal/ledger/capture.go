package ledger

import (
	"bytes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/money"
)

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

// getHoldOptions returns the options of a capture or void, and the payee list of a capture. Both are empty for other kinds.
func (p *Posting) getHoldOptions() (options HoldOptions, payeeList []byte) {
	if p.Kind != KindCapture && p.Kind != KindVoid {
		return 0, nil
	}
	reader := codec.NewReader(p.Detail)
	if reader.ReadBytes(); !reader.HasMore() {
		return 0, nil
	}
	return HoldOptions(reader.ReadUint8()), reader.GetUnread()
}

func (p *Posting) hasHoldOption(option HoldOptions) bool {
	options, _ := p.getHoldOptions()
	return options&option != 0
}

func (p *Posting) keepsHoldOpen() bool { return p.hasHoldOption(KeepOpen) }

// isSplitCapture reports whether p is a capture with a payee list.
func (p *Posting) isSplitCapture() bool {
	_, payeeList := p.getHoldOptions()
	return len(payeeList) > 0
}

// GetExcess returns the part of a capture that it takes from the share.
func (p *Posting) GetExcess() int64 { return max(0, p.GetProgress().Drawn) }

// prepareCapture is checkWrite for a capture of hold that may take what the hold lacks. It also sets the Progress and the payee.
// A freeze stops only that excess, since the rest was promised before it.
func (l *Ledger) prepareCapture(write *Write, hold *Hold, last *Progress) Result {
	next := last.getNextAfterCapture(&write.Posting)
	if write.isSplitCapture() {
		if refusal := l.checkSplitPayees(write, hold); refusal != pb.Reason_none {
			return Result{Refusal: refusal}
		}
	} else {
		next.PayeeID = hold.getPayeeID()
		write.Payees = append(write.Payees[:0], Payee{Shard: ids.GetShard(string(next.PayeeID), l.options.ShardCount), Key: next.PayeeKey})
	}
	result := l.checkDrawnAmount(write, next.Drawn)
	if result.isConfirmed() {
		result.PayeeID = next.PayeeID
		l.setProgress(&write.Posting, &next)
	}
	return result
}

// getNextAfterCapture returns a hold's Progress after capture, which draws what the hold lacks from the share.
func (p *Progress) getNextAfterCapture(capture *Posting) Progress {
	options, _ := capture.getHoldOptions()
	covered := min(p.Remaining, capture.Amount)
	next := p.getNext(covered, options&KeepOpen != 0)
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

// checkSplitPayees returns the reason to refuse the payee list of a capture of hold, if any.
func (l *Ledger) checkSplitPayees(write *Write, hold *Hold) pb.Reason {
	holdPayeeID, isListed := hold.getPayeeID(), false
	write.visitPayees(func(payeeID []byte, _ int64) { isListed = isListed || bytes.Equal(payeeID, holdPayeeID) })
	switch {
	case !isListed:
		return pb.Reason_payee_mismatch
	case len(write.Payees) == 0:
		return pb.Reason_account_not_found
	case !write.paysCurrency(l.GetCurrency(write.Account)):
		return pb.Reason_currency_mismatch
	default:
		return pb.Reason_none
	}
}

// visitCapturePayees is visitPayees for a capture.
func (p *Posting) visitCapturePayees(visit func(accountID []byte, amount int64)) {
	switch _, payeeList := p.getHoldOptions(); {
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
