package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
)

func TestFingerprintIgnoresOffsetBounds(t *testing.T) {
	l := NewShard(t, 0)
	oldState := l.EncodeState()
	_, expected := l.ComputeFingerprint(0)
	l.History.SetOffsetBound(1, 2, 100)
	_, actual := l.ComputeFingerprint(0)
	require.Equal(t, expected, actual)
	require.NotEqual(t, oldState, l.EncodeState())
}

func TestRestartKeepsOnlyRecentCatalogRecordsInMemory(t *testing.T) {
	c := NewArchivingCluster(t)
	for range 20 {
		AddDeposits(c, 5)
		c.ArchiveHistory(US)
	}
	require.Len(t, c.GetShard(US).History.Archive.Recent, 2)
	c.RestartReplica(US, c.GetShard(US).GetShard())
	require.Len(t, c.GetShard(US).History.Archive.Recent, 2)
	require.Zero(t, c.GetShard(US).History.CountOlderRecords())
}
