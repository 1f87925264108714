package postings

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// Link refers to an arrival by its index plus 1. The zero link refers to none.
type Link uint64

// Arrival is a record of the arrival log, which lists a shard's postings in the order that this region applied them.
// The postings of one account form a chain, newest first.
type Arrival struct {
	Previous Link
	Origin   int
	Offset   uint64
}

const (
	// LinkBits is the number of bits of a Link, and of the number of an account's postings.
	LinkBits = 52
	// NetChangeLogFlag marks an Arrival.Offset as one in the net change log, where a posting that was carried verbatim is. Offsets are below it.
	NetChangeLogFlag = 1 << 59
	// storedFlagBit is the position of that flag in a stored offset. The first formats had no higher bit.
	storedFlagBit = 43
	lowOffsetMask = 1<<storedFlagBit - 1
)

// GetStoredOffset returns Offset in the form that is stored and sent: the flag lies between its low 43 bits and the others.
func (a *Arrival) GetStoredOffset() uint64 {
	return a.Offset&lowOffsetMask | a.Offset/NetChangeLogFlag<<storedFlagBit | a.Offset%NetChangeLogFlag&^lowOffsetMask<<1
}

// DecodeStoredOffset is the inverse of Arrival.GetStoredOffset.
func DecodeStoredOffset(stored uint64) uint64 {
	return stored&lowOffsetMask | stored>>storedFlagBit&1*NetChangeLogFlag | stored>>1&^lowOffsetMask
}

// Record is a posting with its position in the history.
type Record struct {
	Posting
	Arrival
	// Ordinal is the posting's position in its account's chain, from 1. It is set only while the posting is applied.
	Ordinal uint64
	// StreamHash is the running hash of the origin's stream after the posting.
	StreamHash uint32
	// HidesTombstone means that the ID also has a tombstone. Only a lookup by name sets it, and nothing stores it.
	HidesTombstone bool
	// AnswerTimestamp is the timestamp for the answer to a retry, if that is not Timestamp. Only a lookup by name sets it, and nothing stores it.
	AnswerTimestamp cut.Timestamp
	// TokenTimestamp is 0, or the timestamp of a hold's newest part or of the KindRecorded posting around the write, which the consistency token of that answer must cover.
	TokenTimestamp cut.Timestamp
}

// DecodeStreamRecord decodes the first of records.
func (r *Record) DecodeStreamRecord(records []byte) error {
	payload, size := stream.SplitRecord(records)
	if err := r.Decode(payload); err != nil {
		return err
	}
	r.StreamHash = stream.GetHash(records[:size])
	return nil
}

// DecodeWholeRecord is DecodeStreamRecord, but checks that encoded is exactly one record.
func (r *Record) DecodeWholeRecord(encoded []byte) error {
	if _, size := stream.SplitRecord(encoded); size == 0 || size != len(encoded) {
		return errors.New("a stream record of another region is incomplete")
	}
	return r.DecodeStreamRecord(encoded)
}

// HasTombstone reports whether the ID of r, which a lookup by name has found, has a tombstone.
func (r *Record) HasTombstone() bool { return r.HidesTombstone || r.IsTombstone() }

// GetShareChange returns what r adds to the sum of its account's shares.
func (r *Record) GetShareChange() (change int64) {
	r.VisitChanges(r.Origin, func(_ int, share, _ int64) { change += share })
	return change
}

// IsFoundByOwnerOnly reports whether a region that does not find r under its ID loses nothing by asking the origin.
func (r *Record) IsFoundByOwnerOnly() bool {
	return r.Role == 0 && r.Kind.hasTrait(traitFoundByOwnerOnly) && (r.Kind != KindOpening || len(r.Annotation) == 0)
}

// SortKey orders postings by timestamp, identically in every region.
type SortKey struct {
	Timestamp cut.Timestamp
	Origin    int
	Offset    uint64
}

// GetSortKey returns the position of r in timestamp order.
func (r *Record) GetSortKey() SortKey { return SortKey{r.Timestamp, r.Origin, r.GetStoredOffset()} }

// Compare orders by timestamp, origin and offset.
func (k SortKey) Compare(other SortKey) int {
	return cmp.Or(cmp.Compare(k.Timestamp, other.Timestamp), cmp.Compare(k.Origin, other.Origin), cmp.Compare(k.Offset, other.Offset))
}

// MixHash combines two values. Stored keys and digests depend on its result.
func MixHash(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xd6e8feb86659fd93)
	high, low = bits.Mul64(high^0xa0761d6478bd642f, low^0xe7037ed1a0b428db)
	return high ^ low
}

// Clone returns a copy with slices of its own. Those of a decoded record retain the whole buffer that was read for it.
func (r *Record) Clone() *Record {
	clone := *r
	for _, field := range []*[]byte{
		&clone.PaymentName.Text, &clone.Detail, &clone.AccountID, &clone.Annotation, &clone.Derived, &clone.Author, &clone.Transaction,
	} {
		*field = bytes.Clone(*field)
	}
	return &clone
}
