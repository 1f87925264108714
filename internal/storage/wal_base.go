package storage

import (
	"encoding/binary"
	"slices"

	"woodhaven.example/escrowdb/internal/base/codec"
)

// A checkpoint describes the state at its start, but may be stored only once the files of that state are durable. A deferred base record
// is therefore read as if it had been appended at an earlier position, and the key's records since then need not be written again. It is
// a record of deferredBaseKey:
//
//	uvarint(key) | uvarint(sequence) | uvarint(offset) | the base record
const deferredBaseKey = frameHashKey - 1

// recordPosition is an offset in the payload of the frame sequence.
type recordPosition struct {
	sequence uint64
	offset   int
}

func (p recordPosition) isBefore(other recordPosition) bool {
	return p.sequence < other.sequence || p.sequence == other.sequence && p.offset < other.offset
}

// BeginBase selects the position for the next FinishBase of key.
func (w *WAL) BeginBase(key uint32) {
	// Only an earlier record of key keeps the frames from that position on.
	if _, hasRecord := w.bases[key]; hasRecord && w.layout == taggedLayout {
		w.basePositions[key] = recordPosition{w.getPendingSequence(), len(w.pending)}
	}
}

// FinishBase appends a base record that supersedes only the records of key before BeginBase. It appends nothing and returns false if
// key had no record then or has had another base record since, or if EnableSectorTags had not been called then.
func (w *WAL) FinishBase(key uint32, record []byte) bool {
	position, found := w.basePositions[key]
	if found {
		w.trackRecord(key, true, len(record), position.sequence)
		header := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(key)), position.sequence)
		w.pending = appendRecord(w.pending, deferredBaseKey, false, append(binary.AppendUvarint(header, uint64(position.offset)), record...))
	}
	return found
}

// recordCollector finds, per key, the last base record and the records after it, in frames that it gets in ascending order.
type recordCollector map[uint32]*keyRecords

type keyRecords struct {
	// base is the last base record, which takes effect at start. Without one, start is the position of the first record.
	base    []byte
	hasBase bool
	start   recordPosition
	// later has the other records from start on.
	later []positionedRecord
}

type positionedRecord struct {
	position recordPosition
	data     []byte
}

// addFrame reports whether the frame's payload is well formed.
func (c recordCollector) addFrame(f frame) bool {
	isWellFormed := true
	return decodeRecords(f.copyPayload(), func(offset int, key uint32, base bool, record []byte) {
		position := recordPosition{f.sequence, offset}
		if key == deferredBaseKey {
			reader := codec.NewReader(record)
			key, base = uint32(reader.ReadUvarint(deferredBaseKey-1)), true
			position = recordPosition{reader.ReadUvarint(f.sequence), int(reader.ReadUvarint(1 << 62))}
			record, isWellFormed = reader.GetUnread(), isWellFormed && reader.Err() == nil
		}
		if key != frameHashKey && isWellFormed {
			c.addRecord(key, base, positionedRecord{position, record})
		}
	}) && isWellFormed
}

func (c recordCollector) addRecord(key uint32, base bool, record positionedRecord) {
	records := c[key]
	if records == nil {
		records = &keyRecords{start: record.position}
		c[key] = records
	}
	if !base {
		records.later = append(records.later, record)
		return
	}
	records.base, records.hasBase, records.start = record.data, true, record.position
	records.later = slices.DeleteFunc(records.later, func(other positionedRecord) bool { return other.position.isBefore(record.position) })
}

// listRecords returns the base record, and the later ones in the frames below endSequence.
func (r *keyRecords) listRecords(endSequence uint64) (records [][]byte) {
	if r.hasBase {
		records = append(records, r.base)
	}
	for _, record := range r.later {
		if record.position.sequence < endSequence {
			records = append(records, record.data)
		}
	}
	return records
}
