//go:build faultsuite

package faultsuite

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/bench"
)

func TestSegmentsLostOnTwoRunningNodes(t *testing.T) {
	runScenario(t, "circular", bench.InterfaceSDK, func(c *testCluster) {
		names := []string{"us-1", "us-2"}
		for index, loseFile := range []func(path string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
			paths, err := filepath.Glob(filepath.Join(c.getDiskPath(names[index]), "wal.0*"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				if err := loseFile(path); !os.IsNotExist(err) { // The node may have just removed it.
					require.NoError(t, err)
				}
			}
		}
		for _, name := range names {
			c.waitUntil(name+" has repaired all damage", func() bool {
				repairCount := c.getCounter(name, "wal_repairs")
				return repairCount > 0 && repairCount == c.getCounter(name, "disk_damages")
			})
		}
		c.applyToNodes("kill", names...)
		c.applyToNodes("start", names...)
		c.requireAvailable("us")
		for _, name := range names {
			require.NotContains(t, c.readLog(name), "quarantine_directory")
		}
	})
}
