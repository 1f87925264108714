package ledger

import "woodhaven.example/escrowdb/internal/ledger/postings"

// openingFreezeName is the payment name of the freeze that follows an opening with OpensFrozen. The value is stored.
var openingFreezeName = postings.NewName([]byte("opening-freeze"))

// checkFrozenOpening is checkWrite for an opening with OpensFrozen. A refusal can precede an account's opening, so the
// freeze's ID may be in use.
func (l *Ledger) checkFrozenOpening(write *Write) (Result, error) {
	if found, err := l.Index.findNamedPayment(write.AccountID, l.options.Region, &openingFreezeName, new(postings.Record)); found || err != nil {
		return Result{Outcome: Conflict}, err
	}
	return l.checkWrite(write, 0, false), nil
}

// appendOpeningFreeze posts a freeze with the timestamp of opening, so that every cut covers both or neither.
func (l *Ledger) appendOpeningFreeze(opening *postings.Posting) error {
	return l.appendPosting(&postings.Posting{
		Kind: postings.KindFreeze, Timestamp: opening.Timestamp, Account: opening.Account, PaymentName: openingFreezeName, Derived: postings.EncodeFreezeList(nil),
		Author: opening.Author,
	})
}
