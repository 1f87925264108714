package ledger

import (
	"cmp"
	"fmt"

	"github.com/google/btree"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
)

// openHoldsDegree puts 63 to 127 holds in a node, so the garbage collector sees few pointers.
const openHoldsDegree = 64

func newOpenHolds() *btree.BTreeG[postings.OpenHold] {
	return btree.NewG(openHoldsDegree, func(a, b postings.OpenHold) bool {
		return a.Deadline < b.Deadline || (a.Deadline == b.Deadline && a.Offset < b.Offset)
	})
}

// CountOpenHolds returns the number of this region's open holds.
func (s *Schedule) CountOpenHolds() int { return s.openHolds.Len() }

// Hold is a confirmed hold, and the posting that last changed it.
type Hold struct {
	postings.Record
	// Last is the hold itself if it has no follow-up.
	Last postings.Record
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
	case h.Last.Kind == postings.KindVoid:
		return pb.HoldState_voided
	case h.Last.Kind == postings.KindExpiry || (h.Last.Kind == postings.KindAdjustment && last.Totals.EarlierReleased > 0):
		return pb.HoldState_expired
	default:
		return pb.HoldState_captured
	}
}

func (h *Hold) getPayeeID() (payeeID []byte) {
	h.VisitPayees(func(accountID []byte, _ int64) { payeeID = accountID })
	return payeeID
}

// FindHold reads into hold the confirmed hold that origin made under the given name on an account.
func (x *LookupIndex) FindHold(accountID []byte, origin int, holdName []byte, hold *Hold) (bool, error) {
	x.selectRetainedHold(accountID, origin, holdName)
	defer x.deselectRetainedHold()
	found, err := x.FindPayment(accountID, origin, holdName, &hold.Record)
	if !found || hold.Kind != postings.KindHold || hold.IsRefused() {
		return false, err
	}
	return true, x.loadLastChange(hold)
}

func (x *LookupIndex) loadLastChange(hold *Hold) error {
	var detail [1 + ids.MaxNameLength]byte
	sibling := postings.Posting{Kind: postings.KindVoid, Account: hold.Account, Detail: codec.AppendBytes(detail[:0], hold.PaymentName.String())}
	if hold.Last = hold.Record; hold.Role == postings.RoleRecorded {
		return nil // The restore has released it, whatever its surviving follow-ups say.
	}
	// After a restore, a part of a hold can be newer than its captures.
	_, err := x.findLastFollowUp(&sibling, hold.Origin, hold.GetSequence(), &hold.Last)
	return err
}

// prepareHold is checkWrite for a hold. It also sets the hold's Progress.
func (l *Ledger) prepareHold(write *Write, exists bool) Result {
	result := l.checkWrite(write, write.Account, exists)
	if result.isConfirmed() {
		open := l.newOpenHold(write)
		l.setProgress(&write.Posting, &postings.Progress{Remaining: write.Amount, Hold: open, PayeeKey: write.Payees[0].Key})
		l.Holds.expiry.observeHold(open)
	}
	return result
}

// prepareSettlement is checkWrite for an adjustment, capture or void. It also sets the write's Progress and payee.
func (l *Ledger) prepareSettlement(write *Write, exists bool) (Result, error) {
	var hold Hold
	found, err := l.Index.FindHold(write.AccountID, l.options.Region, write.GetRelatedName(), &hold)
	options, _ := write.GetHoldOptions()
	switch {
	case err == nil && !found && options&postings.AllowMissing != 0:
		return l.prepareMissingVoid(write, exists)
	case err != nil || !found || !exists:
		return Result{Refusal: pb.Reason_hold_not_found}, err
	}
	// The refusal hold_expired promises that the money is available again.
	expired, err := l.expireIfDue(&hold)
	if expired && err == nil {
		err = l.Index.loadLastChange(&hold)
	}
	last := hold.Last.GetProgress()
	switch {
	case err != nil:
		return Result{}, err
	case options&postings.AllowExcess != 0 && !l.Index.isEnded(&hold):
		return l.prepareCapture(write, &hold, &last), nil
	case last.Remaining == 0 && hold.GetState() == pb.HoldState_expired:
		return Result{Refusal: pb.Reason_hold_expired}, nil
	case last.Remaining == 0:
		return Result{Refusal: pb.Reason_hold_closed}, nil
	case write.Kind == postings.KindAdjustment:
		return l.prepareAdjustment(write, &hold), nil
	case write.Amount > last.Remaining:
		return Result{Refusal: pb.Reason_amount_exceeds_hold, Remaining: last.Remaining}, nil
	case write.Kind == postings.KindCapture:
		return l.prepareCapture(write, &hold, &last), nil
	}
	l.setProgress(&write.Posting, new(last.GetNext(0, false)))
	return Result{}, nil
}

// isEnded reports whether a void or a final capture has closed hold, or may have. Any other hold accepts a capture with AllowExcess.
func (x *LookupIndex) isEnded(hold *Hold) bool {
	last := &hold.Last
	return last.GetProgress().Remaining == 0 &&
		(last.Kind == postings.KindHold || last.Kind == postings.KindVoid || (last.Kind == postings.KindCapture && !last.KeepsHoldOpen()) || x.IsHoldStateUnknown(hold))
}

// readOwnHold returns the hold at offset in this region's stream. If an adjustment is there, the Record is that adjustment under
// the hold's name, so an expiry needs no lookup of the hold, which a summary may hide.
func (x *LookupIndex) readOwnHold(offset uint64) (hold Hold, err error) {
	if !x.evidence.isApplying {
		x.retainedHolds.current = decodeRetainedHold(x.retainedHolds.findByOffset(offset))
		defer x.deselectRetainedHold()
	}
	if err := x.readOwnPosting(offset, &hold.Record); err != nil {
		return hold, err
	}
	if (hold.Kind != postings.KindHold && hold.Kind != postings.KindAdjustment) || hold.IsRefused() {
		return hold, fmt.Errorf("%w: there is no hold at offset %d", ErrInvariant, offset)
	}
	if hold.Kind == postings.KindAdjustment {
		hold.PaymentName = postings.NewName(hold.GetRelatedName())
	}
	err = x.loadLastChange(&hold)
	return hold, err
}

func (l *Ledger) applyExpire(offset uint64) error {
	hold, err := l.Index.readOwnHold(offset)
	if err == nil {
		_, err = l.expireIfDue(&hold)
	}
	return err
}

// expireIfDue releases a hold of this region that is open at or after its deadline, and reports whether it did.
func (l *Ledger) expireIfDue(hold *Hold) (bool, error) {
	progress := hold.Last.GetProgress()
	if progress.Remaining == 0 || l.Holds.expiry.getTime(l.clock) < l.Holds.expiry.getDeadline(progress.Hold) {
		return false, nil
	}
	return true, l.expireHold(hold)
}

// expireHold releases an open hold of this region.
func (l *Ledger) expireHold(hold *Hold) error {
	l.clock++
	progress := hold.Last.GetProgress()
	var detail [1 + ids.MaxNameLength]byte
	expiry := postings.Posting{Kind: postings.KindExpiry, Timestamp: l.clock, Account: hold.Account}
	expiry.Detail = codec.AppendBytes(detail[:0], hold.PaymentName.String())
	next := progress.GetNext(0, false)
	l.setProgress(&expiry, &next)
	return l.appendPosting(&expiry)
}
