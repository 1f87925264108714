package postings

import (
	"encoding/binary"
	"math"
	"math/bits"

	"woodhaven.example/escrowdb/internal/base/codec"
)

// A plain posting has a recent name, a Detail of under 128 bytes and no flags, and its Account and Amount take at most 8 bytes.
// Most postings are plain, and every replica of every region decodes them.
const (
	plainDetailOffset = HeaderSize + 12 + 1
	plainFirstByte    = byte(NameRecent) << NameEncodingShift
)

// decodePlain is Decode for a plain posting. It returns false, and leaves p unchanged, for any other payload.
func (p *Posting) decodePlain(payload []byte) bool {
	if len(payload) < plainDetailOffset {
		return false
	}
	kind, detailEnd := Kind(payload[0]^plainFirstByte), plainDetailOffset+int(payload[plainDetailOffset-1])
	tailSize := len(payload) - detailEnd
	if kind <= KindOpening || kind >= KindEscape || detailEnd >= plainDetailOffset+0x80 || tailSize < 2 || tailSize > 8 {
		return false
	}
	shift := uint(8-tailSize) * 8
	word := binary.LittleEndian.Uint64(payload[len(payload)-8:])
	tail, ends := word>>shift, ^word&codec.ContinuationBits>>shift
	if bits.OnesCount64(ends) != 2 || word>>63 != 0 {
		return false
	}
	accountBitCount := uint(bits.TrailingZeros64(ends) + 1)
	account := codec.PackVarintBits(tail & (1<<accountBitCount - 1))
	if account > math.MaxUint32 {
		return false
	}
	*p = Posting{}
	p.Kind, p.Timestamp, p.Account, p.Amount = kind, GetTimestamp(payload), AccountKey(account), int64(codec.PackVarintBits(tail>>accountBitCount))
	p.PaymentName.Packed.Low = binary.LittleEndian.Uint64(payload[HeaderSize:])
	p.PaymentName.Packed.High = restoreRecentHigh(binary.LittleEndian.Uint32(payload[HeaderSize+8:]), p.Timestamp)
	p.Detail = payload[plainDetailOffset:detailEnd:detailEnd]
	return true
}
