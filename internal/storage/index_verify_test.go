package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedMemtableIsNotFlushed(t *testing.T) {
	fs, err := NewOSFS(t.TempDir())
	require.NoError(t, err)
	scheduler := new(InlineScheduler)
	index, err := OpenIndex(fs, scheduler, "index", nil, IndexOptions{})
	require.NoError(t, err)
	defer func() {
		index.Close()
		require.NoError(t, scheduler.RunAll())
	}()
	flushed, damaged := IndexKey{Hash: 1 << 60}, IndexKey{Hash: 1 << 61}
	index.Insert(flushed, 1)
	index.FlushBelow(2)
	require.NoError(t, scheduler.RunAll())
	index.Insert(damaged, 2)
	require.NoError(t, index.VerifyEntry(flushed, 1))
	require.NoError(t, index.VerifyEntry(damaged, 2))
	require.Zero(t, index.runs[0].probeCount)

	index.active.entries[0].hash ^= 1 << 40
	require.NotNil(t, FindDamage(index.VerifyEntry(damaged, 2)))
	index.FlushBelow(3)
	require.NotNil(t, FindDamage(scheduler.RunAll()))
	require.EqualValues(t, 2, index.GetCoveredLimit())
}
