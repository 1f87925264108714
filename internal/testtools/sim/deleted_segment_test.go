package sim

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// The open segments are the only copies when the storage fails. A node that discards its disk fails the run.
func TestReopeningRestoresDeletedWAL(t *testing.T) {
	r := startRepairRun(t)
	for server, target := range r.servers {
		for _, name := range r.listFiles(server, "wal.*") {
			require.NoError(t, target.disk.Remove(name))
		}
		target.process.handleError(memfs.ErrInjected)
	}
	r.runFor(fileCheckTimeout)
	r.requireIntactLedger()
}

// The nodes' memory has the only copies.
func TestTruncatedWALSurvivesAFullDisk(t *testing.T) {
	r := startRepairRun(t)
	for server, target := range r.servers {
		for _, name := range r.listFiles(server, "wal.0*") {
			file, err := target.disk.Open(name)
			require.NoError(t, err)
			require.NoError(t, errors.Join(file.Truncate(0), file.Close()))
		}
		target.disk.SetFull(true)
		require.ErrorIs(t, target.process.host.RestoreDeletedFiles(), syscall.ENOSPC)
		target.disk.SetFull(false)
		target.process.handleError(syscall.ENOSPC)
	}
	r.runFor(fileCheckTimeout)
	r.requireIntactLedger()
}
