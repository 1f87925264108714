package token

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
)

// Vector is a token of format 1, which clusters issue below version 6. It has a component per region, where 0 means no constraint. A
// restore adds at least MinRestoreShift to the later timestamps of its region. The history ID, if any, follows the regions. Then comes
// a loss mark, which is odd if a write has replaced a lost component, and no read has reported that.
//
// The text is unpadded URL-safe base64 of: a version byte, a little-endian 16-bit mask of the nonzero components, those components as 8
// little-endian bytes each, and a CRC-32 of the preceding bytes. The zero vector is "".
type Vector [MaxComponents + 1]uint64

const (
	// MaxComponents is the limit on the components in the text of a Vector. A further one is embedded in them.
	MaxComponents = 16
	// MinRestoreShift is the least amount by which a restore raises the later components of its region.
	MinRestoreShift = 1 << 56
	// MinHistoryID is below every history ID, and above every loss mark.
	MinHistoryID = 1 << 40
	// maxHistoryID is above every history ID, which is in milliseconds, and below every timestamp.
	maxHistoryID = 1 << 50
)

const (
	vectorVersion = 1
	headerSize    = 3
	componentSize = 8
	checksumSize  = 4
	maxSize       = headerSize + MaxComponents*componentSize + checksumSize
	maxTextLength = (maxSize*8 + 5) / 6
)

var encoding = base64.RawURLEncoding.Strict()

// String returns the text of v.
func (v Vector) String() string {
	var buffer [maxTextLength]byte
	return string(v.appendText(buffer[:0]))
}

func (v Vector) appendText(destination []byte) []byte {
	v.embedHistoryID()
	var buffer [maxSize]byte
	data := buffer[:headerSize]
	var mask uint16
	for region, timestamp := range v[:MaxComponents] {
		if timestamp != 0 {
			mask |= 1 << region
			data = binary.LittleEndian.AppendUint64(data, timestamp)
		}
	}
	if mask == 0 {
		return destination
	}
	data[0] = vectorVersion
	binary.LittleEndian.PutUint16(data[1:], mask)
	data = binary.LittleEndian.AppendUint32(data, computeChecksum(data))
	return encoding.AppendEncode(destination, data)
}

func parseVector(text string) (v Vector, _ error) {
	if len(text) > maxTextLength {
		return v, fmt.Errorf("token has %d bytes, the limit is %d", len(text), maxTextLength)
	}
	var buffer [maxSize]byte
	size, err := encoding.Decode(buffer[:], []byte(text))
	if err != nil {
		return v, errors.New("token has an unknown format, expected the consistency_token of a response")
	}
	if size < headerSize+checksumSize {
		return v, errors.New("token is truncated")
	}
	data, checksum := buffer[:size-checksumSize], binary.LittleEndian.Uint32(buffer[size-checksumSize:])
	if checksum != computeChecksum(data) {
		return v, errors.New("token has a wrong checksum")
	}
	if data[0] != vectorVersion {
		return v, fmt.Errorf("token has version %d, expected %d", data[0], vectorVersion)
	}
	mask, components := binary.LittleEndian.Uint16(data[1:]), data[headerSize:]
	if expected := bits.OnesCount16(mask) * componentSize; len(components) != expected {
		return v, fmt.Errorf("token has %d bytes of components, expected %d", len(components), expected)
	}
	for ; mask != 0; mask &= mask - 1 {
		v[bits.TrailingZeros16(mask)], components = binary.LittleEndian.Uint64(components), components[componentSize:]
	}
	v.extractHistoryID()
	return v, nil
}

// isTimestamp is false for 0, a history ID and a loss mark.
func isTimestamp(component uint64) bool { return component >= maxHistoryID }

// Merge returns the maximum of each component. isValid is false if that could hide a lost write, since a restore lies between the two.
func (v Vector) Merge(other Vector) (merged Vector, isValid bool) {
	for index := range v {
		lower, higher := min(v[index], other[index]), max(v[index], other[index])
		if lower != higher && (!isTimestamp(higher) || lower != 0 && higher-lower >= MinRestoreShift/2) {
			return v, false
		}
		merged[index] = higher
	}
	return merged, true
}

// subtract returns v without the timestamps that other covers, or the zero vector if none is left.
func (v Vector) subtract(other Vector) Vector {
	if _, isValid := v.Merge(other); !isValid {
		return v
	}
	for index := range v {
		if isTimestamp(v[index]) && v[index] <= other[index] {
			v[index] = 0
		}
	}
	if !slices.ContainsFunc(v[:], isTimestamp) {
		return Vector{}
	}
	return v
}

// computeChecksum equals crc32.ChecksumIEEE, whose indirect call would move every caller's buffer to the heap.
func computeChecksum(data []byte) uint32 {
	checksum := ^uint32(0)
	for _, value := range data {
		checksum = crc32.IEEETable[byte(checksum)^value] ^ checksum>>8
	}
	return ^checksum
}
