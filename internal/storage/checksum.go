package storage

import (
	"encoding/binary"
	"hash/crc32"
	"unsafe"
)

// Every unit on disk (block, small file, index state) ends in a trailer: the format version, then a CRC32C of all
// bytes before it. The checksum's seed encodes the unit's position, so a misdirected write fails verification.
const (
	formatVersion = 1
	trailerSize   = 8
	blockSize     = 4096
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// getNameSeed returns the checksum seed of a file's first block. Block n uses that seed plus n.
func getNameSeed(name string) uint32 {
	return crc32.Checksum([]byte(name), castagnoliTable)
}

// putTrailer overwrites the last trailerSize bytes of unit.
func putTrailer(unit []byte, seed uint32) {
	end := len(unit)
	binary.LittleEndian.PutUint32(unit[end-trailerSize:], formatVersion)
	binary.LittleEndian.PutUint32(unit[end-4:], crc32.Update(seed, castagnoliTable, unit[:end-4]))
}

// hasValidTrailer reports whether unit has the supported format version and a matching checksum.
func hasValidTrailer(unit []byte, seed uint32) bool {
	end := len(unit)
	return end >= trailerSize &&
		binary.LittleEndian.Uint32(unit[end-trailerSize:]) == formatVersion &&
		binary.LittleEndian.Uint32(unit[end-4:]) == crc32.Update(seed, castagnoliTable, unit[:end-4])
}

// addTrailer returns a copy of payload followed by a trailer.
func addTrailer(payload []byte) []byte {
	unit := make([]byte, len(payload)+trailerSize)
	copy(unit, payload)
	putTrailer(unit, 0)
	return unit
}

// removeTrailer verifies the result of addTrailer and returns its payload.
func removeTrailer(unit []byte, description string) ([]byte, error) {
	if !hasValidTrailer(unit, 0) {
		return nil, newCorruptError("%s has a bad checksum or a format version other than %d", description, formatVersion)
	}
	return unit[:len(unit)-trailerSize], nil
}

// allocateAligned returns a zeroed buffer whose address is a multiple of blockSize, as direct I/O requires.
func allocateAligned(size int) []byte {
	buffer := make([]byte, size+blockSize)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) % blockSize)
	return buffer[padding : padding+size : padding+size]
}

func divideRoundingUp[T int | int64 | uint64](dividend, divisor T) T {
	return (dividend + divisor - 1) / divisor
}
