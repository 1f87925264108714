//go:build faultsuite

package faultsuite

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"woodhaven.example/escrowdb/internal/testtools/bench"
)

// A file size limit of 0 fails every write of the process, as a full copy-on-write file system does.
func TestFullDisk(t *testing.T) {
	runScenario(t, "peak", bench.InterfaceSDK, func(c *testCluster) {
		leader := c.waitForLeaders("us")["shard-0"]
		processID, err := c.GetProcessID(leader)
		require.NoError(t, err)
		var original unix.Rlimit
		require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, nil, &original))
		require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: original.Max}, nil))
		c.waitUntil(leader+" leads no group", func() bool {
			return !slices.Contains(slices.Collect(maps.Values(c.waitForLeaders("us"))), leader)
		})
		c.requireAvailable("us")
		time.Sleep(3 * time.Second)
		require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, &original, nil))
		c.waitForVoters("us")
		quarantined, err := filepath.Glob(filepath.Join(c.getDiskPath(leader), "quarantine-*"))
		require.NoError(t, err)
		require.Empty(t, quarantined, "a full disk is not a damaged one")
	})
}
