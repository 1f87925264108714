// Package stream delivers a sequence of records exactly once over links that lose, duplicate and reorder messages.
// Credit streams and replication streams both use it.
//
// A stream is a byte log of records, each framed as
//
//	payload length (varint) | payload | running hash (4 bytes)
//
// A record's sequence number is its byte offset. Every copy of a stream has the same bytes, so a receiver appends
// what it gets and can relay it. The running hash covers all earlier records, so the four bytes before any record
// boundary identify the whole prefix, and expose a sender whose history was rolled back.
package stream

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/wire"
)

// HashSize is the size of the running hash that ends a record.
const HashSize = 4

// MaxPayloadSize is the limit on the payload of a record.
const MaxPayloadSize = 1 << 30

var hashTable = crc32.MakeTable(crc32.Castagnoli)

var (
	// ErrGap means that a batch starts past the receiver's cursor.
	ErrGap = errors.New("stream batch starts past the cursor")
	// ErrFork means that sender and receiver hold different records before the same offset.
	ErrFork = errors.New("stream forked: the running hashes differ")
)

// Cursor is a record boundary, with the running hash of the records before it.
type Cursor struct {
	Offset uint64
	Hash   uint32
}

// DecodeCursor converts from the wire format; nil is the start of the stream.
func DecodeCursor(cursor *wire.Cursor) Cursor { return Cursor{cursor.GetOffset(), cursor.GetHash()} }

// Encode converts to the wire format.
func (c Cursor) Encode() *wire.Cursor { return &wire.Cursor{Offset: c.Offset, Hash: c.Hash} }

// Advance returns the cursor after records, which start at c.
func (c Cursor) Advance(records []byte) Cursor {
	if len(records) == 0 {
		return c
	}
	return Cursor{c.Offset + uint64(len(records)), GetHash(records)}
}

// GetHash returns the running hash at the end of one or more records.
func GetHash(records []byte) uint32 {
	return binary.LittleEndian.Uint32(records[len(records)-HashSize:])
}

// AppendRecord appends to buffer the record that holds payload and starts at c.
func (c Cursor) AppendRecord(buffer, payload []byte) []byte {
	return binary.LittleEndian.AppendUint32(codec.AppendBytes(buffer, payload), crc32.Update(c.Hash, hashTable, payload))
}

// FillHashes overwrites the running hashes of whole records that start at c, and returns the cursor after them.
func (c Cursor) FillHashes(records []byte) Cursor {
	for payload, size := SplitRecord(records); size > 0; payload, size = SplitRecord(records) {
		c = Cursor{c.Offset + uint64(size), crc32.Update(c.Hash, hashTable, payload)}
		binary.LittleEndian.PutUint32(records[size-HashSize:], c.Hash)
		records = records[size:]
	}
	return c
}

// GetRecordSize returns the size of the record that starts data, or 0 if data does not hold its length field.
func GetRecordSize(data []byte) int {
	length, lengthSize := binary.Uvarint(data)
	if lengthSize <= 0 || length > MaxPayloadSize {
		return 0
	}
	return lengthSize + int(length) + HashSize
}

// SplitRecord returns the payload and the size of the first record of data. The size is 0 if it is incomplete.
func SplitRecord(data []byte) (payload []byte, size int) {
	if len(data) > 0 && data[0] < 0x80 && int(data[0])+1+HashSize <= len(data) {
		return data[1 : 1+int(data[0])], int(data[0]) + 1 + HashSize
	}
	length, lengthSize := binary.Uvarint(data)
	if lengthSize <= 0 || length > uint64(len(data)) || lengthSize+int(length)+HashSize > len(data) {
		return nil, 0
	}
	end := lengthSize + int(length)
	return data[lengthSize:end], end + HashSize
}

// VisitRecords calls visit with each payload, and fails unless records is a whole number of records.
func VisitRecords(records []byte, visit func(payload []byte) error) error {
	for len(records) > 0 {
		payload, size := SplitRecord(records)
		if size == 0 {
			return codec.ErrMalformed
		}
		if err := visit(payload); err != nil {
			return err
		}
		records = records[size:]
	}
	return nil
}

// Batch is a range of whole records.
type Batch struct {
	Start   Cursor
	Records []byte
}

// Accept returns the records of batch that a receiver at c lacks. For a duplicate there are none.
func (c Cursor) Accept(batch Batch) ([]byte, error) {
	if batch.Start.Offset > c.Offset {
		return nil, ErrGap
	}
	overlap := c.Offset - batch.Start.Offset
	if overlap > uint64(len(batch.Records)) {
		return nil, nil
	}
	if (overlap > 0 && overlap < HashSize) || batch.Start.Advance(batch.Records[:overlap]) != c {
		return nil, ErrFork
	}
	records := batch.Records[overlap:]
	if len(records) > 0 && len(records) <= HashSize {
		return nil, codec.ErrMalformed
	}
	return records, nil
}
