package history

import (
	"encoding/binary"
	"fmt"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
)

// A narrow arrival has the low 40 bits of Previous, and then 48 bits with the stored offset above the origin. A wide one appends the
// next 16 bits of each.
const (
	narrowArrivalSize, wideArrivalSize = 11, 15
	narrowPositionBits                 = 48
)

// AppendArrival encodes into the log's memory if it can. A copy right after the encoding defeats store forwarding, and so waits
// for the cache misses of all earlier stores.
func (s *Store) AppendArrival(next *postings.Arrival) {
	log, previous, position := &s.arrivals, uint64(next.Previous), next.GetStoredOffset()<<postings.OwnerBits|uint64(next.Origin)
	size := log.selectNextSize(previous>>narrowBits|position>>narrowPositionBits != 0)
	s.arrivalCount++
	if log.File.GetLength() == log.Length {
		if buffer := log.File.TryExtend(int(size)); buffer != nil {
			encodeArrival(buffer, previous, position)
			log.Length += size
			return
		}
	}
	encodeArrival(s.arrivalBuffer[:size], previous, position)
	log.append(s.arrivalBuffer[:size])
}

func encodeArrival(buffer []byte, previous, position uint64) {
	binary.LittleEndian.PutUint64(buffer[0:], previous)
	binary.LittleEndian.PutUint32(buffer[5:], uint32(position))
	binary.LittleEndian.PutUint16(buffer[9:], uint16(position>>32))
	if len(buffer) == wideArrivalSize {
		binary.LittleEndian.PutUint16(buffer[11:], uint16(previous>>narrowBits))
		binary.LittleEndian.PutUint16(buffer[13:], uint16(position>>narrowPositionBits))
	}
}

// decodeArrival decodes the arrival target from the start of data.
func (s *Store) decodeArrival(target postings.Link, data []byte) (postings.Arrival, error) {
	previous, position := binary.LittleEndian.Uint64(data)&narrowMask, binary.LittleEndian.Uint64(data[3:])>>16
	if s.arrivals.isWide(uint64(target - 1)) {
		previous |= uint64(binary.LittleEndian.Uint16(data[11:])) << narrowBits
		position |= uint64(binary.LittleEndian.Uint16(data[13:])) << narrowPositionBits
	}
	decoded := postings.Arrival{
		Previous: postings.Link(previous),
		Origin:   int(position & (1<<postings.OwnerBits - 1)),
		Offset:   postings.DecodeStoredOffset(position >> postings.OwnerBits),
	}
	if decoded.Origin >= len(s.origins) || decoded.Previous >= target {
		return postings.Arrival{}, fmt.Errorf("arrival %d is %+v: %w", target-1, decoded, storage.ErrCorrupt)
	}
	return decoded, nil
}

// GetArrivalCount returns the number of postings that the shard has applied.
func (s *Store) GetArrivalCount() uint64 { return s.arrivalCount }

// ReadLink returns the arrival that target refers to.
func (s *Store) ReadLink(target postings.Link) (postings.Arrival, error) {
	data, err := s.arrivals.readRecords(uint64(target-1), 1)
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
	log, offset := &s.origins[first.Origin], first.Offset&^postings.NetChangeLogFlag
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
