package node

import (
	"fmt"
	"os"
	"path"
	"runtime"
	"slices"
)

// applyCPUQuota sets GOMAXPROCS to 1 under a quota of at most one CPU, unless the environment sets it. The runtime follows a quota
// only down to 2, but the node selects its one-core tuning and raw system calls by GOMAXPROCS.
func applyCPUQuota() {
	if os.Getenv("GOMAXPROCS") == "" && hasSingleCPUQuota(procMountPoint, cgroupMountPoint) {
		runtime.GOMAXPROCS(1)
	}
}

func hasSingleCPUQuota(procPath, cgroupPath string) bool {
	return slices.ContainsFunc(listCgroupDirectories(procPath, cgroupPath), func(directory string) bool {
		content, _ := os.ReadFile(path.Join(directory, "cpu.max"))
		// Without a quota the file is absent, or starts with "max".
		var quota, period int64
		_, err := fmt.Sscan(string(content), &quota, &period)
		return err == nil && quota <= period
	})
}
