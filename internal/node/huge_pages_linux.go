package node

import (
	"os"
	"runtime/debug"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// maxHugePageHeapSize bounds the runtime's metadata for that part of the heap, which is a thousandth of it.
const maxHugePageHeapSize = 8 << 30

// requestHugePages makes the heap's next memorySize/2 bytes use transparent huge pages, on a kernel that grants them only on request. In a
// virtual machine, the page walk is most of the time of a cache miss (journal/cost-per-payment.md).
//
// The runtime has no such option. But it keeps the address space of a freed object, with its advice, and reuses it before it maps more.
func requestHugePages(memorySize int) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if strings.Contains(string(mode), "[never]") || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	go collapseExecutable()
	overcommitMode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	// With strict accounting, address space is as scarce as memory.
	if !strings.Contains(string(mode), "[madvise]") || string(overcommitMode) == "2\n" {
		return
	}
	_ = unix.Madvise(make([]byte, min(memorySize/2, maxHugePageHeapSize)), unix.MADV_HUGEPAGE) // Small pages are only slower.
	debug.FreeOSMemory()
}

// collapseExecutable maps the executable's code and constants with huge pages, which all its processes share. A turn runs through most of
// the code once, so the misses of the instruction TLB add up (journal/capacity.md). The first process reads the file, for about 0.2 s.
func collapseExecutable() {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	path, _ := process.Executable()
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Pathname == path && !mapping.Perms.Write {
			// It fails on a kernel or a file system without huge pages for files, and small pages are only slower.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
