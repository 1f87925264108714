package ledger

import (
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// PostponedRecords has remote postings that wait for the opening of their account, in their order. In a replacement, an opening can follow
// a summary with a later timestamp, and so the postings of another lost region on its account.
type PostponedRecords map[postings.AccountKey][]postings.Record

func (l *Ledger) applyOrPostpone(record *postings.Record, postponed *PostponedRecords) error {
	if record.IsRefused() || (record.Kind != postings.KindOpening && l.Accounts.HasAccount(record.Account)) {
		return l.ApplyRecord(record)
	}
	if record.Kind == postings.KindOpening {
		if err := l.ApplyRecord(record); err != nil {
			return err
		}
		return l.applyPostponedOf(*postponed, record.Account)
	}
	copied := *record
	copied.Posting = postings.Posting{}
	if err := copied.Decode(record.AppendTo(nil)); err != nil {
		return err
	}
	if *postponed == nil {
		*postponed = PostponedRecords{}
	}
	(*postponed)[record.Account] = append((*postponed)[record.Account], copied)
	return nil
}

func (l *Ledger) applyPostponedOf(postponed PostponedRecords, key postings.AccountKey) error {
	records := postponed[key]
	delete(postponed, key)
	for index := range records {
		if err := l.ApplyRecord(&records[index]); err != nil {
			return err
		}
	}
	return nil
}

// ApplyPostponed applies and removes all of postponed. It fails if one of their accounts is still unknown.
func (l *Ledger) ApplyPostponed(postponed PostponedRecords) error {
	if len(postponed) == 0 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(postponed)) {
		if err := l.applyPostponedOf(postponed, key); err != nil {
			return err
		}
	}
	return nil
}
