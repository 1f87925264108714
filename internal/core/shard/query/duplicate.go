package query

import (
	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/annotation"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// FindOriginalID returns the pb.Payment.DuplicateOf of record. The error may be an archive.Miss.
func (r *Reader) FindOriginalID(record *postings.Record) (*string, error) {
	if !record.MatchAnyRegion {
		return nil, nil
	}
	original, err := r.ledger.Index.FindOriginal(record)
	if original == nil {
		return nil, err
	}
	return new(r.getPaymentID(&original.Record)), nil
}

// addDuplicates links to arrival, which is that of record at the position of scan, the duplicates that it has revealed.
func (r *Reader) addDuplicates(scan *feedScan, arrival *feedArrival, record *postings.Record) error {
	accountID := record.AccountID
	if !record.IsRefused() {
		accountID = r.ledger.Accounts.GetAccountID(record.Account)
	}
	if r.ledger.Accounts.IsForeignPosting(&record.Posting) || !scan.hashes.Contains(xxhash.Sum64(accountID)) {
		return nil
	}
	duplicates, err := r.ledger.Index.ListNewDuplicates(record, postings.Link(getFeedIndex(scan.position)+1))
	for index := range duplicates {
		change := r.describeDuplicate(&duplicates[index])
		arrival.duplicate = &feedArrival{payment: scan.encodePayment(change), timestamp: uint64(change.Time.AsTime().UnixNano())}
		arrival = arrival.duplicate
	}
	return err
}

// mayHaveDuplicates reports whether the arrival at index can have count duplicates and late parts. After a split, only one half lists them.
func (r *Reader) mayHaveDuplicates(index, count uint64) (bool, error) {
	if count > maxLateParts || index >= r.ledger.History.GetArrivalCount() {
		return false, nil
	}
	var record postings.Record
	err := r.ledger.History.ReadPostingAt(index, &record)
	return count <= config.MaxRegions && record.MayHaveDuplicate() || r.precedesLateParts(&record), err
}

// describeDuplicate returns a change without amounts, so that a consumer that ignores its kind still gets the right balances. Its time
// is at least that of the arrival that has revealed it, and so after the final time of every earlier page.
func (r *Reader) describeDuplicate(duplicate *lookup.Duplicate) *pb.Payment {
	write, original := &duplicate.Write, &duplicate.Original
	change := &pb.Payment{
		Id: r.getPaymentID(&write.Record), Status: pb.Status_confirmed, Kind: pb.PaymentKind_duplicate, AccountId: string(write.AccountID),
		RelatedId: r.getPaymentID(&original.Record), Currency: r.ledger.Accounts.GetCurrency(write.Account).String(),
		Time: describeTime(max(write.PostingTimestamp, original.PostingTimestamp)),
	}
	change.Reference, change.Metadata = annotation.Decode(write.Annotation)
	if change.ChangeId = change.AccountId + "/" + change.Kind.String() + "/" + change.Id; original.IsTombstone() {
		change.ChangeId, change.Reason = change.ChangeId+"/"+change.RelatedId, pb.Reason_hold_closed
	}
	return change
}
