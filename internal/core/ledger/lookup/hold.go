package lookup

import (
	"bytes"
	"cmp"
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// FindHold reads into hold the confirmed hold that origin made under the given name on an account.
func (x *Index) FindHold(accountID []byte, origin int, holdName []byte, hold *Hold) (bool, error) {
	x.selectRetainedHold(accountID, origin, holdName)
	defer x.deselectRetainedHold()
	found, err := x.FindPayment(accountID, origin, holdName, &hold.Record)
	if !found || hold.Kind != postings.KindHold || hold.IsRefused() {
		return false, err
	}
	return true, x.LoadLastChange(hold)
}

// LoadLastChange sets hold.Last.
func (x *Index) LoadLastChange(hold *Hold) error {
	var detail [1 + ids.MaxNameLength]byte
	sibling := postings.Posting{Kind: postings.KindVoid, Account: hold.Account, Detail: codec.AppendBytes(detail[:0], hold.PaymentName.String())}
	if hold.Last = hold.Record; hold.Role == postings.RoleRecorded {
		return nil // The restore has released it, whatever its surviving follow-ups say.
	}
	// After a restore, a part of a hold can be newer than its captures.
	_, err := x.FindLastFollowUp(&sibling, hold.Origin, hold.GetSequence(), &hold.Last)
	return err
}

// IsEnded reports whether a void or a final capture has closed hold, or may have. Any other hold accepts a capture with AllowExcess.
func (x *Index) IsEnded(hold *Hold) bool {
	last := &hold.Last
	return last.GetProgress().Remaining == 0 &&
		(last.Kind == postings.KindHold || last.Kind == postings.KindVoid || (last.Kind == postings.KindCapture && !last.KeepsHoldOpen()) || x.IsHoldStateUnknown(hold))
}

// ReadOwnHold returns the hold at offset in this region's stream. If an adjustment is there, the Record is that adjustment under
// the hold's name, so an expiry needs no lookup of the hold, which a summary may hide.
func (x *Index) ReadOwnHold(offset uint64) (hold Hold, err error) {
	if !x.evidence.isApplying {
		x.RetainedHolds.current = decodeRetainedHold(x.RetainedHolds.FindByOffset(offset))
		defer x.deselectRetainedHold()
	}
	if err := x.readOwnPosting(offset, &hold.Record); err != nil {
		return hold, err
	}
	if (hold.Kind != postings.KindHold && hold.Kind != postings.KindAdjustment) || hold.IsRefused() {
		return hold, fmt.Errorf("%w: there is no hold at offset %d", postings.ErrInvariant, offset)
	}
	if hold.Kind == postings.KindAdjustment {
		hold.PaymentName = postings.NewName(hold.GetRelatedName())
	}
	err = x.LoadLastChange(&hold)
	return hold, err
}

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
	case h.Last.Role == postings.RoleUnreserved && h.Last.KeepsHoldOpen() && last.Totals.EarlierReleased > 0:
		// The capture was confirmed before the expiry, and replayed after it.
		return pb.HoldState_expired
	default:
		return pb.HoldState_captured
	}
}

// GetPayeeID returns the ID of the hold's payee.
func (h *Hold) GetPayeeID() (payeeID []byte) {
	h.VisitPayees(func(accountID []byte, _ int64) { payeeID = accountID })
	return payeeID
}

// IsHoldStateUnknown reports whether a summary may include follow-ups of hold, and no later one has closed it. The restore
// voids such a hold, and a region may show it before that void arrives.
func (x *Index) IsHoldStateUnknown(hold *Hold) bool {
	last := hold.Last.GetProgress()
	isClosedByRestore := hold.Last.IsRestoreVoid() || hold.Last.Role == postings.RoleUnreserved
	return hold.Role == postings.RoleRecorded || (hold.Timestamp <= x.history.GetSummaryTimestamp(hold.Origin) && (last.Remaining > 0 || isClosedByRestore))
}

// IsEndedForReplay is IsEnded, but also true if replayed captures have followed the void of a restore.
func (x *Index) IsEndedForReplay(hold *Hold) (bool, error) {
	if x.IsEnded(hold) {
		return true, nil
	}
	return x.IsVoidedByRestore(hold)
}

// IsVoidedByRestore reports whether a restore closed hold, which no surviving expiry or later write has closed.
func (x *Index) IsVoidedByRestore(hold *Hold) (bool, error) {
	last := hold.Last
	for last.Role == postings.RoleUnreserved && last.KeepsHoldOpen() {
		sibling := last.Posting
		if found, err := x.FindFollowUp(&sibling, hold.Origin, sibling.GetProgress().Sequence-1, &last); !found {
			return false, err
		}
	}
	if last.Role != postings.RoleRecorded && !last.IsRestoreVoid() {
		return false, nil
	}
	sibling := postings.Posting{Kind: postings.KindVoid, Account: hold.Account, Detail: postings.AppendVoidDetail(nil, hold.PaymentName.String(), 0)}
	found, err := x.findRecord(NewExpiryKey(&sibling, hold.Origin), &last, func() bool {
		return last.Kind == postings.KindExpiry && last.Account == hold.Account && last.Origin == hold.Origin && bytes.Equal(last.Detail, sibling.Detail)
	})
	return found == 0, err
}
