package node

import (
	"context"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func getDiskCounters(monitor *resourceMonitor, localHistory uint64) map[string]uint64 {
	counters := map[string]uint64{}
	monitor.describeDisk(&pb.NodeStatus{Counters: counters}, localHistory)
	return counters
}

func TestDiskForecastFollowsTheLastHour(t *testing.T) {
	monitor := new(resourceMonitor)
	require.NotContains(t, getDiskCounters(monitor, 0), "disk_used_bytes")
	monitor.addDiskSampleLocked(5000, 501_000)
	monitor.addDiskSampleLocked(6000, 500_000)
	require.EqualValues(t, 1000, getDiskCounters(monitor, 0)["disk_seconds_left"])
	require.Equal(t, uint64(math.MaxUint32), getDiskCounters(monitor, 100_000)["disk_seconds_left"], "the local history is still filling")
	require.EqualValues(t, 1000, getDiskCounters(monitor, 1<<30)["disk_seconds_left"], "the local history does not fit")
	require.EqualValues(t, 1000, getDiskCounters(monitor, 1000)["disk_seconds_left"], "the files exceed the local history")
	for range maxDiskSampleCount - 1 {
		monitor.addDiskSampleLocked(6000, 500_000)
	}
	require.Subset(t, getDiskCounters(monitor, 0),
		map[string]uint64{"disk_used_bytes": 6000, "disk_available_bytes": 500_000, "disk_seconds_left": math.MaxUint32})
}

func TestDiskForecastIgnoresTheCycleOfDeletions(t *testing.T) {
	monitor := new(resourceMonitor)
	for index := range uint64(100) {
		monitor.addDiskSampleLocked(5000+index%10*100, 500_000)
	}
	require.Equal(t, uint64(math.MaxUint32), getDiskCounters(monitor, 1000)["disk_seconds_left"])
}

func TestDiskUsageOmitsHoles(t *testing.T) {
	const fileSize = 64 << 20
	monitor, path := new(resourceMonitor), filepath.Join(t.TempDir(), "shard-0.arrivals")
	require.NoError(t, os.WriteFile(path, make([]byte, 64<<10), 0o600))
	require.NoError(t, os.Truncate(path, fileSize))
	monitor.takeSample(filepath.Dir(path))
	counters := getDiskCounters(monitor, 0)
	require.Positive(t, counters["disk_available_bytes"])
	require.Positive(t, counters["disk_used_bytes"])
	require.Less(t, counters["disk_used_bytes"], uint64(fileSize))
}

func TestExistingQuarantineIsLoggedAtTheStart(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, quarantinePrefix+"1"), 0o700))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var output strings.Builder
	new(resourceMonitor).watchResources(ctx, directory, slog.New(slog.NewTextHandler(&output, nil)))
	require.Contains(t, output.String(), `level=ERROR msg=alarm cause="the disk was unusable`)
}

func TestDiskReserveOmitsBlocksThatTheNodeMayNotUse(t *testing.T) {
	const blockSize = 4096
	require.Equal(t, uint64(700*blockSize), computeAvailableDisk(&syscall.Statfs_t{Bsize: blockSize, Blocks: 1000, Bfree: 800, Bavail: 800}))
	require.Equal(t, uint64(70*blockSize), computeAvailableDisk(&syscall.Statfs_t{Bsize: blockSize, Blocks: 1000, Bfree: 980, Bavail: 80}))
	require.Zero(t, computeAvailableDisk(&syscall.Statfs_t{Bsize: blockSize, Blocks: 1000, Bfree: 90, Bavail: 40}))
}
