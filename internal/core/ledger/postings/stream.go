package postings

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// IsMarker reports whether payload, which must not be empty, is that of a marker.
func IsMarker(payload []byte) bool { return Kind(payload[0]) == KindMarker }

// unsettledTag precedes a marker's UnsettledTimestamp, in the position of its number, whose varint it cannot start. The value is stored,
// from version.V6.
const unsettledTag = "\x80\x00"

// AppendMarker appends the stream record of a cut of origin. The vector ends with the record. It omits the trailing zeros after the
// cluster's initial regions, so its bytes do not depend on when a shard has learned of a later region.
func AppendMarker(buffer []byte, marker *cut.Cut, origin, initialRegionCount int) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(KindMarker)), marker.Vector[origin])
	if marker.UnsettledTimestamp != 0 {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, unsettledTag...), marker.UnsettledTimestamp)
	}
	buffer = binary.AppendUvarint(buffer, marker.Number)
	components := marker.Vector[:]
	for len(components) > initialRegionCount && components[len(components)-1] == 0 {
		components = components[:len(components)-1]
	}
	for _, component := range components {
		buffer = binary.AppendVarint(buffer, int64(component-marker.Vector[origin]))
	}
	return buffer
}

// DecodeMarker is the inverse of AppendMarker. More than regionCount components are an error, since each is a dependency.
func DecodeMarker(payload []byte, regionCount int) (cut.Cut, error) {
	reader := codec.NewReader(payload[1:])
	base := reader.ReadUint64()
	var marker cut.Cut
	if bytes.HasPrefix(reader.GetUnread(), []byte(unsettledTag)) {
		reader.ReadRaw(len(unsettledTag))
		marker.UnsettledTimestamp = reader.ReadUint64()
	}
	marker.Number = reader.ReadUvarint(math.MaxUint64)
	for origin := 0; origin == 0 || reader.HasMore(); origin++ {
		if origin == regionCount {
			return marker, fmt.Errorf("%w: marker %d has more than %d regions", codec.ErrMalformed, marker.Number, regionCount)
		}
		marker.Vector[origin] = base + uint64(reader.ReadVarint())
	}
	return marker, reader.Err()
}

// FindFirstMarker returns the first marker among stream records, the last of which may be incomplete.
func FindFirstMarker(records []byte, regionCount int) (marker cut.Cut, found bool, err error) {
	for payload, size := stream.SplitRecord(records); len(payload) >= HeaderSize; payload, size = stream.SplitRecord(records) {
		if IsMarker(payload) {
			marker, err = DecodeMarker(payload, regionCount)
			return marker, true, err
		}
		records = records[size:]
	}
	return marker, false, nil
}

// A padding record has the kind and timestamp 0, and then bytes without meaning. All have a length field of one byte.
const (
	ShortRecordOverhead    = 1 + stream.HashSize
	MinDeclaredPaddingSize = ShortRecordOverhead + HeaderSize
	MinPaddingSize         = MinDeclaredPaddingSize + stream.HashSize
	MaxShortRecordSize     = ShortRecordOverhead + 127
)

// IsPadding reports whether payload is that of a padding record.
func IsPadding(payload []byte) bool {
	return len(payload) >= HeaderSize && payload[0]&^DeclaredHashBit == 0 && GetTimestamp(payload) == 0
}

// HasDeclaredHash reports whether payload is that of a well-formed record whose running hash is given, not computed.
func HasDeclaredHash(payload []byte) bool {
	return len(payload) >= HeaderSize && payload[0]&DeclaredHashBit != 0 && (IsPadding(payload) || new(Posting).Decode(payload) == nil)
}

// ValidateRecords checks that a peer's stream records decode, so that committing them cannot stop the replicas.
func ValidateRecords(records []byte, regionCount int) error {
	var posting Posting
	return stream.VisitRecords(records, func(payload []byte) error {
		if len(payload) >= HeaderSize && IsMarker(payload) {
			_, err := DecodeMarker(payload, regionCount)
			return err
		}
		if IsPadding(payload) {
			return nil
		}
		return posting.Decode(payload)
	})
}

// VisitStreamPostings calls visit with each posting among whole stream records.
func VisitStreamPostings(records []byte, visit func(posting *Posting)) error {
	var posting Posting
	return stream.VisitRecords(records, func(payload []byte) error {
		if len(payload) >= HeaderSize && (IsMarker(payload) || IsPadding(payload)) {
			return nil
		}
		err := posting.Decode(payload)
		if err == nil {
			visit(&posting)
		}
		return err
	})
}

// AppendCursor appends the encoding of cursor.
func AppendCursor(buffer []byte, cursor stream.Cursor) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, cursor.Offset), uint64(cursor.Hash))
}

// ReadCursor is the inverse of AppendCursor.
func ReadCursor(reader *codec.Reader) stream.Cursor {
	return stream.Cursor{Offset: reader.ReadUvarint(math.MaxUint64), Hash: uint32(reader.ReadUvarint(math.MaxUint32))}
}
