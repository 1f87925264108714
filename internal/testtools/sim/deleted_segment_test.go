package sim

import (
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
