package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
)

func TestSalvageWALKeepsRecordsUpToLostFrameAndLaterBases(t *testing.T) {
	f := newWALFixture(t)
	history := []walRecord{
		{1, true, []byte("base")},
		{1, false, []byte("before the lost frame")},
		{1, false, []byte("lost")},
		{1, false, []byte("after the lost frame")},
		{2, true, []byte("later base")},
		{2, false, []byte("after the later base")},
	}
	for _, record := range history {
		f.commitRecord(record.key, record.base, record.data)
	}
	writeAt(t, f.fs, firstSegmentName, make([]byte, blockSize), 2*blockSize)
	_, err := f.openWAL()
	require.ErrorIs(t, err, storage.ErrCorrupt)

	records, err := storage.SalvageWAL(f.fs)
	require.NoError(t, err)
	require.Equal(t, map[uint32][][]byte{1: {history[0].data, history[1].data}, 2: {history[4].data, history[5].data}}, records)
}
