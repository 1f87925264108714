package lookup

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// AnchorInterval is the distance between the postings of an account that the index can find by ordinal.
const AnchorInterval = 128

// anchorBit is the lowest hash bit that the index stores. It is set in the keys of anchors only.
const anchorBit = 1 << (64 - storage.IndexHashBits)

// Key is a key of the index and of the archive.
type Key struct {
	storage.IndexKey
	// time is Order, but also for UUIDv7 and ULID, which the runs of the released versions list without one.
	time uint64
	// origin is that of the key's postings, or noOrigin if other regions do not have the key.
	origin int
	// accountID is nil except in the result of NewPaymentKey. It determines the wide keys.
	accountID []byte
}

const noOrigin = -1

// NewPaymentKey returns the key of a payment of origin on an account. It refers to accountID.
func NewPaymentKey(accountID []byte, origin int, name *postings.Name) Key {
	key := NewLocalPaymentKey(accounts.HashID(accountID), origin, name)
	key.accountID = accountID
	return key
}

// NewLocalPaymentKey is NewPaymentKey for the account whose accounts.HashID is shortIDHash. The result finds no deleted segment, so
// only the state machine may pass it to a lookup.
func NewLocalPaymentKey(shortIDHash uint32, origin int, name *postings.Name) Key {
	return Key{origin: origin, time: name.GetTimeOrder(), IndexKey: storage.IndexKey{
		Hash:  postings.MixHash(name.ComputeHash(), uint64(shortIDHash)<<8|uint64(origin)) &^ anchorBit,
		Order: name.Packed.GetOrder(),
	}}
}

// newAnchorKey returns a key that no other posting of the account has: the multiplier is odd, so the bits above
// anchorBit differ between its anchors.
func newAnchorKey(account postings.AccountKey, ordinal uint64) Key {
	const multiplier = 0x4f1bbcdcbfa5
	distinct := postings.MixHash(uint64(account), 0) + ordinal/AnchorInterval*multiplier
	return Key{IndexKey: storage.IndexKey{Hash: (2*distinct + 1) * anchorBit}, origin: noOrigin}
}

// IndexRecord adds the keys under which record is looked up. account is nil for a refusal.
func (x *Index) IndexRecord(record *postings.Record, account accounts.Row, self postings.Link) {
	if record.Kind != postings.KindCredit {
		var buffer [maxKeysPerRecord]Key
		for _, key := range x.appendIndexKeys(buffer[:0], record, account) {
			x.Keys.Insert(key.IndexKey, uint64(self))
		}
	}
	if record.Ordinal%AnchorInterval == 0 && account != nil {
		x.Keys.Insert(newAnchorKey(record.Account, record.Ordinal).IndexKey, uint64(self))
	}
}

const maxKeysPerRecord = 2

// appendIndexKeys appends the keys of record other than an anchor's. That of its ID is the first, if it has one.
func (x *Index) appendIndexKeys(keys []Key, record *postings.Record, account accounts.Row) []Key {
	switch {
	case record.IsRefused():
		keys = append(keys, NewLocalPaymentKey(accounts.HashID(record.AccountID), record.Origin, &record.PaymentName))
		return keys
	case record.IsRequested():
		keys = append(keys, NewLocalPaymentKey(account.GetIDHash(), record.Origin, &record.PaymentName))
	}
	if record.Kind.FollowsHold() || record.Kind == postings.KindRefund {
		if sequence := record.GetSequence(); sequence > 0 {
			keys = append(keys, newFollowUpKey(&record.Posting, record.Origin, sequence))
		}
	} else if record.Kind == postings.KindRecorded {
		if write := record.Posting; write.UnwrapRecorded() == nil && write.Kind == postings.KindRefund {
			keys = append(keys, newFollowUpKey(&write, record.Origin, write.GetSequence()))
		}
	}
	if record.Kind == postings.KindExpiry && x.restores.IsEnabled() {
		keys = append(keys, NewExpiryKey(&record.Posting, record.Origin))
	}
	return keys
}

// findRecord reads into record the posting that is indexed under key and satisfies matches.
func (x *Index) findRecord(key Key, record *postings.Record, matches func() bool) (postings.Link, error) {
	if err := x.FindCandidates(key); err != nil {
		return 0, err
	}
	for _, candidate := range x.candidates {
		if err := x.readCandidate(candidate, record); err != nil {
			return 0, err
		}
		if record.TokenTimestamp = 0; record.Kind == postings.KindRecorded {
			record.TokenTimestamp = record.Timestamp
		}
		if err := record.UnwrapRecorded(); err != nil {
			return 0, err
		}
		if matches() {
			return postings.Link(candidate), nil
		}
	}
	return 0, nil
}

// FindPayment reads into record the outcome of the payment that origin decided under the given name on an account.
// An empty name finds the account's opening.
func (x *Index) FindPayment(accountID []byte, origin int, paymentName []byte, record *postings.Record) (bool, error) {
	name := postings.NewName(paymentName)
	return x.FindNamedPayment(accountID, origin, &name, record)
}

// FindNamedPayment is FindPayment for a parsed name.
func (x *Index) FindNamedPayment(accountID []byte, origin int, name *postings.Name, record *postings.Record) (bool, error) {
	if postings.IsInheritedName(name.Text) {
		return x.findInheritedPayment(accountID, name.Text, record)
	}
	return x.findPaymentOfOrigin(accountID, origin, name, record)
}

func (x *Index) findPaymentOfOrigin(accountID []byte, origin int, name *postings.Name, record *postings.Record) (bool, error) {
	key := NewPaymentKey(accountID, origin, name)
	return x.FindKeyedPayment(&key, accountID, name, record)
}

// FindKeyedPayment is FindNamedPayment for a caller that has the NewPaymentKey. It searches only the origin of key.
func (x *Index) FindKeyedPayment(key *Key, accountID []byte, name *postings.Name, record *postings.Record) (bool, error) {
	matches := func() bool {
		recordAccountID := record.AccountID
		if !record.IsRefused() {
			recordAccountID = x.accounts.GetAccountID(record.Account)
		}
		return record.IsRequested() && record.Origin == key.origin &&
			record.PaymentName.IsEqual(name) && string(recordAccountID) == string(accountID)
	}
	record.AnswerTimestamp, record.TokenTimestamp, record.HidesTombstone = 0, 0, false
	found, err := x.findRecord(*key, record, matches)
	// A hold that a replay has reopened has a later part, whatever the role of its first. So may a tombstone and a match record.
	if found != 0 && (record.Role != 0 || ((record.Kind == postings.KindHold || record.IsMatch()) && len(x.candidates) > 1)) {
		err = x.mergeParts(*key, record, matches)
	}
	return found != 0 && err == nil, err
}

// ListPostings returns the postings of an account with ordinals from first, at most limit of them and oldest first.
func (x *Index) ListPostings(key postings.AccountKey, first uint64, limit int) ([]postings.Record, error) {
	last := min(first+uint64(limit)-1, x.accounts.GetPostingCount(key))
	if first > last {
		return nil, nil
	}
	records := make([]postings.Record, last-first+1)
	if err := x.VisitPostings(key, first, last, func(ordinal uint64, record *postings.Record) { records[ordinal-first] = *record }); err != nil {
		return nil, err
	}
	return records, nil
}

// VisitPostings calls visit with the postings of an account from the ordinal last down to first, which is at least 1.
func (x *Index) VisitPostings(key postings.AccountKey, first, last uint64, visit func(ordinal uint64, record *postings.Record)) error {
	if last < first {
		return nil
	}
	ordinal := last
	next, missErr := x.findLink(key, ordinal)
	for ; next == 0 && missErr == nil; next, missErr = x.findLink(key, ordinal) {
		if ordinal%AnchorInterval == 0 {
			return fmt.Errorf("index lacks posting %d of account %d: %w", ordinal, key, storage.ErrCorrupt)
		}
		ordinal = min(ordinal/history.SubtotalInterval*history.SubtotalInterval+history.SubtotalInterval, x.accounts.GetPostingCount(key))
	}
	// After a miss the walk continues at the next subtotal, so that the other postings are fetched at the same time.
	for record := new(postings.Record); ordinal >= first && archive.IgnoreMiss(missErr) == nil; ordinal-- {
		var err error
		if next == 0 {
			next, err = x.findLink(key, ordinal)
		}
		if next != 0 {
			record.Arrival, err = x.history.ReadLink(next)
			if next = record.Previous; err == nil && ordinal <= last {
				err = x.history.LoadPosting(record)
			}
		}
		if err != nil {
			missErr = archive.SelectError(missErr, err)
		} else if missErr == nil && ordinal <= last {
			visit(ordinal, record)
		}
	}
	return missErr
}

// findLink returns the link of an account's posting, or 0 unless that is the newest, an anchor or has an archived subtotal.
func (x *Index) findLink(key postings.AccountKey, ordinal uint64) (postings.Link, error) {
	if ordinal == x.accounts.GetPostingCount(key) {
		return x.accounts.GetRow(key).GetNewest(), nil
	}
	if ordinal%history.SubtotalInterval != 0 {
		return 0, nil
	}
	if found, err := x.findArchivedSubtotal(key, ordinal); found.Link != 0 || err != nil || ordinal%AnchorInterval != 0 {
		return found.Link, err
	}
	var record postings.Record
	return x.findRecord(newAnchorKey(key, ordinal), &record, func() bool { return record.Account == key })
}
