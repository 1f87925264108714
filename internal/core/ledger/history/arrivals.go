package history

import (
	"encoding/binary"
	"fmt"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
)

// AppendArrival encodes into the log's memory if it can. A copy right after the encoding defeats store forwarding, and so waits
// for the cache misses of all earlier stores.
func (s *Store) AppendArrival(next *postings.Arrival) {
	if log := &s.arrivals; log.File.GetLength() == log.Length {
		if buffer := log.File.TryExtend(postings.ArrivalSize); buffer != nil {
			next.Encode((*[postings.ArrivalSize]byte)(buffer))
			log.Length += postings.ArrivalSize
			return
		}
	}
	s.arrivals.append(next.Encode(&s.arrivalBuffer))
}

// decodeArrival decodes the arrival target from the start of data.
func (s *Store) decodeArrival(target postings.Link, data []byte) (postings.Arrival, error) {
	location := binary.LittleEndian.Uint64(data[3:]) >> 16
	decoded := postings.Arrival{
		Previous: postings.Link(binary.LittleEndian.Uint64(data) & storage.MaxIndexValue),
		Origin:   int(location & (1<<postings.OwnerBits - 1)),
		Offset:   location >> postings.OwnerBits,
	}
	if decoded.Origin >= len(s.origins) || decoded.Previous >= target {
		return postings.Arrival{}, fmt.Errorf("arrival %d is %+v: %w", target-1, decoded, storage.ErrCorrupt)
	}
	return decoded, nil
}

// GetArrivalCount returns the number of postings that the shard has applied.
func (s *Store) GetArrivalCount() uint64 { return s.arrivals.Length / postings.ArrivalSize }

// ReadLink returns the arrival that target refers to.
func (s *Store) ReadLink(target postings.Link) (postings.Arrival, error) {
	data, err := s.arrivals.Read(uint64(target-1)*postings.ArrivalSize, postings.ArrivalSize)
	if err != nil {
		return postings.Arrival{}, err
	}
	return s.decodeArrival(target, data)
}

// typicalRecordSize is enough to read most postings at the first attempt.
const typicalRecordSize = 96

// ReadRecord reads into record the arrival and the posting that target refers to.
func (s *Store) ReadRecord(target postings.Link, record *postings.Record) (err error) {
	if record.Arrival, err = s.ReadLink(target); err != nil {
		return err
	}
	return s.LoadPosting(record)
}

// LoadPosting reads the posting at record.offset in the stream of record.origin.
func (s *Store) LoadPosting(record *postings.Record) error {
	records, err := s.readStreamRecords(record.Arrival, typicalRecordSize)
	if err != nil {
		return err
	}
	return record.DecodeStreamRecord(records)
}

// readStreamRecords returns the stream record of first, and those after it that fit in sizeLimit bytes.
func (s *Store) readStreamRecords(first postings.Arrival, sizeLimit int) ([]byte, error) {
	log, offset := &s.origins[first.Origin], first.Offset&^netChangeLogFlag
	var source stream.Source = &log.netChanges
	if offset == first.Offset {
		s.span = log.getSpan(offset)
		source = &s.span
		// The records after a backfilled range arrived before it, and may have been deleted.
		if index, isNetted := log.findRange(offset); isNetted {
			s.span.Truncate(log.ranges[index].End)
		}
	}
	if offset >= source.GetEnd().Offset {
		return nil, fmt.Errorf("origin %d has no posting at offset %d: %w", first.Origin, first.Offset, storage.ErrCorrupt)
	}
	return stream.ReadRecords(source, offset, sizeLimit)
}

// ReadStreamRecord returns the encoded stream record at position.
func (s *Store) ReadStreamRecord(position postings.Arrival) ([]byte, error) {
	records, err := s.readStreamRecords(position, typicalRecordSize)
	_, size := stream.SplitRecord(records)
	return records[:size], err
}
