package history

import (
	"encoding/binary"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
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
	// A narrow subtotal has the low 40 bits of Ordinal and Link. A wide one appends the next 16 bits of each.
	narrowSubtotalSize, wideSubtotalSize = 38, 42
)

// decodeSubtotal decodes exactly one subtotal.
func decodeSubtotal(encoded []byte) Subtotal {
	loadWord := func(offset int) uint64 { return binary.LittleEndian.Uint64(encoded[offset:]) }
	decoded := Subtotal{
		Account: postings.AccountKey(loadWord(0)), Ordinal: loadWord(4) & narrowMask, Link: postings.Link(loadWord(9) & narrowMask),
		Balance: int64(loadWord(14)), Clock: loadWord(22), Floor: loadWord(30),
	}
	if len(encoded) == wideSubtotalSize {
		decoded.Ordinal |= uint64(binary.LittleEndian.Uint16(encoded[38:])) << narrowBits
		decoded.Link |= postings.Link(binary.LittleEndian.Uint16(encoded[40:])) << narrowBits
	}
	return decoded
}

// AppendSubtotal is called after record has been applied to account. The balance includes net changes, so it is the sum of the
// chain only while the history is complete.
func (s *Store) AppendSubtotal(record *postings.Record, account accounts.Row, clock cut.Timestamp, isBackfilled bool) {
	balance := int64(-1)
	if _, isIncomplete := s.FindIncompleteOrigin(); !isIncomplete && !isBackfilled && !s.accounts.IsForeign(record.Account) {
		if sum := s.accounts.GetBalance(record.Account, account); sum.FitsInt64() {
			balance = sum.Clamp()
		}
	}
	var encoded [wideSubtotalSize]byte
	binary.LittleEndian.PutUint32(encoded[0:], uint32(record.Account))
	binary.LittleEndian.PutUint64(encoded[4:], record.Ordinal)
	binary.LittleEndian.PutUint64(encoded[9:], s.GetArrivalCount())
	binary.LittleEndian.PutUint64(encoded[14:], uint64(balance))
	binary.LittleEndian.PutUint64(encoded[22:], max(clock, record.Timestamp))
	binary.LittleEndian.PutUint64(encoded[30:], s.GetCutFloor())
	binary.LittleEndian.PutUint16(encoded[38:], uint16(record.Ordinal>>narrowBits))
	binary.LittleEndian.PutUint16(encoded[40:], uint16(s.GetArrivalCount()>>narrowBits))
	log := &s.Archive.Subtotals
	log.append(encoded[:log.selectNextSize(s.GetArrivalCount() > narrowMask)]) // No ordinal exceeds the link.
}

// GetLocalSubtotals returns the range of the indexes of the subtotals that the replica has not deleted.
func (s *Store) GetLocalSubtotals() (first, end uint64) {
	log := &s.Archive.Subtotals
	return log.countRecords(log.DeletedLength), log.countRecords(log.Length)
}

// VisitSubtotals calls visit with count subtotals from the index first on.
func (s *Store) VisitSubtotals(first, count uint64, visit func(subtotal Subtotal)) error {
	log := &s.Archive.Subtotals
	encoded, err := log.readRecords(first, count)
	for index := first; err == nil && len(encoded) > 0; index++ {
		size := log.getOffset(index+1) - log.getOffset(index)
		visit(decodeSubtotal(encoded[:size]))
		encoded = encoded[size:]
	}
	return err
}

// ReadSubtotal returns the subtotal at index in its log.
func (s *Store) ReadSubtotal(index uint64) (found Subtotal, err error) {
	err = s.VisitSubtotals(index, 1, func(subtotal Subtotal) { found = subtotal })
	return found, err
}
