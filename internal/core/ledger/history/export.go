package history

import (
	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// ReadStream returns at most sizeLimit bytes of the stream of origin from offset, which need not be a record boundary.
// It returns none past the end, or where the history is still missing.
func (s *Store) ReadStream(origin int, offset uint64, sizeLimit int) ([]byte, error) {
	if offset >= s.GetReceiveCursor(origin).Offset {
		return nil, nil
	}
	span := s.GetSpan(origin, offset)
	if offset < span.GetStart().Offset || offset >= span.GetEnd().Offset {
		return nil, nil
	}
	return span.Read(offset, int(min(span.GetEnd().Offset-offset, uint64(sizeLimit))))
}

// ReadNetChange returns at most sizeLimit bytes, from position, of the net change that stands for the missing history of origin at
// offset. It returns false if that history is not missing.
func (s *Store) ReadNetChange(origin int, offset, position uint64, sizeLimit int) ([]byte, bool, error) {
	log := &s.origins[origin]
	index, isNetted := log.findRange(offset)
	if missing, _ := log.getMissing(); !isNetted || offset < missing.Offset {
		return nil, false, nil
	}
	netted := &log.ranges[index]
	if position >= netted.netChangeSize || sizeLimit == 0 {
		return nil, true, nil
	}
	data, err := log.netChanges.Read(netted.netChangeOffset+position, int(min(netted.netChangeSize-position, uint64(sizeLimit))))
	return data, true, err
}

// StreamSummary describes a prefix of one origin's stream on one shard.
type StreamSummary struct {
	End stream.Cursor
	// Latest is the highest timestamp of a posting, and Marker the last cut.
	Latest cut.Timestamp
	Marker cut.Cut
}

// GetLastTimestamp returns the highest timestamp of a posting or marker. origin is that of the stream.
func (s StreamSummary) GetLastTimestamp(origin int) cut.Timestamp {
	return max(s.Latest, s.Marker.Vector[origin])
}

// Extend adds the whole records at the start of data, and returns their size. It returns stream.ErrFork for a record
// whose running hash does not continue the prefix.
func (s *StreamSummary) Extend(data []byte, regionCount int) (size int, err error) {
	var expected []byte
	for {
		payload, recordSize := stream.SplitRecord(data[size:])
		if recordSize == 0 {
			return size, nil
		}
		record := data[size:][:recordSize]
		if expected = s.End.AppendRecord(expected[:0], payload); string(expected) != string(record) && !postings.HasDeclaredHash(payload) {
			return size, stream.ErrFork
		}
		switch {
		case len(payload) < postings.HeaderSize:
			return size, codec.ErrMalformed
		case postings.IsMarker(payload):
			marker, err := postings.DecodeMarker(payload, regionCount)
			if err != nil {
				return size, err
			}
			s.Marker = marker
		default:
			s.Latest = max(s.Latest, postings.GetTimestamp(payload))
		}
		s.End, size = s.End.Advance(record), size+recordSize
	}
}
