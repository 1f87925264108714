package node

import (
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

const procMountPoint, cgroupMountPoint = procfs.DefaultMountPoint, "/sys/fs/cgroup"

// readMemorySize returns the least of the machine's memory, the limits of the process's cgroup (version 2) and GOMEMLIMIT, in
// bytes. It returns 0 if none is known.
func readMemorySize(procPath, cgroupPath string) int {
	size := debug.SetMemoryLimit(-1)
	if proc, err := procfs.NewFS(procPath); err == nil {
		if memory, err := proc.Meminfo(); err == nil && memory.MemTotalBytes != nil {
			size = min(size, int64(*memory.MemTotalBytes))
		}
		if process, err := proc.Self(); err == nil {
			groups, _ := process.Cgroups() // A system without cgroups has no such limit.
			for _, group := range groups {
				size = min(size, readCgroupLimit(cgroupPath, group.Path))
			}
		}
	}
	if size == math.MaxInt64 {
		return 0
	}
	return int(size)
}

// readCgroupLimit returns the least memory.max of group and its ancestors, or math.MaxInt64.
func readCgroupLimit(cgroupPath, group string) int64 {
	content, _ := os.ReadFile(path.Join(cgroupPath, group, "memory.max"))
	limit, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)
	if err != nil {
		limit = math.MaxInt64 // The file is absent, or has "max".
	}
	if parent := path.Dir(group); parent != group {
		return min(limit, readCgroupLimit(cgroupPath, parent))
	}
	return limit
}
