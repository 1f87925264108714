package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// MaxPayloadSize is the limit on the length of one message, in bytes.
const MaxPayloadSize = 64 << 20

// A frame is the payload's length, the CRC32C of that length field and the payload, and the payload. Both header
// fields are little-endian uint32. A frame with an empty payload is a keepalive.
const frameHeaderSize = 8

var (
	errInvalidFrame = errors.New("invalid frame")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

func computeChecksum(lengthField, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(lengthField, castagnoliTable), castagnoliTable, payload)
}

// writeFrames writes one frame per payload and flushes writer.
func writeFrames(writer *bufio.Writer, payloads [][]byte) error {
	for _, payload := range payloads {
		header := binary.LittleEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(payload)))
		header = binary.LittleEndian.AppendUint32(header, computeChecksum(header, payload))
		// A bufio.Writer keeps its first error and returns it from Flush.
		_, _ = writer.Write(header)
		_, _ = writer.Write(payload)
	}
	return writer.Flush()
}

type frameReader struct {
	source         io.Reader
	maxPayloadSize uint32
	header         [frameHeaderSize]byte
}

// readFrame returns the next payload in a new slice.
func (r *frameReader) readFrame() ([]byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(r.header[:4])
	if length > r.maxPayloadSize {
		return nil, fmt.Errorf("%w: length is %d, the limit is %d", errInvalidFrame, length, r.maxPayloadSize)
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(r.source, payload); err != nil {
		return nil, err
	}
	expected, actual := binary.LittleEndian.Uint32(r.header[4:]), computeChecksum(r.header[:4], payload)
	if actual != expected {
		return nil, fmt.Errorf("%w: checksum is %#08x, expected %#08x", errInvalidFrame, actual, expected)
	}
	return payload, nil
}
