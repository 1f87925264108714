package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/google/btree"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/money"
)

// OpenHold is all that memory holds of an open hold: when it expires, and where the hold or adjustment that set that deadline is
// in its origin's stream.
type OpenHold struct {
	Deadline cut.Timestamp
	Offset   uint64
}

func (h OpenHold) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, h.Deadline), h.Offset)
}

func readOpenHold(reader *codec.Reader) OpenHold {
	return OpenHold{Deadline: reader.ReadUvarint(math.MaxUint64), Offset: reader.ReadUvarint(math.MaxUint64)}
}

// openHoldsDegree puts 63 to 127 holds in a node, so the garbage collector sees few pointers.
const openHoldsDegree = 64

func newOpenHolds() *btree.BTreeG[OpenHold] {
	return btree.NewG(openHoldsDegree, func(a, b OpenHold) bool {
		return a.Deadline < b.Deadline || (a.Deadline == b.Deadline && a.Offset < b.Offset)
	})
}

// AppendHoldDetail appends the Detail of a hold for one payee.
func AppendHoldDetail(buffer []byte, timeout time.Duration, payees []*pb.Payee) []byte {
	return AppendPayeeList(binary.AppendUvarint(buffer, uint64(timeout)), payees)
}

// AppendVoidDetail appends the Detail of a void.
func AppendVoidDetail(buffer []byte, holdName string, options HoldOptions) []byte {
	if buffer = codec.AppendBytes(buffer, holdName); options == 0 {
		return buffer
	}
	return append(buffer, byte(options))
}

// getHoldTimeout returns the timeout of a hold or adjustment.
func (p *Posting) getHoldTimeout() uint64 {
	reader := codec.NewReader(p.Detail)
	if p.Kind == KindAdjustment {
		reader.ReadBytes()
	}
	return reader.ReadUvarint(math.MaxUint64)
}

// GetReleased returns what a capture, void or expiry moves from the held amount to the share.
func (p *Posting) GetReleased() int64 {
	if p.Role == RoleUnreserved {
		return -p.Amount
	}
	progress := p.GetProgress()
	return progress.Released - min(0, progress.Drawn)
}

// getNetReleased returns what an adjustment, capture, void or expiry adds to the share.
func (p *Posting) getNetReleased() int64 {
	if p.Role == RoleUnreserved {
		return -p.Amount
	}
	progress := p.GetProgress()
	return progress.Released - progress.Drawn
}

// CountOpenHolds returns the number of this region's open holds.
func (l *Ledger) CountOpenHolds() int { return l.openHolds.Len() }

// Hold is a confirmed hold, and the posting that last changed it.
type Hold struct {
	Record
	// Last is the hold itself if it has no follow-up.
	Last Record
}

// GetAmount returns the hold's total after its adjustments.
func (h *Hold) GetAmount() int64 { return cmp.Or(h.Last.GetProgress().Totals.Amount, h.Amount) }

// GetCaptured returns the sum of the hold's captures, up to math.MaxInt64.
func (h *Hold) GetCaptured() int64 {
	last := h.Last.GetProgress()
	return money.AddSaturating(max(0, h.GetAmount()-last.Remaining-last.Released-last.Totals.EarlierReleased), last.Totals.Excess)
}

// GetState returns whether the hold is open, or what closed it. See also IsHoldStateUnknown.
func (h *Hold) GetState() pb.HoldState {
	switch last := h.Last.GetProgress(); {
	case last.Remaining > 0:
		return pb.HoldState_open
	case h.Last.Kind == KindVoid:
		return pb.HoldState_voided
	case h.Last.Kind == KindExpiry || (h.Last.Kind == KindAdjustment && last.Totals.EarlierReleased > 0):
		return pb.HoldState_expired
	default:
		return pb.HoldState_captured
	}
}

func (h *Hold) getPayeeID() (payeeID []byte) {
	h.visitPayees(func(accountID []byte, _ int64) { payeeID = accountID })
	return payeeID
}

// FindHold reads into hold the confirmed hold that origin made under the given name on an account.
func (l *Ledger) FindHold(accountID []byte, origin int, holdName []byte, hold *Hold) (bool, error) {
	l.selectRetainedHold(accountID, origin, holdName)
	defer l.deselectRetainedHold()
	found, err := l.FindPayment(accountID, origin, holdName, &hold.Record)
	if !found || hold.Kind != KindHold || hold.IsRefused() {
		return false, err
	}
	return true, l.loadLastChange(hold)
}

func (l *Ledger) loadLastChange(hold *Hold) error {
	var detail [1 + ids.MaxNameLength]byte
	sibling := Posting{Kind: KindVoid, Account: hold.Account, Detail: codec.AppendBytes(detail[:0], hold.PaymentName.String())}
	if hold.Last = hold.Record; hold.Role == RoleRecorded {
		return nil // The restore has released it, whatever its surviving follow-ups say.
	}
	// After a restore, a part of a hold can be newer than its captures.
	_, err := l.findLastFollowUp(&sibling, hold.origin, hold.getSequence(), &hold.Last)
	return err
}

// prepareHold is checkWrite for a hold. It also sets the hold's Progress.
func (l *Ledger) prepareHold(write *Write, exists bool) Result {
	result := l.checkWrite(write, write.Account, exists)
	if result.isConfirmed() {
		open := l.newOpenHold(write)
		l.setProgress(&write.Posting, &Progress{Remaining: write.Amount, Hold: open, PayeeKey: write.Payees[0].Key})
		l.expiry.observeHold(open)
	}
	return result
}

// prepareSettlement is checkWrite for an adjustment, capture or void. It also sets the write's Progress and payee.
func (l *Ledger) prepareSettlement(write *Write, exists bool) (Result, error) {
	var hold Hold
	found, err := l.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
	options, _ := write.getHoldOptions()
	switch {
	case err == nil && !found && options&AllowMissing != 0:
		return l.prepareMissingVoid(write, exists)
	case err != nil || !found || !exists:
		return Result{Refusal: pb.Reason_hold_not_found}, err
	}
	// The refusal hold_expired promises that the money is available again.
	expired, err := l.expireIfDue(&hold)
	if expired && err == nil {
		err = l.loadLastChange(&hold)
	}
	last := hold.Last.GetProgress()
	switch {
	case err != nil:
		return Result{}, err
	case options&AllowExcess != 0 && !l.isEnded(&hold):
		return l.prepareCapture(write, &hold, &last), nil
	case last.Remaining == 0 && hold.GetState() == pb.HoldState_expired:
		return Result{Refusal: pb.Reason_hold_expired}, nil
	case last.Remaining == 0:
		return Result{Refusal: pb.Reason_hold_closed}, nil
	case write.Kind == KindAdjustment:
		return l.prepareAdjustment(write, &hold), nil
	case write.Amount > last.Remaining:
		return Result{Refusal: pb.Reason_amount_exceeds_hold, Remaining: last.Remaining}, nil
	case write.Kind == KindCapture:
		return l.prepareCapture(write, &hold, &last), nil
	}
	l.setProgress(&write.Posting, new(last.getNext(0, false)))
	return Result{}, nil
}

// isEnded reports whether a void or a final capture has closed hold, or may have. Any other hold accepts a capture with AllowExcess.
func (l *Ledger) isEnded(hold *Hold) bool {
	last := &hold.Last
	return last.GetProgress().Remaining == 0 &&
		(last.Kind == KindHold || last.Kind == KindVoid || (last.Kind == KindCapture && !last.keepsHoldOpen()) || l.IsHoldStateUnknown(hold))
}

// readOwnHold returns the hold at offset in this region's stream. If an adjustment is there, the Record is that adjustment under
// the hold's name, so an expiry needs no lookup of the hold, which a summary may hide.
func (l *Ledger) readOwnHold(offset uint64) (hold Hold, err error) {
	if !l.evidence.isApplying {
		l.retainedHolds.current = decodeRetainedHold(l.retainedHolds.findByOffset(offset))
		defer l.deselectRetainedHold()
	}
	if err := l.readOwnPosting(offset, &hold.Record); err != nil {
		return hold, err
	}
	if (hold.Kind != KindHold && hold.Kind != KindAdjustment) || hold.IsRefused() {
		return hold, fmt.Errorf("%w: there is no hold at offset %d", ErrInvariant, offset)
	}
	if hold.Kind == KindAdjustment {
		hold.PaymentName = NewName(hold.GetRelatedName())
	}
	err = l.loadLastChange(&hold)
	return hold, err
}

func (l *Ledger) applyExpire(offset uint64) error {
	hold, err := l.readOwnHold(offset)
	if err == nil {
		_, err = l.expireIfDue(&hold)
	}
	return err
}

// expireIfDue releases a hold of this region that is open at or after its deadline, and reports whether it did.
func (l *Ledger) expireIfDue(hold *Hold) (bool, error) {
	progress := hold.Last.GetProgress()
	if progress.Remaining == 0 || !l.isHoldDue(progress.Hold) {
		return false, nil
	}
	return true, l.expireHold(hold)
}

// expireHold releases an open hold of this region.
func (l *Ledger) expireHold(hold *Hold) error {
	l.clock++
	progress := hold.Last.GetProgress()
	var detail [1 + ids.MaxNameLength]byte
	expiry := Posting{Kind: KindExpiry, Timestamp: l.clock, Account: hold.Account}
	expiry.Detail = codec.AppendBytes(detail[:0], hold.PaymentName.String())
	next := progress.getNext(0, false)
	l.setProgress(&expiry, &next)
	return l.appendPosting(&expiry)
}
