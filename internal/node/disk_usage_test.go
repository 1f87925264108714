package node

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func getDiskCounters(usage *diskUsage) map[string]uint64 {
	counters := map[string]uint64{}
	usage.addCounters(counters)
	return counters
}

func TestDiskForecastFollowsTheLastHour(t *testing.T) {
	usage := new(diskUsage)
	require.Empty(t, getDiskCounters(usage))
	usage.addSample(5000, 501_000)
	usage.addSample(6000, 500_000)
	require.EqualValues(t, 5000, getDiskCounters(usage)["disk_seconds_left"])
	for range maxDiskSampleCount - 1 {
		usage.addSample(6000, 500_000)
	}
	require.Equal(t, map[string]uint64{"disk_used_bytes": 6000, "disk_available_bytes": 500_000, "disk_seconds_left": math.MaxUint32},
		getDiskCounters(usage))
}

func TestDiskUsageOmitsHoles(t *testing.T) {
	const fileSize = 64 << 20
	usage, path := new(diskUsage), filepath.Join(t.TempDir(), "shard-0.arrivals")
	require.NoError(t, os.WriteFile(path, make([]byte, 64<<10), 0o600))
	require.NoError(t, os.Truncate(path, fileSize))
	usage.sampleDirectory(filepath.Dir(path))
	counters := getDiskCounters(usage)
	require.Positive(t, counters["disk_available_bytes"])
	require.Positive(t, counters["disk_used_bytes"])
	require.Less(t, counters["disk_used_bytes"], uint64(fileSize))
}
