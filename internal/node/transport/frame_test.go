package transport

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeFrames(t testing.TB, payloads ...[]byte) []byte {
	t.Helper()
	var encoded bytes.Buffer
	require.NoError(t, writeFrames(bufio.NewWriterSize(&encoded, 16), payloads))
	return encoded.Bytes()
}

func TestEveryBitFlipIsDetected(t *testing.T) {
	encoded := encodeFrames(t, []byte("a payment"))
	for bit := range 8 * len(encoded) {
		corrupt := bytes.Clone(encoded)
		corrupt[bit/8] ^= 1 << (bit % 8)
		reader := frameReader{source: bytes.NewReader(corrupt), maxPayloadSize: 1 << 10}
		_, err := reader.readFrame()
		require.Error(t, err, "bit %d", bit)
	}
}

func TestOversizedFrameIsRejectedFromItsHeader(t *testing.T) {
	reader := frameReader{source: bytes.NewReader(encodeFrames(t, make([]byte, 11))[:frameHeaderSize]), maxPayloadSize: 10}
	_, err := reader.readFrame()
	require.ErrorContains(t, err, "length is 11, the limit is 10")
}

// FuzzReadFrame checks that the decoder accepts only what the encoder produces, and all of it.
func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrames(f, []byte("first"), nil, bytes.Repeat([]byte("second"), 9)))
	f.Add(make([]byte, frameHeaderSize))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bytes.NewReader(input), maxPayloadSize: 1 << 16}
		var payloads [][]byte
		for payload, err := reader.readFrame(); err == nil; payload, err = reader.readFrame() {
			payloads = append(payloads, payload)
		}
		require.True(t, bytes.HasPrefix(input, encodeFrames(t, payloads...)))

		reader = frameReader{source: bytes.NewReader(encodeFrames(t, input)), maxPayloadSize: MaxPayloadSize}
		decoded, err := reader.readFrame()
		require.NoError(t, err)
		require.True(t, bytes.Equal(input, decoded))
	})
}
