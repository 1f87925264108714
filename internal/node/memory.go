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

// readMemorySize returns the least of the machine's memory, the limits of the process's cgroups and GOMEMLIMIT, in
// bytes. It returns 0 if none is known.
func readMemorySize(procPath, cgroupPath string) int {
	size := min(debug.SetMemoryLimit(-1), readCgroupMemoryLimit(procPath, cgroupPath), readMachineMemorySize(procPath))
	if size == math.MaxInt64 {
		return 0
	}
	return int(size)
}

// readMachineMemorySize returns math.MaxInt64 if the size is unknown.
func readMachineMemorySize(procPath string) int64 {
	if proc, err := procfs.NewFS(procPath); err == nil {
		if memory, err := proc.Meminfo(); err == nil && memory.MemTotalBytes != nil {
			return int64(*memory.MemTotalBytes)
		}
	}
	return math.MaxInt64
}

// readCgroupMemoryLimit returns math.MaxInt64 if no cgroup, of version 2 or 1, limits the process.
func readCgroupMemoryLimit(procPath, cgroupPath string) int64 {
	const minUnlimitedSize = 1 << 62 // Version 1 has no "max".
	size := int64(math.MaxInt64)
	for hierarchy, name := range map[string]string{cgroupPath: "memory.max", path.Join(cgroupPath, "memory"): "memory.limit_in_bytes"} {
		for _, directory := range listCgroupDirectories(procPath, hierarchy) {
			content, _ := os.ReadFile(path.Join(directory, name))
			// Without a limit the file is absent, or has "max".
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil && limit < minUnlimitedSize {
				size = min(size, limit)
			}
		}
	}
	return size
}

// listCgroupDirectories returns those of the process's cgroups and of their ancestors. A system without cgroups has none.
func listCgroupDirectories(procPath, cgroupPath string) (directories []string) {
	proc, err := procfs.NewFS(procPath)
	if err != nil {
		return nil
	}
	process, err := proc.Self()
	if err != nil {
		return nil
	}
	groups, _ := process.Cgroups()
	for _, group := range groups {
		for previous, current := "", group.Path; current != previous; previous, current = current, path.Dir(current) {
			directories = append(directories, path.Join(cgroupPath, current))
		}
	}
	return directories
}
