package ledger

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// IsTombstone reports whether p stands for a hold that was voided before it arrived.
//
// A tombstone is a refusal without a body under the hold's ID. The lookup that every write makes for its own ID finds it, so
// holds need no further one. The late hold then stores its own refusal, which hides the tombstone; see mergeParts.
func (p *Posting) IsTombstone() bool {
	return p.Kind == KindHold && p.IsRefused() && len(p.Detail) == 0
}

// prepareMissingVoid is checkWrite for a void with AllowMissing that has no confirmed hold. It also posts the tombstone, which
// precedes the void so that no prefix of the stream has the void alone.
func (l *Ledger) prepareMissingVoid(write *Write, exists bool) (Result, error) {
	if !exists {
		return l.checkWrite(write, write.Account, exists), nil
	}
	l.setProgress(&write.Posting, new(Progress))
	if found, err := l.FindPayment(write.AccountID, l.options.Region, write.GetRelatedName(), new(Record)); found || err != nil {
		return Result{}, err
	}
	l.clock++
	return Result{}, l.appendPosting(&Posting{
		Kind: KindHold, Refusal: pb.Reason_hold_closed, Timestamp: l.clock, PaymentName: NewName(write.GetRelatedName()), AccountID: write.AccountID,
	})
}
