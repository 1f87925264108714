package accounts

import (
	"cmp"
	"encoding/binary"

	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Closure is the closure of an account with the highest DecisionTime and Origin. That is the same in every region, whatever the order
// of arrival.
type Closure struct {
	Origin int
	// Timestamp is that of the posting. DecisionTime differs from it after a replay.
	DecisionTime, Timestamp cut.Timestamp
	// Name is the stored name of the closure's ID; see postings.FormatID.
	Name, SuccessorID string
}

func (c *Closure) encode() []byte {
	encoded := binary.LittleEndian.AppendUint64([]byte{byte(c.Origin)}, c.DecisionTime)
	return codec.AppendBytes(codec.AppendBytes(binary.AppendVarint(encoded, int64(c.Timestamp-c.DecisionTime)), c.Name), c.SuccessorID)
}

func decodeClosure(encoded []byte) Closure {
	reader := codec.NewReader(encoded)
	closure := Closure{Origin: int(reader.ReadUint8()), DecisionTime: reader.ReadUint64()}
	closure.Timestamp = closure.DecisionTime + uint64(reader.ReadVarint())
	closure.Name, closure.SuccessorID = string(reader.ReadBytes()), string(reader.ReadBytes())
	return closure
}

// closureTable has the accounts with rowClosed.
type closureTable struct {
	encoded map[postings.AccountKey][]byte
	// forwardable has those that are not frozen, and have a stored local share. Every replica keeps it, so no leader scans for them.
	forwardable *btree.BTreeG[postings.AccountKey]
}

func newClosureTable() closureTable {
	const degree = 16
	return closureTable{map[postings.AccountKey][]byte{}, btree.NewOrderedG[postings.AccountKey](degree)}
}

// IsClosed reports whether the account has a closure.
func (r Row) IsClosed() bool { return r[2]&rowClosed != 0 }

// FindClosure returns the closure of an account, if it has one.
func (t *Table) FindClosure(key postings.AccountKey) (Closure, bool) {
	if encoded := t.closures.encoded[key]; encoded != nil {
		return decodeClosure(encoded), true
	}
	return Closure{}, false
}

// GetEncodedClosure is FindClosure without decoding. The caller must not modify the result.
func (t *Table) GetEncodedClosure(key postings.AccountKey) []byte { return t.closures.encoded[key] }

// MergeClosure must be called with each confirmed closure, before its ApplyChanges.
func (t *Table) MergeClosure(record *postings.Record, account Row) {
	next := Closure{record.Origin, record.GetDecisionTime(), record.Timestamp, record.PaymentName.String(), string(record.Detail)}
	if current, _ := t.FindClosure(record.Account); cmp.Or(cmp.Compare(next.DecisionTime, current.DecisionTime), cmp.Compare(next.Origin, current.Origin)) >= 0 {
		account[2] |= rowClosed
		t.closures.encoded[record.Account] = next.encode()
	}
}

// updateForwardable must follow each change of the local share or the freezes of a closed account.
func (t *Table) updateForwardable(key postings.AccountKey, account Row) {
	if account[rowHeaderWords+t.region] != 0 && !account.IsFrozen() {
		t.closures.forwardable.ReplaceOrInsert(key)
	} else {
		t.closures.forwardable.Delete(key)
	}
}

// FindForwardable returns the lowest key from start on of a closed account that is not frozen, and whose stored local share is not 0.
func (t *Table) FindForwardable(start postings.AccountKey) (key postings.AccountKey, found bool) {
	for {
		found = false
		t.closures.forwardable.AscendGreaterOrEqual(start, func(next postings.AccountKey) bool {
			key, found = next, true
			return false
		})
		if !found || !t.IsForeign(key) {
			return key, found
		}
		t.closures.forwardable.Delete(key)
	}
}

func (t *Table) appendImageClosure(block []byte, key postings.AccountKey, account Row) []byte {
	if account.IsClosed() {
		block = codec.AppendBytes(block, t.closures.encoded[key])
	}
	return block
}

// loadImageClosure must follow the account's shares and freezes.
func (t *Table) loadImageClosure(reader *codec.Reader, key postings.AccountKey, account Row) {
	if account.IsClosed() {
		t.closures.encoded[key] = append([]byte{}, reader.ReadBytes()...)
		t.updateForwardable(key, account)
	}
}
