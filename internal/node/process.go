package node

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
)

const (
	// Account state is pointer-free, so a collection is cheap however large the heap is. A low percentage therefore
	// saves memory at little CPU cost.
	gcPercent = 50
	// ballastSize keeps a small heap from being collected constantly. The ballast's pages are never resident.
	ballastSize = 128 << 20
)

// configureGC sets the collector's pacing unless GOGC is set. The caller keeps the returned ballast alive.
func configureGC() (ballast []byte) {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(gcPercent)
	if os.Getenv("GOMEMLIMIT") != "" {
		return nil // A ballast would count against the limit.
	}
	return make([]byte, ballastSize)
}

// addProcessCounters sets cpu_microseconds and heap_bytes.
func addProcessCounters(counters map[string]uint64, ballast []byte) {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		counters["cpu_microseconds"] = uint64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
	}
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	counters["heap_bytes"] = samples[0].Value.Uint64() - uint64(len(ballast))
}
