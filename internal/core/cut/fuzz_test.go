package cut

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func FuzzApplyEntry(f *testing.F) {
	f.Add(wire.Marshal(Cut{Number: 1, Vector: Vector{5, 6}, Clock: 7}.Encode(2)))
	f.Add(wire.Marshal(&wire.Cut{Number: 1, Components: make([]uint64, 100)}))
	f.Fuzz(func(t *testing.T, entry []byte) {
		var log, restored Log
		if log.Apply(entry) == nil {
			require.LessOrEqual(t, log.GetLatest().Number, uint64(1))
			require.NoError(t, restored.RestoreState(log.EncodeState()))
			require.Equal(t, log.GetLatest(), restored.GetLatest())
		}
		if restored.RestoreState(entry) == nil {
			require.Empty(t, restored.GetCutsAfter(1<<64-1))
		}
	})
}
