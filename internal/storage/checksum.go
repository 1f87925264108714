package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"unsafe"

	"woodhaven.example/escrowdb/internal/base/version"
)

// Every unit on disk (block, small file, index state) ends in a trailer: the format version, then a CRC32C of all
// bytes before it. The checksum's seed encodes the unit's position, so a misdirected write fails verification.
// Every format version must keep this trailer, by which an older binary distinguishes it from corruption.
const (
	formatVersion = 1
	// taggedFormatVersion is that of a block of the write-ahead log whose sectors have tags.
	taggedFormatVersion = 2
	trailerSize         = 8
	blockSize           = 4096
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// getNameSeed returns the checksum seed of a file's first block. Block n uses that seed plus n.
func getNameSeed(name string) uint32 {
	return crc32.Checksum([]byte(name), castagnoliTable)
}

// putTrailer overwrites the last trailerSize bytes of unit.
func putTrailer(unit []byte, seed uint32) { putVersionedTrailer(unit, seed, formatVersion) }

func putVersionedTrailer(unit []byte, seed, unitVersion uint32) {
	end := len(unit)
	binary.LittleEndian.PutUint32(unit[end-trailerSize:], unitVersion)
	binary.LittleEndian.PutUint32(unit[end-4:], crc32.Update(seed, castagnoliTable, unit[:end-4]))
}

var errBadChecksum = newCorruptError("bad checksum")

// verifyTrailer returns an error that wraps ErrCorrupt for a damaged unit, and version.ErrUnsupported for an intact one
// of another format version.
func verifyTrailer(unit []byte, seed uint32) error {
	end := len(unit)
	if end < trailerSize {
		return errBadChecksum
	}
	// An unwritten block has version 0. Its checksum matches for one seed.
	stored := binary.LittleEndian.Uint32(unit[end-trailerSize:])
	if stored == 0 || binary.LittleEndian.Uint32(unit[end-4:]) != crc32.Update(seed, castagnoliTable, unit[:end-4]) {
		return errBadChecksum
	}
	return version.Range{Min: formatVersion, Max: taggedFormatVersion}.Check("format version", stored)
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
	if err := verifyTrailer(unit, 0); err != nil {
		return nil, fmt.Errorf("%s: %w", description, err)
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
