package node

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runInNewProcess repeats the test in a process whose collector is not configured yet. It returns false in that process.
func runInNewProcess(t *testing.T) (isParent bool) {
	const childVariable = "ESCROWDB_TEST_GC_CHILD"
	if os.Getenv(childVariable) != "" {
		return false
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1", "GOGC=", "GOMEMLIMIT=", "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return true
}

func TestBallastIsNotResidentAfterAFreedAllocation(t *testing.T) {
	if runInNewProcess(t) {
		return
	}
	// The heap must end with freed pages. The smaller allocations leave free pages for small objects, so that none follows the last.
	debug.SetGCPercent(-1)
	for _, size := range []int{4 << 20, 8 << 20, 16 << 20} {
		runtime.KeepAlive(make([]byte, size))
		runtime.GC()
	}

	before, after := map[string]uint64{}, map[string]uint64{}
	addProcessCounters(before, nil)
	configureGC(t.Context())
	addProcessCounters(after, nil)
	require.Less(t, after["resident_bytes"], before["resident_bytes"]+ballastSize/4)
}

func TestCollectorHasAMemoryLimitWithOrWithoutACgroup(t *testing.T) {
	if runInNewProcess(t) {
		return
	}
	memorySize := readMemorySize(procMountPoint, cgroupMountPoint)
	configureGC(t.Context())
	require.Less(t, debug.SetMemoryLimit(-1)-ballastSize, int64(memorySize))
}

func TestHeapAboveTheMemoryLimitHasRoomForGarbage(t *testing.T) {
	if runInNewProcess(t) {
		return
	}
	const limit = 256 << 20
	live := make([]byte, 2*limit)
	runtime.GC()
	startMemoryLimit(t.Context(), limit)
	require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) > limit }, time.Minute, time.Millisecond)

	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	require.InDelta(t, 1.02, float64(statistics.NextGC)/float64(len(live)), 0.01, "the heap goal relative to the live heap")

	runtime.KeepAlive(live)
	runtime.GC()
	require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) == limit }, time.Minute, time.Millisecond, "the limit must return with the live heap")
}
