// Package rawio makes the system calls of a Raft round without involving the Go scheduler.
//
// Each ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs plus the timer slack.
// With GOMAXPROCS 1 it also moves the scheduler to another thread during every synced write. Those context switches end
// only if both the sockets and the synced write avoid ordinary system calls.
package rawio

import (
	"os"
	"runtime"
)

// IsEnabled reports whether ESCROWDB_RAW_IO is 1, on a supported system with GOMAXPROCS 1.
//
// It saves about a third of a node's voluntary context switches. It is off by default because the idle monitor thread
// polls only every 10 ms, so a slow background write can then block all goroutines for up to 20 ms. Turn it on for a
// one-core machine with a fast disk, if a benchmark there shows a lower p99 (journal/driver-wake-ups.md).
func IsEnabled() bool {
	return isSupported && os.Getenv("ESCROWDB_RAW_IO") == "1" && runtime.GOMAXPROCS(0) == 1
}
