package postings

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
)

// Name is a payment's ID without its region prefix. The zero value is the empty name.
//
// A time-ordered name, as the SDK mints, stays packed from the leader that proposes it to whoever prints it. It would
// otherwise be 40% of a posting. Every name has exactly one form.
type Name struct {
	Text   []byte
	Packed ids.PackedName
}

// NewName returns the Name of text, to which it may refer.
func NewName(text []byte) Name {
	if packed := ids.PackName(text); packed.IsValid() {
		return Name{Packed: packed}
	}
	return Name{Text: text}
}

// String returns the name's text.
func (n Name) String() string {
	if n.Packed.IsValid() {
		return n.Packed.String()
	}
	return string(n.Text)
}

// IsEqual reports whether n and other have the same text.
func (n *Name) IsEqual(other *Name) bool {
	return n.Packed == other.Packed && bytes.Equal(n.Text, other.Text)
}

// GetTimeOrder is ids.GetTimeOrder of the name's text.
func (n *Name) GetTimeOrder() uint64 {
	if n.Packed.IsValid() {
		return n.Packed.GetOrder()
	}
	return ids.GetTimeOrder(n.Text)
}

// ComputeHash returns the hash under which the index stores n.
func (n *Name) ComputeHash() uint64 {
	if n.Packed.IsValid() {
		return MixHash(n.Packed.High, n.Packed.Low) + n.Packed.High
	}
	return xxhash.Sum64(n.Text)
}

// NameEncoding is how a posting stores its Name. The values are stored.
type NameEncoding uint8

const (
	nameText   NameEncoding = 0
	namePacked NameEncoding = 1
	// NameRecent omits the upper half of PackedName.High, which the posting's timestamp implies.
	NameRecent NameEncoding = 2
)

// maxRecentNameLead is how far the time of a recent name may be after its posting's. It may be 232 s before.
const maxRecentNameLead = 30 * time.Second

// restoreRecentHigh returns the PackedName.High with the given lower half that is recent at timestamp.
func restoreRecentHigh(lowerHalf uint32, timestamp cut.Timestamp) uint64 {
	latest := ids.GetPackedTime((timestamp + uint64(maxRecentNameLead)) / uint64(time.Millisecond))
	return latest - uint64(uint32(latest)-lowerHalf)
}

// appendTo appends the shortest encoding of n in a posting at timestamp.
func (n *Name) appendTo(buffer []byte, timestamp cut.Timestamp) ([]byte, NameEncoding) {
	if !n.Packed.IsValid() {
		return codec.AppendBytes(buffer, n.Text), nameText
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, n.Packed.Low)
	if lowerHalf := uint32(n.Packed.High); restoreRecentHigh(lowerHalf, timestamp) == n.Packed.High {
		return binary.LittleEndian.AppendUint32(buffer, lowerHalf), NameRecent
	}
	return binary.LittleEndian.AppendUint64(buffer, n.Packed.High), namePacked
}

// readFrom decodes into n, which must be empty.
func (n *Name) readFrom(reader *codec.Reader, encoding NameEncoding, timestamp cut.Timestamp) {
	switch encoding {
	case nameText:
		n.Text = reader.ReadBytes()
	case namePacked:
		n.Packed.Low, n.Packed.High = reader.ReadUint64(), reader.ReadUint64()
	case NameRecent:
		n.Packed.Low, n.Packed.High = reader.ReadUint64(), restoreRecentHigh(reader.ReadUint32(), timestamp)
	default:
		reader.Fail()
	}
}
