package node

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

// createSystemRoot returns an empty directory for the files of /proc and /sys/fs/cgroup.
func createSystemRoot(t *testing.T) (root string, writeFile func(name, content string)) {
	root = t.TempDir()
	return root, func(name, content string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o600))
	}
}

func TestQuotaOfOneCPUIsFoundInAnyAncestor(t *testing.T) {
	root, writeFile := createSystemRoot(t)
	writeFile("proc/7/cgroup", "0::/pod/container\n")
	require.NoError(t, os.Symlink("7", filepath.Join(root, "proc/self")))
	writeFile("cgroup/pod/container/cpu.max", "max 100000\n")
	for content, expected := range map[string]bool{"max 100000\n": false, "150000 100000\n": false, "100000 100000\n": true, "5000 10000\n": true} {
		writeFile("cgroup/pod/cpu.max", content)
		require.Equal(t, expected, hasSingleCPUQuota(filepath.Join(root, "proc"), filepath.Join(root, "cgroup")), content)
	}
}

func TestMemorySizeIsTheLeastLimit(t *testing.T) {
	root, writeFile := createSystemRoot(t)
	requireSize := func(expected int64) {
		t.Helper()
		require.EqualValues(t, min(expected, debug.SetMemoryLimit(-1)), readMemorySize(filepath.Join(root, "proc"), filepath.Join(root, "cgroup")))
	}
	writeFile("proc/meminfo", "MemTotal: 4194304 kB\n")
	requireSize(4 << 30)

	writeFile("proc/7/cgroup", "0::/system.slice/escrowdb.service\n")
	require.NoError(t, os.Symlink("7", filepath.Join(root, "proc/self")))
	writeFile("cgroup/system.slice/escrowdb.service/memory.max", "max\n")
	requireSize(4 << 30)

	writeFile("cgroup/system.slice/memory.max", "1073741824\n")
	requireSize(1 << 30)

	writeFile("proc/7/cgroup", "4:memory:/docker/abc\n")
	writeFile("cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n")
	requireSize(4 << 30)

	// A container sees its own cgroup as the root.
	writeFile("cgroup/memory/memory.limit_in_bytes", "268435456\n")
	requireSize(256 << 20)
}

func TestResidentLimitLeavesRoomOnTheMachineAndInTheCgroup(t *testing.T) {
	root, writeFile := createSystemRoot(t)
	readLimit := func() int64 { return readResidentLimit(filepath.Join(root, "proc"), filepath.Join(root, "cgroup")) }
	require.Greater(t, readLimit()+ballastSize, int64(1<<60), "an unknown memory size")

	writeFile("proc/meminfo", "MemTotal: 4000000 kB\n")
	require.EqualValues(t, 3_200_000<<10, readLimit())

	writeFile("proc/7/cgroup", "0::/escrowdb\n")
	require.NoError(t, os.Symlink("7", filepath.Join(root, "proc/self")))
	writeFile("cgroup/escrowdb/memory.max", "1000000000\n")
	require.EqualValues(t, 900_000_000, readLimit())

	writeFile("cgroup/escrowdb/memory.max", "4000000000\n")
	require.EqualValues(t, 3_200_000<<10, readLimit())
}
