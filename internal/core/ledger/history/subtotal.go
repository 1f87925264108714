package history

import (
	"encoding/binary"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
)

// Subtotal describes the first postings of an account. From the first seal on, a shard appends one to a history log after every
// SubtotalInterval postings of an account, so that a reader of the archive can enter a chain anywhere and skip the rest.
type Subtotal struct {
	Account postings.AccountKey
	// Ordinal and link are those of the last posting.
	Ordinal uint64
	Link    postings.Link
	// Balance is the sum of the postings, or -1 if that is unknown.
	Balance int64
	// No posting is later than clock, and all further ones are later than floor.
	Clock, Floor cut.Timestamp
}

const (
	// SubtotalInterval bounds the dependent reads of a page. It divides AnchorInterval.
	SubtotalInterval = 16
	// SubtotalSize is the size of an encoded Subtotal.
	SubtotalSize = 38
)

// DecodeSubtotal decodes SubtotalSize bytes.
func DecodeSubtotal(encoded []byte) Subtotal {
	loadWord := func(offset int) uint64 { return binary.LittleEndian.Uint64(encoded[offset:]) }
	return Subtotal{
		Account: postings.AccountKey(loadWord(0)), Ordinal: loadWord(4) & storage.MaxIndexValue, Link: postings.Link(loadWord(9) & storage.MaxIndexValue),
		Balance: int64(loadWord(14)), Clock: loadWord(22), Floor: loadWord(30),
	}
}

// AppendSubtotal is called after record has been applied to account. The balance includes net changes, so it is the sum of the
// chain only while the history is complete.
func (s *Store) AppendSubtotal(record *postings.Record, account accounts.Row, clock cut.Timestamp, isBackfilled bool) {
	balance := int64(-1)
	if _, isIncomplete := s.FindIncompleteOrigin(); !isIncomplete && !isBackfilled {
		if sum := s.accounts.GetBalance(record.Account, account); sum.FitsInt64() {
			balance = sum.Clamp()
		}
	}
	var encoded [SubtotalSize]byte
	binary.LittleEndian.PutUint32(encoded[0:], uint32(record.Account))
	binary.LittleEndian.PutUint64(encoded[4:], record.Ordinal)
	binary.LittleEndian.PutUint64(encoded[9:], s.GetArrivalCount())
	binary.LittleEndian.PutUint64(encoded[14:], uint64(balance))
	binary.LittleEndian.PutUint64(encoded[22:], max(clock, record.Timestamp))
	binary.LittleEndian.PutUint64(encoded[30:], s.GetCutFloor())
	s.Archive.Subtotals.append(encoded[:])
}

// ReadSubtotal returns the subtotal at index in its log.
func (s *Store) ReadSubtotal(index uint64) (Subtotal, error) {
	encoded, err := s.Archive.Subtotals.Read(index*SubtotalSize, SubtotalSize)
	if err != nil {
		return Subtotal{}, err
	}
	return DecodeSubtotal(encoded), nil
}
