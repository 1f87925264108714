// Package codec reads and writes the compact binary fields of postings, commands and account images.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed means that the input ended inside a field or held a value out of range.
var ErrMalformed = errors.New("malformed binary field")

// AppendBytes appends value with its length.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// Reader decodes consecutive fields without copying. After the first failure every read returns zero.
type Reader struct {
	data   []byte
	offset int
	err    error
}

// NewReader returns a Reader over data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// HasMore reports whether unread input remains.
func (r *Reader) HasMore() bool { return r.offset < len(r.data) }

// GetUnread returns the unread input, without consuming it.
func (r *Reader) GetUnread() []byte { return r.data[r.offset:] }

// Err returns the cause of the first failure, or nil.
func (r *Reader) Err() error { return r.err }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.FailWith(ErrMalformed) }

// FailWith ends the input. Err returns cause, unless an earlier read failed.
func (r *Reader) FailWith(cause error) {
	if r.offset = len(r.data); r.err == nil {
		r.err = cause
	}
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if !r.HasMore() {
		r.Fail()
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadUint32 reads four little-endian bytes.
func (r *Reader) ReadUint32() uint32 {
	if len(r.data)-r.offset < 4 {
		r.Fail()
		return 0
	}
	r.offset += 4
	return binary.LittleEndian.Uint32(r.data[r.offset-4:])
}

// ReadUint64 reads eight little-endian bytes.
func (r *Reader) ReadUint64() uint64 {
	if len(r.data)-r.offset < 8 {
		r.Fail()
		return 0
	}
	r.offset += 8
	return binary.LittleEndian.Uint64(r.data[r.offset-8:])
}

// ContinuationBits are set in each byte of a varint but its last.
const ContinuationBits = 0x8080808080808080

// PackVarintBits returns the value of the varint in word, whose bytes after the varint must be 0.
func PackVarintBits(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// ReadUvarint reads a varint of at most limit.
func (r *Reader) ReadUvarint(limit uint64) uint64 {
	var value, ends uint64
	var size int
	if len(r.data) >= 8 {
		// Near the end of the input, the word starts before the varint.
		start := min(r.offset, len(r.data)-8)
		word, shift := binary.LittleEndian.Uint64(r.data[start:]), uint(r.offset-start)*8
		value, ends = word>>shift, ^word&ContinuationBits>>shift
	}
	if ends != 0 {
		// The size of a varint is unpredictable, so one of up to 8 bytes is decoded without a branch on it.
		size, value = bits.TrailingZeros64(ends)/8+1, PackVarintBits(value&(ends^(ends-1)))
	} else {
		value, size = binary.Uvarint(r.data[r.offset:])
	}
	if size <= 0 || value > limit {
		r.Fail()
		return 0
	}
	r.offset += size
	return value
}

// ReadShortUvarint is ReadUvarint for a value that is nearly always below 128.
func (r *Reader) ReadShortUvarint(limit uint64) uint64 {
	if r.HasMore() && uint64(r.data[r.offset]) <= min(limit, 0x7f) {
		r.offset++
		return uint64(r.data[r.offset-1])
	}
	return r.ReadUvarint(limit)
}

// ReadBytes reads what AppendBytes wrote.
func (r *Reader) ReadBytes() []byte {
	var length int
	if r.HasMore() && r.data[r.offset] < 0x80 {
		length = int(r.data[r.offset])
		r.offset++
	} else {
		length = int(r.ReadUvarint(uint64(len(r.data))))
	}
	return r.ReadRaw(length)
}

// ReadRaw reads length bytes. A negative length fails.
func (r *Reader) ReadRaw(length int) []byte {
	if uint(length) > uint(len(r.data)-r.offset) {
		r.Fail()
		return nil
	}
	r.offset += length
	return r.data[r.offset-length : r.offset : r.offset]
}

// ReadVarint reads a signed varint.
func (r *Reader) ReadVarint() int64 { return DecodeZigzag(r.ReadUvarint(1<<64 - 1)) }

// DecodeZigzag returns the signed value of a varint's bits.
func DecodeZigzag(zigzag uint64) int64 { return int64(zigzag>>1) ^ -int64(zigzag&1) }
