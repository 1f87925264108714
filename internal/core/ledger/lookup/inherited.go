package lookup

import (
	"bytes"
	"cmp"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// A lookup under an inherited name (postings.NewInheritedName) finds the ID whichever region has decided it: its retired region under
// the plain name, or any of its successors. Their follow-ups of one hold or payment continue one sequence. So the state machine decides
// such an ID like its own, and needs no list of successors.

// searchDeciders calls find with each origin that may have decided the ID of inherited, and with the name that it would have stored,
// until that finds something.
func (x *Index) searchDeciders(inherited []byte, find func(origin int, name []byte) (bool, error)) (found bool, err error) {
	region, name := postings.SplitStoredName(0, inherited)
	if len(name) == 0 { // No opening stores a name.
		inherited = nil
	}
	for origin := range x.history.CountRegions() {
		if origin != region {
			if found, err = find(origin, inherited); found || err != nil {
				return found, err
			}
		}
	}
	return find(region, name)
}

// findInheritedPayment is FindPayment for an inherited name. The names in record are as a successor would have stored them.
func (x *Index) findInheritedPayment(accountID, inherited []byte, record *postings.Record) (bool, error) {
	// A later decider may have superseded a tombstone or a match record, so those are the result only if no origin has an outcome.
	var fallback *postings.Record
	hasTombstone := false
	found, err := x.searchDeciders(inherited, func(origin int, name []byte) (bool, error) {
		stored := postings.NewName(name)
		found, err := x.findPaymentOfOrigin(accountID, origin, &stored, record)
		if hasTombstone = hasTombstone || found && record.HasTombstone(); !found || getPrecedence(record) == outcomePrecedence {
			return found, err
		}
		if fallback == nil || cmp.Or(cmp.Compare(getPrecedence(record), getPrecedence(fallback)), cmp.Compare(record.Timestamp, fallback.Timestamp)) > 0 {
			fallback = new(*record)
		}
		return false, nil
	})
	if !found && err == nil && fallback != nil {
		found, *record = true, *fallback
	}
	record.HidesTombstone = hasTombstone
	if related := record.GetRelatedName(); found && len(related) > 0 && !postings.IsInheritedName(related) {
		record.ReplaceRelatedName([]byte(postings.NewInheritedName(record.Origin, string(related))))
	}
	return found, err
}

// findInheritedHold is FindHold for an inherited name.
func (x *Index) findInheritedHold(accountID, inherited []byte, hold *Hold) (bool, error) {
	found, err := x.searchDeciders(inherited, func(origin int, name []byte) (bool, error) {
		// The retained postings of this region's open hold are all that it has.
		x.selectRetainedHold(accountID, origin, name)
		return x.findHoldBase(accountID, origin, name, hold)
	})
	defer x.deselectRetainedHold()
	if !found || err != nil {
		return false, err
	}
	hold.PaymentName = postings.NewName(bytes.Clone(inherited))
	return true, x.LoadLastChange(hold)
}

// findInheritedFollowUp is FindFollowUp for a sibling whose related name is inherited.
func (x *Index) findInheritedFollowUp(sibling postings.Posting, sequence uint64, record *postings.Record) (bool, error) {
	return x.searchDeciders(sibling.GetRelatedName(), func(origin int, name []byte) (bool, error) {
		sibling.ReplaceRelatedName(name)
		return x.findFollowUpOfOrigin(&sibling, origin, sequence, record)
	})
}
