package ledger

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/codec"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
)

// Name is a payment's ID without its region prefix. The zero value is the empty name.
//
// A time-ordered name, as the SDK mints, stays packed from the leader that proposes it to whoever prints it. It would
// otherwise be 40% of a posting. Every name has exactly one form.
type Name struct {
	text   []byte
	packed ids.PackedName
}

// NewName returns the Name of text, to which it may refer.
func NewName(text []byte) Name {
	if packed := ids.PackName(text); packed.IsValid() {
		return Name{packed: packed}
	}
	return Name{text: text}
}

// String returns the name's text.
func (n Name) String() string {
	if n.packed.IsValid() {
		return n.packed.String()
	}
	return string(n.text)
}

func (n *Name) isEqual(other *Name) bool {
	return n.packed == other.packed && bytes.Equal(n.text, other.text)
}

// getTimeOrder is ids.GetTimeOrder of the name's text.
func (n *Name) getTimeOrder() uint64 {
	if n.packed.IsValid() {
		return n.packed.GetOrder()
	}
	return ids.GetTimeOrder(n.text)
}

func (n *Name) computeHash() uint64 {
	if n.packed.IsValid() {
		return mixHash(n.packed.High, n.packed.Low) + n.packed.High
	}
	return xxhash.Sum64(n.text)
}

// nameEncoding is how a posting stores its Name. The values are stored.
type nameEncoding uint8

const (
	nameText   nameEncoding = 0
	namePacked nameEncoding = 1
	// nameRecent omits the upper half of PackedName.High, which the posting's timestamp implies.
	nameRecent nameEncoding = 2
)

// maxRecentNameLead is how far the time of a recent name may be after its posting's. It may be 232 s before.
const maxRecentNameLead = 30 * time.Second

// restoreRecentHigh returns the PackedName.High with the given lower half that is recent at timestamp.
func restoreRecentHigh(lowerHalf uint32, timestamp cut.Timestamp) uint64 {
	latest := ids.GetPackedTime((timestamp + uint64(maxRecentNameLead)) / uint64(time.Millisecond))
	return latest - uint64(uint32(latest)-lowerHalf)
}

// appendTo appends the shortest encoding of n in a posting at timestamp.
func (n *Name) appendTo(buffer []byte, timestamp cut.Timestamp) ([]byte, nameEncoding) {
	if !n.packed.IsValid() {
		return codec.AppendBytes(buffer, n.text), nameText
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, n.packed.Low)
	if lowerHalf := uint32(n.packed.High); restoreRecentHigh(lowerHalf, timestamp) == n.packed.High {
		return binary.LittleEndian.AppendUint32(buffer, lowerHalf), nameRecent
	}
	return binary.LittleEndian.AppendUint64(buffer, n.packed.High), namePacked
}

// readFrom decodes into n, which must be empty.
func (n *Name) readFrom(reader *codec.Reader, encoding nameEncoding, timestamp cut.Timestamp) {
	switch encoding {
	case nameText:
		n.text = reader.ReadBytes()
	case namePacked:
		n.packed.Low, n.packed.High = reader.ReadUint64(), reader.ReadUint64()
	case nameRecent:
		n.packed.Low, n.packed.High = reader.ReadUint64(), restoreRecentHigh(reader.ReadUint32(), timestamp)
	default:
		reader.Fail()
	}
}
