package stream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzSolveHash(f *testing.F) {
	f.Add([]byte("prefix"), []byte("suffix"), uint32(1), uint32(2))
	f.Add([]byte{}, []byte{}, uint32(0xffffffff), uint32(0))
	f.Fuzz(func(t *testing.T, prefix, suffix []byte, before, after uint32) {
		payload := []byte(string(prefix) + "free" + string(suffix))
		SolveHash(payload, len(prefix), before, after)
		require.Equal(t, after, GetHash(Cursor{Hash: before}.AppendRecord(nil, payload)))
		require.Equal(t, before, GetPreviousHash(payload, after))
	})
}
