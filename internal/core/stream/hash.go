package stream

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// GetPreviousHash returns the running hash before a record, from its payload and the hash after it.
func GetPreviousHash(payload []byte, hash uint32) uint32 {
	register := ^hash
	for _, value := range slices.Backward(payload) {
		for range 8 {
			if register>>31 == 1 {
				register = (register^crc32.Castagnoli)<<1 | 1
			} else {
				register <<= 1
			}
		}
		register ^= uint32(value)
	}
	return ^register
}

// SolveHash sets the HashSize bytes of payload at position, so that its record leads from the running hash before to after.
func SolveHash(payload []byte, position int, before, after uint32) {
	clear(payload[position:][:HashSize])
	difference := crc32.Update(before, hashTable, payload[:position]) ^ GetPreviousHash(payload[position:], after)
	binary.LittleEndian.PutUint32(payload[position:], difference)
}
