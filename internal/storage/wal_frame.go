package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// A frame is one commit, stored in consecutive blocks. Every block starts with a header, so record bytes never lie
// where recovery looks for one:
//
//	sequence uint64 | firstSequence uint64 | payloadLength uint64 | blockIndex uint32 | payload | trailer
//
// The payload is a list of records: uvarint(key<<1 | base), uvarint(length), bytes.
const (
	frameHeaderSize       = 28
	frameBlockPayloadSize = blockSize - frameHeaderSize - trailerSize
)

type frameHeader struct {
	sequence      uint64
	firstSequence uint64 // oldest frame that recovery needs once this frame is durable
	payloadLength uint64
}

func getFrameSize(payloadLength int) int {
	return divideRoundingUp(payloadLength, frameBlockPayloadSize) * blockSize
}

// encodeFrame fills blocks, which has getFrameSize(len(payload)) bytes. seed is the checksum seed of its first block.
func encodeFrame(blocks []byte, header frameHeader, payload []byte, seed uint32) {
	for blockIndex := uint32(0); len(blocks) > 0; blockIndex, blocks = blockIndex+1, blocks[blockSize:] {
		block := blocks[:blockSize]
		binary.LittleEndian.PutUint64(block, header.sequence)
		binary.LittleEndian.PutUint64(block[8:], header.firstSequence)
		binary.LittleEndian.PutUint64(block[16:], header.payloadLength)
		binary.LittleEndian.PutUint32(block[24:], blockIndex)
		count := copy(block[frameHeaderSize:blockSize-trailerSize], payload)
		clear(block[frameHeaderSize+count:])
		payload = payload[count:]
		putTrailer(block, seed+blockIndex)
	}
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
		if uint64(blockCount)*frameBlockPayloadSize >= current.payloadLength {
			frames = append(frames, frame{current, int64(end), content[end-blockCount*blockSize : end]})
			blockCount = 0
		}
	}
	return frames, highestSequence, nil
}

// copyPayload returns the frame's payload in a new buffer.
func (f frame) copyPayload() []byte {
	payload := make([]byte, f.payloadLength)
	for remaining, blocks := payload, f.blocks; len(remaining) > 0; blocks = blocks[blockSize:] {
		remaining = remaining[copy(remaining, blocks[frameHeaderSize:blockSize-trailerSize]):]
	}
	return payload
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
func decodeRecords(payload []byte, visit func(key uint32, base bool, record []byte)) bool {
	for len(payload) > 0 {
		tag, tagSize := binary.Uvarint(payload)
		if tagSize <= 0 || tag>>33 != 0 {
			return false
		}
		length, lengthSize := binary.Uvarint(payload[tagSize:])
		if lengthSize <= 0 || length > uint64(len(payload)-tagSize-lengthSize) {
			return false
		}
		payload = payload[tagSize+lengthSize:]
		visit(uint32(tag>>1), tag&1 != 0, payload[:length:length])
		payload = payload[length:]
	}
	return true
}
