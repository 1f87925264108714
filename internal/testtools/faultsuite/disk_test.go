//go:build faultsuite

package faultsuite

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/bench"
)

func (c *testCluster) getDiskPath(name string) string { return filepath.Join(c.directory, name) }

func (c *testCluster) readLog(name string) string {
	content, err := os.ReadFile(c.getDiskPath(name) + ".log")
	require.NoError(c.t, err)
	return string(content)
}

// copyDisks copies the disks of nodes, as a snapshot of their volumes would. restore kills the nodes and puts the
// copies back.
func (c *testCluster) copyDisks(names ...string) (restore func()) {
	c.applyToNodes("pause", names...)
	for _, name := range names {
		require.NoError(c.t, os.CopyFS(c.getDiskPath(name)+".copy", os.DirFS(c.getDiskPath(name))))
	}
	c.applyToNodes("resume", names...)
	return func() {
		c.applyToNodes("kill", names...)
		for _, name := range names {
			require.NoError(c.t, os.RemoveAll(c.getDiskPath(name)))
			require.NoError(c.t, os.Rename(c.getDiskPath(name)+".copy", c.getDiskPath(name)))
		}
	}
}

func (c *testCluster) waitForQuarantine(name string) {
	c.t.Helper()
	c.waitUntil(name+" quarantines its disk", func() bool { return strings.Contains(c.readLog(name), "quarantine_directory") })
}

// requireRebuiltReplica waits until name votes again, and then makes the region depend on it.
func (c *testCluster) requireRebuiltReplica(region, name, other string) {
	c.t.Helper()
	c.waitForVoters(region)
	c.applyToNodes("kill", other)
	c.requireAvailable(region)
	time.Sleep(time.Second)
	c.applyToNodes("start", other)
	require.Contains(c.t, c.readLog(name), "membership changed")
}

func TestEmptiedDisk(t *testing.T) {
	runScenario(t, "circular", bench.InterfaceSDK, func(c *testCluster) {
		// Only us-1 and us-2 have the payments of the next second. us-3 must not form a majority with the empty us-1.
		c.applyFaults("kill us-3")
		time.Sleep(time.Second)
		c.applyFaults("kill us-2", "kill us-1")
		require.NoError(t, os.RemoveAll(c.getDiskPath("us-1")))
		c.applyFaults("start us-1", "start us-3")
		time.Sleep(3 * time.Second)
		require.Empty(t, c.getLeaders("us"))
		c.applyFaults("start us-2")
		c.requireRebuiltReplica("us", "us-1", "us-2")
	})
}

// corruptDisk inverts the bits of mask in every 5,000th byte of the first 64 KiB of each file of a node.
func (c *testCluster) corruptDisk(name string, mask byte) {
	paths, err := filepath.Glob(filepath.Join(c.getDiskPath(name), "*"))
	require.NoError(c.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		for offset := 5000; offset < min(len(content), 64<<10); offset += 5000 {
			content[offset] ^= mask
		}
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

func TestCorruptDisk(t *testing.T) {
	runScenario(t, "peak", bench.InterfaceSDK, func(c *testCluster) {
		c.applyFaults("kill eu-2")
		c.corruptDisk("eu-2", 0xff)
		c.applyFaults("start eu-2")
		c.waitForQuarantine("eu-2")
		c.requireRebuiltReplica("eu", "eu-2", "eu-1")
	})
}

// The write-ahead log corrects one bit per block, so the node keeps its disk, and the region can depend on it.
func TestCorrectableDisk(t *testing.T) {
	runScenario(t, "peak", bench.InterfaceSDK, func(c *testCluster) {
		c.applyFaults("kill eu-2")
		c.corruptDisk("eu-2", 0x10)
		c.applyFaults("start eu-2")
		c.waitForVoters("eu")
		c.applyFaults("kill eu-1")
		c.requireAvailable("eu")
		time.Sleep(time.Second)
		c.applyFaults("start eu-1")
		require.NotContains(t, c.readLog("eu-2"), "quarantine_directory")
	})
}

func TestRolledBackDisk(t *testing.T) {
	runScenario(t, "circular", bench.InterfaceSDK, func(c *testCluster) {
		restore := c.copyDisks("us-1")
		c.applyFaults("kill us-3")
		time.Sleep(2 * time.Second)
		c.applyFaults("kill us-2")
		restore()
		c.applyFaults("start us-1", "start us-3")
		c.waitForQuarantine("us-1")
		c.applyFaults("start us-2")
		c.requireRebuiltReplica("us", "us-1", "us-2")
	})
}

// The nodes of a region that is rolled back as a whole agree with each other. Only the remote witnesses know better.
func TestRolledBackRegionDoesNotServe(t *testing.T) {
	t.Parallel()
	c := startCluster(t, len(regions))
	names := listProcesses("us")
	restore := c.copyDisks(names...)
	// An idle region commits a cut every second, and announces its disk positions every 250 ms.
	time.Sleep(3 * time.Second)
	restore()
	c.applyToNodes("start", names...)
	for _, name := range names[:3] {
		c.waitForQuarantine(name)
	}
	require.Empty(t, c.getLeaders("us"))
}
