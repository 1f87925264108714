package lookup

import (
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// unnamedFollowUpCount is the number of follow-ups in a summary that a record need not name: an expiry, and one without an answer.
const unnamedFollowUpCount = 2

// FindSurvivingState returns hold as of its newest posting whose totals no restore has affected, even if a summary separates that from
// hold.Base. names are those of some of its confirmed follow-ups, and unlistedCount is the number of the other known ones.
// captured adds the named captures after that posting to its total, so it counts no capture twice.
func (x *Index) FindSurvivingState(accountID []byte, hold *Hold, names []string, unlistedCount int) (state Hold, captured int64, err error) {
	state = Hold{Record: hold.Record, Base: hold.Base, Last: hold.Base}
	sibling := postings.Posting{Kind: postings.KindVoid, Account: hold.Account, Detail: postings.AppendVoidDetail(nil, hold.PaymentName.String(), 0)}
	var captures []postings.Record
	for _, name := range names {
		var record postings.Record
		found, err := x.FindPayment(accountID, hold.Origin, []byte(name), &record)
		if err != nil {
			return state, 0, err
		}
		if !found || record.IsRefused() || !record.Kind.FollowsHold() || string(record.GetRelatedName()) != hold.PaymentName.String() {
			continue
		}
		if record.Kind == postings.KindCapture {
			captures = append(captures, record)
		}
		state.advanceTo(&record)
	}
	// A summary leaves a gap in the sequence numbers, which is as long as its number of follow-ups.
	sequence := state.Last.GetSequence()
	for gapLength := 0; gapLength <= len(names)+unlistedCount+unnamedFollowUpCount; gapLength, sequence = gapLength+1, sequence+1 {
		var last postings.Record
		found, err := x.FindLastFollowUp(&sibling, hold.Origin, sequence, &last)
		if found {
			err = x.advanceInRange(&state, &sibling, sequence, last.GetSequence())
			gapLength, sequence = 0, last.GetSequence()
		}
		if err != nil {
			return state, 0, err
		}
	}
	if state.HasTotals() {
		captured = state.GetCaptured()
	}
	for _, capture := range captures {
		isIncluded, err := x.mayIncludeCapture(accountID, &state, &capture)
		if err != nil {
			return state, 0, err
		}
		if !isIncluded {
			captured = money.AddSaturating(captured, capture.Amount)
		}
	}
	return state, captured, nil
}

// advanceInRange calls advanceTo with the follow-ups from the sequence number last down to after+1, until that succeeds. A
// reconstructed capture of a summarized hold can have the sequence number of a surviving one.
func (x *Index) advanceInRange(hold *Hold, sibling *postings.Posting, after, last uint64) error {
	for sequence := last; sequence > after; sequence-- {
		var record postings.Record
		found, err := x.findRecord(newFollowUpKey(sibling, hold.Origin, sequence), &record, func() bool {
			return isFollowUp(&record, sibling, hold.Origin, sequence) && hold.advanceTo(&record)
		})
		if found != 0 || err != nil {
			return err
		}
	}
	return nil
}

// mayIncludeCapture reports whether capture, or a part of it that a restore has reconstructed, precedes hold.Last or is that posting.
func (x *Index) mayIncludeCapture(accountID []byte, hold *Hold, capture *postings.Record) (bool, error) {
	if isEarlier := capture.Timestamp <= hold.Last.Timestamp; isEarlier || capture.Role == 0 {
		return isEarlier, nil
	}
	var part postings.Record
	found, err := x.findRecord(NewPaymentKey(accountID, capture.Origin, &capture.PaymentName), &part, func() bool {
		return part.IsPartial() && part.Account == capture.Account && part.PaymentName.IsEqual(&capture.PaymentName) && part.Offset < hold.Last.Offset
	})
	return found != 0 && hold.HasTotals(), err
}

// HasTotals reports whether h.Last is a follow-up or a restatement. The Progress of a recorded or completed hold has no totals.
func (h *Hold) HasTotals() bool { return h.Last.Kind != postings.KindHold || h.Last.IsRestatement() }

// advanceTo sets h.Last to followUp, if that is newer and has the totals of h. It reports whether it did.
func (h *Hold) advanceTo(followUp *postings.Record) bool {
	progress := followUp.GetProgress()
	isNewer := followUp.Role == 0 && !followUp.IsRestoreVoid() && progress.Totals.Accuracy != postings.AccuracyReleased &&
		progress.Sequence > h.Base.GetSequence() && followUp.Timestamp > h.Last.Timestamp
	if isNewer {
		h.Last = *followUp
	}
	return isNewer
}
