package node

import (
	"fmt"
	"os"
	"runtime/metrics"
	"syscall"
	"time"
)

// rusageBlockSize is the unit of Rusage.Oublock on Linux.
const rusageBlockSize = 512

// addProcessCounters sets cpu_microseconds, its part cpu_system_microseconds, disk_bytes_written, heap_bytes and, on Linux, resident_bytes.
func addProcessCounters(counters map[string]uint64, ballast [][]byte) {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		counters["cpu_microseconds"] = uint64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
		counters["cpu_system_microseconds"] = uint64(usage.Stime.Nano()) / 1000
		counters["disk_bytes_written"] = uint64(usage.Oublock) * rusageBlockSize
	}
	if statistics, err := os.ReadFile("/proc/self/statm"); err == nil {
		var virtualPageCount, residentPageCount uint64
		if _, err := fmt.Sscan(string(statistics), &virtualPageCount, &residentPageCount); err == nil {
			counters["resident_bytes"] = residentPageCount * uint64(os.Getpagesize())
		}
	}
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	counters["heap_bytes"] = samples[0].Value.Uint64() - uint64(len(ballast))*ballastChunkSize
}

// readCPUTime returns the time that all threads of the process have run.
func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
