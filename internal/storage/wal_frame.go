package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A frame is one commit, stored in consecutive blocks. Every block starts with a header, so record bytes never lie
// where recovery looks for one:
//
//	sequence uint64 | firstSequence uint64 | payloadLength uint64 | blockIndex uint32 | payload | trailer
//
// The payload is a list of records: uvarint(key<<1 | base), uvarint(length), bytes. In a block of taggedFormatVersion, a tag
// interrupts it at the end of each sector, and before the trailer:
//
//	the low half of sequence uint32 | checksum of the sector's bytes before it uint32
const (
	frameHeaderSize = 28
	sectorTagSize   = 8
)

// blockLayout lists the ranges of a block that hold payload. If the block is tagged, a tag follows each.
type blockLayout struct {
	version     uint32
	ranges      []blockRange
	payloadSize int
}

type blockRange struct{ start, end int }

var (
	untaggedLayout = newBlockLayout(formatVersion, blockSize, 0)
	taggedLayout   = newBlockLayout(taggedFormatVersion, sectorSize, sectorTagSize)
)

func newBlockLayout(blockVersion uint32, partSize, tagSize int) *blockLayout {
	layout := &blockLayout{version: blockVersion}
	for start := 0; start < blockSize; start += partSize {
		part := blockRange{max(start, frameHeaderSize), min(start+partSize, blockSize-trailerSize) - tagSize}
		layout.ranges, layout.payloadSize = append(layout.ranges, part), layout.payloadSize+part.end-part.start
	}
	return layout
}

// getBlockLayout does not verify block.
func getBlockLayout(block []byte) *blockLayout {
	if binary.LittleEndian.Uint32(block[blockSize-trailerSize:]) == taggedFormatVersion {
		return taggedLayout
	}
	return untaggedLayout
}

type frameHeader struct {
	sequence      uint64
	firstSequence uint64 // oldest frame that recovery needs once this frame is durable
	payloadLength uint64
}

func (l *blockLayout) getFrameSize(payloadLength int) int {
	return divideRoundingUp(payloadLength, l.payloadSize) * blockSize
}

// encodeFrame fills blocks, which has getFrameSize(len(payload)) bytes. seed is the checksum seed of its first block.
func (l *blockLayout) encodeFrame(blocks []byte, header frameHeader, payload []byte, seed uint32) {
	for blockIndex := uint32(0); len(blocks) > 0; blockIndex, blocks = blockIndex+1, blocks[blockSize:] {
		block := blocks[:blockSize]
		binary.LittleEndian.PutUint64(block, header.sequence)
		binary.LittleEndian.PutUint64(block[8:], header.firstSequence)
		binary.LittleEndian.PutUint64(block[16:], header.payloadLength)
		binary.LittleEndian.PutUint32(block[24:], blockIndex)
		for sector, part := range l.ranges {
			count := copy(block[part.start:part.end], payload)
			clear(block[part.start+count : part.end])
			if payload = payload[count:]; l == taggedLayout {
				binary.LittleEndian.PutUint32(block[part.end:], uint32(header.sequence))
				binary.LittleEndian.PutUint32(block[part.end+4:], computeSectorChecksum(block, sector, seed+blockIndex))
			}
		}
		putVersionedTrailer(block, seed+blockIndex, l.version)
	}
}

// computeSectorChecksum returns the checksum for the tag of a sector of the block whose checksum seed is seed. It must not be a CRC32C:
// all sectors that end in their own would have the same effect on that of the block, which then misses a torn write.
func computeSectorChecksum(block []byte, sector int, seed uint32) uint32 {
	return uint32(xxhash.Sum64(block[sector*sectorSize:taggedLayout.ranges[sector].end+4])) + seed*(blockSize/sectorSize) + uint32(sector)
}

// decodeFrameHeader does not verify block.
func decodeFrameHeader(block []byte) (header frameHeader, blockIndex uint32) {
	return frameHeader{
		sequence:      binary.LittleEndian.Uint64(block),
		firstSequence: binary.LittleEndian.Uint64(block[8:]),
		payloadLength: binary.LittleEndian.Uint64(block[16:]),
	}, binary.LittleEndian.Uint32(block[24:])
}

// frame is a complete frame that scanFrames found.
type frame struct {
	frameHeader
	endOffset int64
	blocks    []byte
}

// scanFrames returns the complete frames in a segment, and the highest sequence of any valid block. It fails
// for a block of another format version, which must not be erased as a torn one.
func scanFrames(content []byte, seed uint32) (frames []frame, highestSequence uint64, err error) {
	var current frameHeader
	blockCount := 0 // consecutive valid blocks of current
	for end := blockSize; end <= len(content); end += blockSize {
		block := content[end-blockSize : end]
		if err := verifyTrailer(block, seed+uint32(end/blockSize-1)); errors.Is(err, ErrCorrupt) {
			blockCount = 0
			continue
		} else if err != nil {
			return nil, 0, fmt.Errorf("%w (block %d)", err, end/blockSize-1)
		}
		header, blockIndex := decodeFrameHeader(block)
		highestSequence = max(highestSequence, header.sequence)
		switch {
		case blockIndex == 0:
			current, blockCount = header, 1
		case header == current && int(blockIndex) == blockCount:
			blockCount++
		default:
			blockCount = 0
			continue
		}
		if uint64(blockCount*getBlockLayout(block).payloadSize) >= current.payloadLength {
			frames = append(frames, frame{current, int64(end), content[end-blockCount*blockSize : end]})
			blockCount = 0
		}
	}
	return frames, highestSequence, nil
}

func (f frame) getLayout() *blockLayout { return getBlockLayout(f.blocks[len(f.blocks)-blockSize:]) }

// copyPayload returns the frame's payload in a new buffer.
func (f frame) copyPayload() []byte {
	payload, layout := make([]byte, 0, len(f.blocks)), f.getLayout()
	for block := range slices.Chunk(f.blocks, blockSize) {
		for _, part := range layout.ranges {
			payload = append(payload, block[part.start:part.end]...)
		}
	}
	return payload[:f.payloadLength]
}

func appendRecord(payload []byte, key uint32, base bool, record []byte) []byte {
	tag := uint64(key) << 1
	if base {
		tag |= 1
	}
	payload = binary.AppendUvarint(payload, tag)
	payload = binary.AppendUvarint(payload, uint64(len(record)))
	return append(payload, record...)
}

// decodeRecords calls visit for each record of payload, and reports whether payload is well formed.
func decodeRecords(payload []byte, visit func(offset int, key uint32, base bool, record []byte)) bool {
	for size := len(payload); len(payload) > 0; {
		offset := size - len(payload)
		tag, tagSize := binary.Uvarint(payload)
		if tagSize <= 0 || tag>>33 != 0 {
			return false
		}
		length, lengthSize := binary.Uvarint(payload[tagSize:])
		if lengthSize <= 0 || length > uint64(len(payload)-tagSize-lengthSize) {
			return false
		}
		payload = payload[tagSize+lengthSize:]
		visit(offset, uint32(tag>>1), tag&1 != 0, payload[:length:length])
		payload = payload[length:]
	}
	return true
}
