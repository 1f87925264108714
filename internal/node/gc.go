package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
)

const (
	// Account state is pointer-free, so a collection is cheap however large the heap is. A low percentage therefore
	// saves memory at little CPU cost.
	minGCPercent = 10
	// ballastSize keeps a small heap from being collected constantly. The ballast is never written, so it is not resident.
	ballastSize = 768 << 20
	// The runtime clears an allocation that reuses any freed page, which makes all of it resident. So the ballast is allocated in chunks, of
	// which only the first can (journal/payee-slices.md).
	ballastChunkSize = 4 << 20
	// Thousands of client connections do make a collection expensive, and the size of the goroutine stacks measures
	// them. The heap may grow by that size times stackHeadroomFactor in addition (journal/retry-storms.md).
	stackHeadroomFactor = 8
	maxStackHeadroom    = 256 << 20
	gcAdjustInterval    = 200 * time.Millisecond
	// The collector keeps the runtime's resident memory below cgroupLimitPercent of a cgroup's limit, at which the kernel would kill the node.
	// It also keeps it below machineLimitPercent of the machine's memory, whose rest the kernel and the page cache need.
	cgroupLimitPercent, machineLimitPercent = 90, 80
	// The runtime keeps its heap goal 3% below the memory limit, and collects continuously, with half of the CPU, if that leaves no room for
	// garbage. So the limit is at least minLimitPercent of the memory that no collection can free (journal/payee-slices.md).
	minLimitPercent = 105
)

// configureGC sets the collector's pacing until ctx ends, unless GOGC is set. The caller keeps the returned ballast
// alive. It changes the runtime's memory limit, so any readMemorySize must precede it.
func configureGC(ctx context.Context) (ballast [][]byte) {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	if os.Getenv("GOMEMLIMIT") == "" { // A ballast would count against the limit.
		ballast = reserveHeap()
		startMemoryLimit(ctx, ballastSize+readResidentLimit(procMountPoint, cgroupMountPoint))
	}
	debug.SetGCPercent(minGCPercent)
	go adjustGCPercent(ctx)
	return ballast
}

// startMemoryLimit sets the runtime's memory limit. Until ctx ends, it raises it above limit for as long as the live heap requires that.
func startMemoryLimit(ctx context.Context, limit int64) {
	debug.SetMemoryLimit(limit)
	current := limit
	go timing.RunPeriodically(ctx, gcAdjustInterval, func() {
		// SetMemoryLimit stops the world.
		if next := max(limit, readLiveMemorySize()/100*minLimitPercent); next != current {
			current = next
			debug.SetMemoryLimit(next)
		}
	})
}

// readLiveMemorySize returns the bytes of the runtime's memory without garbage and free pages.
func readLiveMemorySize() int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	size := samples[0].Value.Uint64() + samples[1].Value.Uint64()
	for _, sample := range samples[2:] {
		size -= sample.Value.Uint64()
	}
	return int64(size)
}

// readResidentLimit returns the number of bytes that the runtime may keep resident.
func readResidentLimit(procPath, cgroupPath string) int64 {
	return min(readCgroupMemoryLimit(procPath, cgroupPath)/100*cgroupLimitPercent, readMachineMemorySize(procPath)/100*machineLimitPercent)
}

// reserveHeap returns the ballast. It runs once, and without a collection between its allocations, which must not reuse freed pages.
var reserveHeap = sync.OnceValue(func() [][]byte {
	memorySize := readMemorySize(procMountPoint, cgroupMountPoint)
	debug.SetGCPercent(-1)
	ballast := make([][]byte, ballastSize/ballastChunkSize)
	for index := range ballast {
		ballast[index] = make([]byte, ballastChunkSize)
	}
	requestHugePages(memorySize)
	return ballast
})

func adjustGCPercent(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	current := minGCPercent
	timing.RunPeriodically(ctx, gcAdjustInterval, func() {
		metrics.Read(samples)
		// SetGCPercent stops the world.
		if percent := computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	})
}

func computeGCPercent(liveHeapSize, stackSize uint64) int {
	headroom := min(stackSize*stackHeadroomFactor, maxStackHeadroom)
	return minGCPercent + int(100*headroom/max(1, liveHeapSize+stackSize))
}
