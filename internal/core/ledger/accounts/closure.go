package accounts

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/google/btree"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// maxKeptClosures bounds the closures that the table keeps of one account. Only a replay needs more than the first.
const maxKeptClosures = 4

// Closure is a closure of an account. That with the highest DecisionTime and Origin holds, which is the same in every region, whatever
// the order of arrival.
type Closure struct {
	Origin int
	// Timestamp is that of the posting. DecisionTime differs from it after a replay.
	DecisionTime, Timestamp cut.Timestamp
	// Name is the stored name of the closure's ID; see postings.FormatID.
	Name, SuccessorID string
}

func (c *Closure) appendTo(encoded []byte) []byte {
	encoded = binary.LittleEndian.AppendUint64(append(encoded, byte(c.Origin)), c.DecisionTime)
	return codec.AppendBytes(codec.AppendBytes(binary.AppendVarint(encoded, int64(c.Timestamp-c.DecisionTime)), c.Name), c.SuccessorID)
}

func readClosure(reader *codec.Reader) Closure {
	closure := Closure{Origin: int(reader.ReadUint8()), DecisionTime: reader.ReadUint64()}
	closure.Timestamp = closure.DecisionTime + uint64(reader.ReadVarint())
	closure.Name, closure.SuccessorID = string(reader.ReadBytes()), string(reader.ReadBytes())
	return closure
}

// closureTable has the accounts with rowClosed.
type closureTable struct {
	// encoded has each account's ListClosures.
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

// ListClosures returns the latest closures of an account, latest first.
func (t *Table) ListClosures(key postings.AccountKey) (closures []Closure) {
	for reader := codec.NewReader(t.closures.encoded[key]); reader.HasMore() && reader.Err() == nil; {
		closures = append(closures, readClosure(&reader))
	}
	return closures
}

// KeepsClosuresSince reports whether ListClosures has every closure of an account that has held since timestamp.
func (t *Table) KeepsClosuresSince(key postings.AccountKey, timestamp cut.Timestamp) bool {
	closures := t.ListClosures(key)
	return len(closures) < maxKeptClosures || closures[len(closures)-1].DecisionTime <= timestamp
}

// HasClosures reports whether any account is closed.
func (t *Table) HasClosures() bool { return len(t.closures.encoded) > 0 }

// IterateClosed yields the closed accounts in no order.
func (t *Table) IterateClosed() iter.Seq[postings.AccountKey] { return maps.Keys(t.closures.encoded) }

// FindClosure returns the closure that holds for an account, if it has one.
func (t *Table) FindClosure(key postings.AccountKey) (Closure, bool) {
	if encoded := t.closures.encoded[key]; encoded != nil {
		reader := codec.NewReader(encoded)
		return readClosure(&reader), true
	}
	return Closure{}, false
}

// GetEncodedClosure is ListClosures without decoding. The caller must not modify the result.
func (t *Table) GetEncodedClosure(key postings.AccountKey) []byte { return t.closures.encoded[key] }

// MergeClosure must be called with each confirmed closure, before its ApplyChanges.
func (t *Table) MergeClosure(record *postings.Record, account Row) {
	next := Closure{record.Origin, record.GetDecisionTime(), record.Timestamp, record.PaymentName.String(), string(record.Detail)}
	closures := t.ListClosures(record.Account)
	index, found := slices.BinarySearchFunc(closures, next, func(a, b Closure) int {
		return cmp.Or(cmp.Compare(b.DecisionTime, a.DecisionTime), cmp.Compare(b.Origin, a.Origin))
	})
	if found {
		closures[index] = next
	} else {
		closures = slices.Insert(closures, index, next)
	}
	var encoded []byte
	for _, closure := range closures[:min(len(closures), maxKeptClosures)] {
		encoded = closure.appendTo(encoded)
	}
	account[2] |= rowClosed
	t.closures.encoded[record.Account] = encoded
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
