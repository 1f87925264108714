package codec

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFieldsRoundTripAndTruncationFails(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		small, wide := rapid.Uint8().Draw(t, "small"), rapid.Uint64().Draw(t, "wide")
		signed, text := rapid.Int64().Draw(t, "signed"), rapid.String().Draw(t, "text")
		encoded := binary.AppendUvarint(binary.LittleEndian.AppendUint64([]byte{small}, wide), wide)
		encoded = AppendBytes(binary.AppendVarint(encoded, signed), text)
		readFields := func(data []byte) ([]any, error) {
			reader := NewReader(data)
			fields := []any{reader.ReadUint8(), reader.ReadUint64(), reader.ReadUvarint(math.MaxUint64), reader.ReadVarint(), string(reader.ReadBytes())}
			require.False(t, reader.HasMore())
			return fields, reader.Err()
		}
		fields, err := readFields(encoded)
		require.NoError(t, err)
		require.Equal(t, []any{small, wide, wide, signed, text}, fields)
		_, err = readFields(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")])
		require.ErrorIs(t, err, ErrMalformed)
	})
}

func TestValueAboveLimitFailsLaterReads(t *testing.T) {
	reader := NewReader([]byte{7, 8, 9})
	require.Equal(t, uint64(7), reader.ReadUvarint(7))
	require.Zero(t, reader.ReadUvarint(7))
	require.Zero(t, reader.ReadUint8())
	require.ErrorIs(t, reader.Err(), ErrMalformed)
}

func FuzzReadBytes(f *testing.F) {
	f.Add(AppendBytes(nil, "abc"))
	f.Add(binary.AppendUvarint(nil, math.MaxUint64))
	f.Fuzz(func(t *testing.T, data []byte) {
		for reader := NewReader(data); reader.HasMore(); {
			field := reader.ReadBytes()
			require.Equal(t, len(field), cap(field), "an append to the field would overwrite the input")
		}
	})
}
