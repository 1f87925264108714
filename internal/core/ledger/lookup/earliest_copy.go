package lookup

import (
	"bytes"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// A follow-up takes the earliest of the holds that have crossed. The filter cannot rule out an archived copy of a time-ordered name, so a
// retained hold with such a name has an earliest-copy marker while the history has no earlier copy. That is an evidence item without a
// record. Its absence proves nothing (journal/bugs/capture-takes-voided-duplicate-in-store-outage.md).

func (i *evidenceItem) isEarliestCopyMarker() bool { return len(i.record) == 0 }

func needsEarliestCopyMarker(hold *postings.Record) bool {
	return hold.MatchAnyRegion && hold.Role == 0 && hold.PaymentName.GetTimeOrder() != 0
}

// appendEarliestCopyMarker returns a copy of the retained hold encoded, with the marker.
func appendEarliestCopyMarker(encoded []byte) []byte {
	marker := evidenceItem{Arrival: readEvidenceItem(new(codec.NewReader(encoded))).Arrival}
	return marker.appendTo(slices.Clip(encoded))
}

func hasEarliestCopyMarker(encoded []byte) bool {
	for reader := codec.NewReader(encoded); reader.HasMore(); {
		if item := readEvidenceItem(&reader); item.isEarliestCopyMarker() {
			return true
		}
	}
	return false
}

// OmitEarliestCopyMarker returns the retained hold encoded, which may be nil, without the marker. An image needs version.V7 for that marker.
func OmitEarliestCopyMarker(encoded []byte) (omitted []byte) {
	if !hasEarliestCopyMarker(encoded) {
		return encoded
	}
	for _, item := range decodeRetainedHold(encoded) {
		omitted = item.appendTo(omitted)
	}
	return omitted
}

// IsEarliestCopy reports whether hold is an open one of this region, and is known to have no earlier copy in any region. It needs no archive.
func (x *Index) IsEarliestCopy(hold *postings.Record, lifecycles *config.Lifecycles) bool {
	for origin := range x.history.CountRegions() {
		requiredFloor := hold.Timestamp
		if lifecycles.IsRetired(origin) {
			requiredFloor = min(requiredFloor, lifecycles[origin].FinalTimestamp)
		}
		if origin != x.region && lifecycles[origin].State.IsCommitted() && x.history.GetHistoryFloor(origin) < requiredFloor {
			return false
		}
	}
	return hold.Origin == x.region && hasEarliestCopyMarker(x.RetainedHolds.FindByOffset(hold.Offset))
}

// ObserveHoldCopy removes the marker of a retained hold if record, which has arrived, is an earlier copy of it. It is idempotent.
func (x *Index) ObserveHoldCopy(record *postings.Record) error {
	arrived, isCopy, err := x.newCopy(record, 0)
	if !isCopy || arrived.Kind != postings.KindHold || arrived.Region == x.region {
		return err
	}
	_, text := postings.SplitStoredName(0, arrived.PaymentName.String())
	hash := NewPaymentKey(arrived.AccountID, x.region, new(postings.NewName([]byte(text)))).Hash
	encoded := x.RetainedHolds.getContent(hash)
	if !hasEarliestCopyMarker(encoded) {
		return nil
	}
	own := Copy{Region: x.region}
	if err := own.DecodeStreamRecord(bytes.Clone(decodeRetainedHold(encoded)[0].record)); err != nil {
		return err
	}
	if compareCopies(arrived, own) < 0 {
		x.RetainedHolds.setContent(hash, OmitEarliestCopyMarker(encoded))
	}
	return nil
}

// searchEarlierCopies reports whether the scan may give hold the marker. It does not wait for the archive.
func (x *Index) searchEarlierCopies(hold *postings.Record) (isEarliest bool, _ error) {
	if !needsEarliestCopyMarker(hold) {
		return false, nil
	}
	write := hold.Posting
	write.AccountID = x.accounts.GetAccountID(hold.Account)
	match, matchErr := x.FindMatch(&write, x.region)
	original, originalErr := x.FindOriginal(hold)
	err := archive.SelectError(matchErr, originalErr)
	return err == nil && original == nil && !match.HasConflict, archive.IgnoreMiss(err)
}
