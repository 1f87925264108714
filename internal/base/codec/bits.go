package codec

import (
	"encoding/binary"
	"math/bits"
)

// MaxBitCount is the widest field of a bit stream. An exponential Golomb code takes values below 1<<(MaxBitCount-1).
const MaxBitCount = 56

// BitWriter packs fields, least significant bit first.
type BitWriter struct {
	data         []byte
	pending      uint64
	pendingCount int
}

// WriteBits writes the low count bits of value.
func (w *BitWriter) WriteBits(value uint64, count int) {
	w.pending |= (value & (1<<count - 1)) << w.pendingCount
	w.pendingCount += count
	w.data = binary.LittleEndian.AppendUint64(w.data, w.pending)[:len(w.data)+w.pendingCount/8]
	w.pending, w.pendingCount = w.pending>>(w.pendingCount&^7), w.pendingCount&7
}

// WriteGolomb writes the exponential Golomb code of value, which is shortest for values below 1<<order.
func (w *BitWriter) WriteGolomb(value uint64, order int) {
	value += 1 << order
	width := bits.Len64(value) - 1
	w.WriteBits(1<<(width-order), width-order+1)
	w.WriteBits(value, width)
}

// FlushTo appends the fields to buffer, padded to whole bytes, and resets w.
func (w *BitWriter) FlushTo(buffer []byte) []byte {
	w.WriteBits(0, -w.pendingCount&7)
	buffer, w.data = append(buffer, w.data...), w.data[:0]
	return buffer
}

// BitReader reads what a BitWriter wrote. Past the end of its input it reads zeros, and Err reports that.
type BitReader struct {
	data      []byte
	bitOffset int
	// lastWord has the last bytes of data in its high bytes.
	lastWord uint64
}

// NewBitReader returns a BitReader over the unread input of r, and consumes that.
func (r *Reader) NewBitReader() BitReader {
	rest := BitReader{data: r.data[r.offset:]}
	var padded [8]byte
	copy(padded[max(0, 8-len(rest.data)):], rest.data[max(0, len(rest.data)-8):])
	r.offset, rest.lastWord = len(r.data), binary.LittleEndian.Uint64(padded[:])
	return rest
}

func (r *BitReader) peekBits() uint64 {
	if start := r.bitOffset >> 3; start+8 <= len(r.data) {
		return binary.LittleEndian.Uint64(r.data[start:]) >> (r.bitOffset & 7)
	}
	return r.lastWord >> uint(r.bitOffset+64-8*len(r.data))
}

// ReadBits reads a field of count bits.
func (r *BitReader) ReadBits(count int) uint64 {
	value := r.peekBits() & (1<<count - 1)
	r.bitOffset += count
	return value
}

// ReadGolomb reads what WriteGolomb wrote with the same order.
func (r *BitReader) ReadGolomb(order int) uint64 {
	width := order + bits.TrailingZeros64(r.peekBits())
	if width >= MaxBitCount {
		r.bitOffset = 8*len(r.data) + 1
		return 0
	}
	r.bitOffset += width - order + 1
	return r.ReadBits(width) + 1<<width - 1<<order
}

// Err returns ErrMalformed if any read failed.
func (r *BitReader) Err() error {
	if r.bitOffset > 8*len(r.data) {
		return ErrMalformed
	}
	return nil
}
