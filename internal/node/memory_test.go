package node

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemorySizeIsTheLeastLimit(t *testing.T) {
	root := t.TempDir()
	writeFile := func(name, content string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o600))
	}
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
}
