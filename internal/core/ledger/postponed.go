package ledger

import (
	"maps"
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// PostponedRecords has the remote postings of one cut that precede their causes. In a replacement, an opening or a freeze can follow
// a summary with a later timestamp, and so what another lost region has posted in response. Without replacements it stays empty.
type PostponedRecords struct {
	// byAccount has, in their order, the postings that wait for the opening of their account.
	byAccount map[postings.AccountKey][]postings.Record
	// unfreezes wait for a freeze that they lift.
	unfreezes          []postings.Record
	postponesUnfreezes bool
	// freezeTimestamps has, by origin, a timestamp up to which every freeze has been applied.
	freezeTimestamps cut.Vector
}

func (l *Ledger) newPostponedRecords(postponesUnfreezes bool) PostponedRecords {
	postponed := PostponedRecords{postponesUnfreezes: postponesUnfreezes, freezeTimestamps: l.History.GetCut().Vector}
	postponed.freezeTimestamps[l.options.Region] = l.History.GetLatest(l.options.Region)
	return postponed
}

func (p *PostponedRecords) liftsPendingFreeze(unfreeze *postings.Record) bool {
	return slices.ContainsFunc(unfreeze.GetLiftedFreezes(), func(lifted postings.Freeze) bool {
		return lifted.Origin < len(p.freezeTimestamps) && lifted.Timestamp > p.freezeTimestamps[lifted.Origin]
	})
}

// appendRecordCopy appends a copy of record that refers to no buffer of the history.
func appendRecordCopy(records []postings.Record, record *postings.Record) ([]postings.Record, error) {
	copied := *record
	copied.Posting = postings.Posting{}
	err := copied.Decode(record.AppendTo(nil))
	return append(records, copied), err
}

func (l *Ledger) applyOrPostpone(record *postings.Record, postponed *PostponedRecords) (err error) {
	switch {
	case record.IsRefused():
	case record.Kind == postings.KindOpening:
		if err := l.ApplyRecord(record); err != nil {
			return err
		}
		return l.ApplyPostponedOf(postponed, record.Account)
	case !l.Accounts.HasAccount(record.Account):
		if postponed.byAccount == nil {
			postponed.byAccount = map[postings.AccountKey][]postings.Record{}
		}
		postponed.byAccount[record.Account], err = appendRecordCopy(postponed.byAccount[record.Account], record)
		return err
	case record.Kind == postings.KindFreeze:
		// This may pass a freeze that waits for its account. ApplyPostponedOf applies that before any unfreeze of the account.
		postponed.freezeTimestamps[record.Origin] = max(postponed.freezeTimestamps[record.Origin], record.Timestamp)
	case record.Kind.IsUnfreeze() && postponed.postponesUnfreezes && postponed.liftsPendingFreeze(record):
		postponed.unfreezes, err = appendRecordCopy(postponed.unfreezes, record)
		return err
	}
	return l.ApplyRecord(record)
}

// ApplyPostponedOf continues with the postings that have waited for the opening of the account key. It fails if that is still unknown.
func (l *Ledger) ApplyPostponedOf(postponed *PostponedRecords, key postings.AccountKey) (err error) {
	records := postponed.byAccount[key]
	delete(postponed.byAccount, key)
	for index := 0; err == nil && index < len(records); index++ {
		if record := &records[index]; record.Kind.IsUnfreeze() {
			postponed.unfreezes = append(postponed.unfreezes, *record)
		} else {
			err = l.ApplyRecord(record)
		}
	}
	return err
}

// ApplyPostponed applies the rest of postponed. It fails if one of their accounts is still unknown.
func (l *Ledger) ApplyPostponed(postponed *PostponedRecords) (err error) {
	if len(postponed.byAccount) > 0 {
		for _, key := range slices.Sorted(maps.Keys(postponed.byAccount)) {
			if err := l.ApplyPostponedOf(postponed, key); err != nil {
				return err
			}
		}
	}
	for index := 0; err == nil && index < len(postponed.unfreezes); index++ {
		err = l.ApplyRecord(&postponed.unfreezes[index])
	}
	return err
}
