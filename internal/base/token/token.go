// Package token encodes the consistency token: a vector of timestamps indexed by region, where 0 means no constraint.
//
// The text is unpadded URL-safe base64 of: a version byte, a little-endian 16-bit mask of the nonzero components,
// those components as 8 little-endian bytes each, and a CRC-32 of the preceding bytes. The zero vector is "".
package token

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
)

// MaxComponents is the limit on the components in a text. See also MaxLength.
const MaxComponents = 16

const (
	version       = 1
	headerSize    = 3
	componentSize = 8
	checksumSize  = 4
	maxSize       = headerSize + MaxComponents*componentSize + checksumSize
	maxTextLength = (maxSize*8 + 5) / 6
)

var encoding = base64.RawURLEncoding.Strict()

// Format returns the text of timestamps. It panics if there are more than MaxLength.
func Format(timestamps []uint64) string {
	var buffer [maxTextLength]byte
	return string(AppendFormat(buffer[:0], timestamps))
}

// AppendFormat appends the text of timestamps to destination. It panics if there are more than MaxLength.
func AppendFormat(destination []byte, timestamps []uint64) []byte {
	if len(timestamps) > MaxLength {
		panic(fmt.Sprintf("token has %d components, the limit is %d", len(timestamps), MaxLength))
	} else if len(timestamps) == MaxLength {
		components := embedHistoryID(timestamps)
		timestamps = components[:]
	}
	var buffer [maxSize]byte
	data := buffer[:headerSize]
	var mask uint16
	for region, timestamp := range timestamps {
		if timestamp != 0 {
			mask |= 1 << region
			data = binary.LittleEndian.AppendUint64(data, timestamp)
		}
	}
	if mask == 0 {
		return destination
	}
	data[0] = version
	binary.LittleEndian.PutUint16(data[1:], mask)
	data = binary.LittleEndian.AppendUint32(data, computeChecksum(data))
	return encoding.AppendEncode(destination, data)
}

// Parse returns the vector of text, without trailing zero components. It returns nil for "".
func Parse(text string) ([]uint64, error) {
	if text == "" {
		return nil, nil
	}
	if len(text) > maxTextLength {
		return nil, fmt.Errorf("token has %d bytes, the limit is %d", len(text), maxTextLength)
	}
	var buffer [maxSize]byte
	size, err := encoding.Decode(buffer[:], []byte(text))
	if err != nil {
		return nil, errors.New("token is not URL-safe base64, expected the consistency_token of a response")
	}
	if size < headerSize+checksumSize {
		return nil, errors.New("token is truncated")
	}
	data, checksum := buffer[:size-checksumSize], binary.LittleEndian.Uint32(buffer[size-checksumSize:])
	if checksum != computeChecksum(data) {
		return nil, errors.New("token has a wrong checksum")
	}
	if data[0] != version {
		return nil, fmt.Errorf("token has version %d, expected %d", data[0], version)
	}
	mask, components := binary.LittleEndian.Uint16(data[1:]), data[headerSize:]
	if expected := bits.OnesCount16(mask) * componentSize; len(components) != expected {
		return nil, fmt.Errorf("token has %d bytes of components, expected %d", len(components), expected)
	}
	timestamps := make([]uint64, bits.Len16(mask))
	for ; mask != 0; mask &= mask - 1 {
		timestamps[bits.TrailingZeros16(mask)] = binary.LittleEndian.Uint64(components)
		components = components[componentSize:]
	}
	return extractHistoryID(timestamps), nil
}

// Merge returns the component-wise maximum of a and b in a new slice.
func Merge(a, b []uint64) []uint64 {
	merged := make([]uint64, max(len(a), len(b)))
	copy(merged, a)
	for region, timestamp := range b {
		merged[region] = max(merged[region], timestamp)
	}
	return merged
}

// computeChecksum equals crc32.ChecksumIEEE, whose indirect call would move every caller's buffer to the heap.
func computeChecksum(data []byte) uint32 {
	checksum := ^uint32(0)
	for _, value := range data {
		checksum = crc32.IEEETable[byte(checksum)^value] ^ checksum>>8
	}
	return ^checksum
}
