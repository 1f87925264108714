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
	if postings.IsInheritedName(holdName) {
		return x.findInheritedHold(accountID, holdName, hold)
	}
	x.selectRetainedHold(accountID, origin, holdName)
	defer x.deselectRetainedHold()
	found, err := x.findHoldBase(accountID, origin, holdName, hold)
	if found {
		err = cmp.Or(err, x.LoadLastChange(hold))
	}
	return found, err
}

// findHoldBase is FindHold in one origin, without hold.Last.
func (x *Index) findHoldBase(accountID []byte, origin int, holdName []byte, hold *Hold) (bool, error) {
	name := postings.NewName(holdName)
	found, err := x.findPaymentOfOrigin(accountID, origin, &name, &hold.Record)
	if !found || hold.Kind != postings.KindHold || hold.IsRefused() {
		return false, err
	}
	if hold.Base = hold.Record; len(x.candidates) > 1 {
		err = x.loadRestatement(accountID, hold)
	}
	return true, err
}

// loadRestatement sets hold.Base to the newest restatement that follows it, if there is one.
func (x *Index) loadRestatement(accountID []byte, hold *Hold) error {
	var part postings.Record
	_, err := x.findRecord(NewPaymentKey(accountID, hold.Origin, &hold.PaymentName), &part, func() bool {
		if part.IsRestatement() && part.Account == hold.Account && part.Origin == hold.Origin && part.PaymentName.IsEqual(&hold.PaymentName) &&
			part.Offset > hold.Base.Offset {
			hold.Base = part
		}
		return false
	})
	return err
}

// LoadLastChange sets hold.Last.
func (x *Index) LoadLastChange(hold *Hold) error {
	var detail [1 + ids.MaxNameLength]byte
	sibling := postings.Posting{Kind: postings.KindVoid, Account: hold.Account, Detail: codec.AppendBytes(detail[:0], hold.PaymentName.String())}
	if hold.Last = hold.Base; hold.Base.Role == postings.RoleRecorded {
		return nil // The restore has released it, whatever its surviving follow-ups say.
	}
	// After a restore, a part of a hold can be newer than its captures.
	_, err := x.FindLastFollowUp(&sibling, hold.Origin, hold.Base.GetSequence(), &hold.Last)
	return err
}

// IsEnded reports whether a void or a final capture has closed hold, or may have. Any other hold accepts a capture with AllowExcess.
func (x *Index) IsEnded(hold *Hold) bool {
	last := hold.Last.GetProgress()
	return last.Remaining == 0 && (hold.GetClosure().IsEnded() || last.Totals.Accuracy == postings.AccuracyReleased || x.IsHoldStateUnknown(hold))
}

// ReadOwnHold returns the hold at offset in this region's stream. If an adjustment is there, the Record is that adjustment under
// the hold's name, so an expiry needs no lookup of the hold, which a summary may hide.
func (x *Index) ReadOwnHold(offset uint64) (hold Hold, err error) {
	if !x.evidence.isApplying {
		x.RetainedHolds.current = decodeRetainedHold(bytes.Clone(x.RetainedHolds.FindByOffset(offset)))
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
	hold.Base = hold.Record
	err = x.LoadLastChange(&hold)
	return hold, err
}

// Hold is a confirmed hold, and the posting that last changed it.
type Hold struct {
	postings.Record
	// Base is the hold's newest restatement, or else the hold itself. Only the follow-ups after it count.
	Base postings.Record
	// Last is Base if that has no follow-up.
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
	switch h.GetClosure() {
	case postings.ClosureNone:
		return pb.HoldState_open
	case postings.ClosureVoided:
		return pb.HoldState_voided
	case postings.ClosureExpired:
		return pb.HoldState_expired
	default:
		return pb.HoldState_captured
	}
}

// GetClosure is GetState, but also tells a final capture from one that has left nothing.
func (h *Hold) GetClosure() postings.Closure {
	switch last := h.Last.GetProgress(); {
	case last.Remaining > 0:
		return postings.ClosureNone
	case h.Last.Kind == postings.KindHold:
		return cmp.Or(last.Closure, postings.ClosureCaptured)
	case h.Last.Kind == postings.KindVoid:
		return postings.ClosureVoided
	case h.Last.Kind == postings.KindCapture && !h.Last.KeepsHoldOpen():
		return postings.ClosureCaptured
	case h.Last.Kind == postings.KindExpiry || (h.Last.Kind == postings.KindAdjustment && last.Totals.EarlierReleased > 0):
		return postings.ClosureExpired
	case h.Last.Role == postings.RoleUnreserved && last.Totals.EarlierReleased > 0:
		// The capture was confirmed before the expiry, and replayed after it.
		return postings.ClosureExpired
	default:
		return postings.ClosureExhausted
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
	isClosedByRestore := hold.Last.IsRestoreVoid() || hold.Last.Role == postings.RoleUnreserved || last.Totals.Accuracy == postings.AccuracyReleased
	return hold.Base.Role == postings.RoleRecorded ||
		(hold.Base.Timestamp <= x.history.GetSummaryTimestamp(hold.Origin) && (last.Remaining > 0 || isClosedByRestore))
}

// IsReleased reports whether a restore or a replay has closed hold, whose state only a restatement can bring back.
func (x *Index) IsReleased(hold *Hold) bool {
	return hold.Last.GetProgress().Totals.Accuracy == postings.AccuracyReleased || x.IsHoldStateUnknown(hold)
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
	if hasVoid, err := x.HasRestoreVoid(hold); !hasVoid {
		return false, err
	}
	hasExpiry, err := x.HasExpiry(hold, func(*postings.Record) bool { return true })
	return !hasExpiry, err
}

// HasRestoreVoid reports whether a restore closed hold, and only replayed captures with KeepOpen have followed.
func (x *Index) HasRestoreVoid(hold *Hold) (bool, error) {
	last := hold.Last
	for last.Role == postings.RoleUnreserved && last.KeepsHoldOpen() {
		sibling := last.Posting
		if found, err := x.FindFollowUp(&sibling, hold.Origin, sibling.GetProgress().Sequence-1, &last); !found {
			return false, err
		}
	}
	return last.Role == postings.RoleRecorded || last.IsRestoreVoid(), nil
}

// HasExpiry reports whether a restored shard has an expiry of hold that satisfies matches, even behind a summary.
func (x *Index) HasExpiry(hold *Hold, matches func(expiry *postings.Record) bool) (bool, error) {
	var expiry postings.Record
	sibling := postings.Posting{Kind: postings.KindVoid, Account: hold.Account, Detail: postings.AppendVoidDetail(nil, hold.PaymentName.String(), 0)}
	found, err := x.findRecord(NewExpiryKey(&sibling, hold.Origin), &expiry, func() bool {
		return expiry.Kind == postings.KindExpiry && expiry.Account == hold.Account && expiry.Origin == hold.Origin &&
			bytes.Equal(expiry.Detail, sibling.Detail) && matches(&expiry)
	})
	return found != 0, err
}
