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
	usage.addCounters(counters, 0)
	return counters
}

func TestDiskForecastFollowsTheLastHour(t *testing.T) {
	usage := new(diskUsage)
	require.NotContains(t, getDiskCounters(usage), "disk_used_bytes")
	usage.addSample(5000, 501_000)
	usage.addSample(6000, 500_000)
	require.EqualValues(t, 5000, getDiskCounters(usage)["disk_seconds_left"])
	archiving := map[string]uint64{}
	usage.addCounters(archiving, 1<<30)
	require.Equal(t, uint64(math.MaxUint32), archiving["disk_seconds_left"])
	for range maxDiskSampleCount - 1 {
		usage.addSample(6000, 500_000)
	}
	require.Subset(t, getDiskCounters(usage),
		map[string]uint64{"disk_used_bytes": 6000, "disk_available_bytes": 500_000, "disk_seconds_left": math.MaxUint32})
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
