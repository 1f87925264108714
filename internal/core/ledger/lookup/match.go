package lookup

import (
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// Match tells what the history has under the account and the name of a write, with the other prefixes.
type Match struct {
	// IsFound means that the ID with the prefix of Region has the write's body. Of several, it is the earliest confirmed one, if any.
	IsFound, IsConfirmed bool
	Region               int
	// HasConflict means that a write with MatchAnyRegion has another body.
	HasConflict bool
	// HasTombstone means that a void has preceded a hold with the name, and HasHiddenTombstone the same for an ID that has another record too.
	HasTombstone, HasHiddenTombstone bool
}

// FindMatch takes a write that origin decides. It makes one lookup for each other prefix, also after an archive.Miss. A match record
// is no copy, since the write that it leads to has its own.
func (x *Index) FindMatch(write *postings.Posting, origin int) (match Match, missErr error) {
	ownRegion, ownName := origin, write.PaymentName
	if postings.IsInheritedName(ownName.Text) {
		var text []byte
		ownRegion, text = postings.SplitStoredName(origin, ownName.Text)
		ownName = postings.NewName(text)
	}
	var earliest postings.SortKey
	var record postings.Record
	for region := range x.history.CountRegions() {
		if region == ownRegion {
			continue
		}
		name := ownName
		if x.history.GetLifecycles()[region].State.IsStopped() {
			name = postings.NewName([]byte(postings.NewInheritedName(region, name.String())))
		}
		found, err := x.FindNamedPayment(write.AccountID, region, &name, &record)
		match.HasHiddenTombstone = match.HasHiddenTombstone || found && record.HidesTombstone
		switch missErr = archive.SelectError(missErr, err); {
		case !found || record.IsMatch():
		case record.IsTombstone():
			match.HasTombstone = true
		case !record.IsRepeatedBy(write):
			match.HasConflict = match.HasConflict || record.MatchAnyRegion
		case !match.IsFound || !record.IsRefused() && (!match.IsConfirmed || record.GetSortKey().Compare(earliest) < 0):
			match.IsFound, match.IsConfirmed, match.Region, earliest = true, !record.IsRefused(), region, record.GetSortKey()
		}
	}
	return match, missErr
}
