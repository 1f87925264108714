package ledger

import (
	"cmp"
	"encoding/binary"
	"sort"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// subtotal describes the first postings of an account. From the first seal on, a shard appends one to a history log after every
// subtotalInterval postings of an account, so that a reader of the archive can enter a chain anywhere and skip the rest.
type subtotal struct {
	account postings.AccountKey
	// ordinal and link are those of the last posting.
	ordinal uint64
	link    postings.Link
	// balance is the sum of the postings, or -1 if that is unknown.
	balance int64
	// No posting is later than clock, and all further ones are later than floor.
	clock, floor cut.Timestamp
}

const (
	// subtotalInterval bounds the dependent reads of a page. It divides anchorInterval.
	subtotalInterval = 16
	subtotalSize     = 38
)

func decodeSubtotal(encoded []byte) subtotal {
	loadWord := func(offset int) uint64 { return binary.LittleEndian.Uint64(encoded[offset:]) }
	return subtotal{
		account: postings.AccountKey(loadWord(0)), ordinal: loadWord(4) & storage.MaxIndexValue, link: postings.Link(loadWord(9) & storage.MaxIndexValue),
		balance: int64(loadWord(14)), clock: loadWord(22), floor: loadWord(30),
	}
}

// appendSubtotal is called after record has been applied to account. The balance includes net changes, so it is the sum of the
// chain only while the history is complete.
func (s *Store) appendSubtotal(record *postings.Record, account row, clock cut.Timestamp, isBackfilled bool) {
	balance := int64(-1)
	if _, isIncomplete := s.FindIncompleteOrigin(); !isIncomplete && !isBackfilled {
		if sum := s.accounts.getBalance(record.Account, account); sum.FitsInt64() {
			balance = sum.Clamp()
		}
	}
	var encoded [subtotalSize]byte
	binary.LittleEndian.PutUint32(encoded[0:], uint32(record.Account))
	binary.LittleEndian.PutUint64(encoded[4:], record.Ordinal)
	binary.LittleEndian.PutUint64(encoded[9:], s.GetArrivalCount())
	binary.LittleEndian.PutUint64(encoded[14:], uint64(balance))
	binary.LittleEndian.PutUint64(encoded[22:], max(clock, record.Timestamp))
	binary.LittleEndian.PutUint64(encoded[30:], s.getCutFloor())
	s.archive.subtotals.append(encoded[:])
}

func newSubtotalKey(account postings.AccountKey, ordinal uint64) storage.IndexKey {
	return storage.IndexKey{Hash: postings.MixHash(uint64(account), ordinal)&storedHashMask | anchorBit}
}

func (s *Store) readSubtotal(index uint64) (subtotal, error) {
	encoded, err := s.archive.subtotals.Read(index*subtotalSize, subtotalSize)
	if err != nil {
		return subtotal{}, err
	}
	return decodeSubtotal(encoded), nil
}

// findArchivedSubtotal returns the zero value unless a deleted segment has the subtotal.
func (x *LookupIndex) findArchivedSubtotal(account postings.AccountKey, ordinal uint64) (subtotal, error) {
	if x.history.archive.subtotals.deletedLength == 0 {
		return subtotal{}, nil
	}
	key := newSubtotalKey(account, ordinal)
	segments, err := x.listFilterHits(key)
	if err != nil {
		return subtotal{}, err
	}
	for _, number := range segments {
		indexes, err := x.searchSegment(int(number), key.Hash)
		if err != nil {
			return subtotal{}, err
		}
		for _, index := range indexes {
			if index >= x.history.archive.subtotals.deletedLength/subtotalSize {
				continue // It is the link of an anchor with the same hash.
			}
			if found, err := x.history.readSubtotal(index); err != nil || (found.account == account && found.ordinal == ordinal) {
				return found, err
			}
		}
	}
	return subtotal{}, nil
}

// findSubtotal is findArchivedSubtotal, but also finds the local subtotal of an anchor.
func (x *LookupIndex) findSubtotal(account postings.AccountKey, ordinal uint64) (found subtotal, err error) {
	log := &x.history.archive.subtotals
	var links []uint64
	if ordinal%anchorInterval == 0 && log.length > 0 {
		links, err = x.keys.Find(newAnchorKey(account, ordinal).IndexKey, nil)
	}
	first, end := log.deletedLength/subtotalSize, log.length/subtotalSize
	for _, target := range links {
		// The last probe that is not below target is the result of the search.
		sort.Search(int(end-first), func(distance int) bool {
			probed, readErr := x.history.readSubtotal(first + uint64(distance))
			if err = cmp.Or(err, readErr); probed.account == account && probed.ordinal == ordinal {
				found = probed
			}
			return uint64(probed.link) >= target
		})
	}
	if err != nil || found.link != 0 {
		return found, err
	}
	return x.findArchivedSubtotal(account, ordinal)
}
