package ledger

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// prepareMissingVoid is checkWrite for a void with AllowMissing that has no confirmed hold. It also posts the tombstone, which
// precedes the void so that no prefix of the stream has the void alone.
func (l *Ledger) prepareMissingVoid(write *Write, exists bool) (Result, error) {
	if !exists {
		return l.checkWrite(write, write.Account, exists), nil
	}
	l.setProgress(&write.Posting, new(postings.Progress))
	var record postings.Record
	found, err := l.Index.FindPayment(write.AccountID, l.options.Region, write.GetRelatedName(), &record)
	// A refusal ends only the ID with this prefix. Without a tombstone, the feed could not report a hold that crosses the void under another.
	mayCrossHold := write.MatchAnyRegion && l.version >= version.V7 && record.IsRefused() && !record.HasTombstone()
	if err != nil || found && !mayCrossHold {
		return Result{}, err
	}
	l.clock++
	return Result{}, l.AppendPosting(&postings.Posting{
		Kind: postings.KindHold, Refusal: pb.Reason_hold_closed, Timestamp: l.clock, PaymentName: postings.NewName(write.GetRelatedName()), AccountID: write.AccountID,
		MatchAnyRegion: write.MatchAnyRegion,
	})
}
