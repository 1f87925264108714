package node

import (
	"os"
	"runtime/debug"
	"strings"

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
	overcommitMode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	// With strict accounting, address space is as scarce as memory.
	if !strings.Contains(string(mode), "[madvise]") || string(overcommitMode) == "2\n" || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	_ = unix.Madvise(make([]byte, min(memorySize/2, maxHugePageHeapSize)), unix.MADV_HUGEPAGE) // Small pages are only slower.
	debug.FreeOSMemory()
}
