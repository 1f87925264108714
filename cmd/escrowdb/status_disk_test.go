package main

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormatDiskUsage(t *testing.T) {
	for expected, counters := range map[string]map[string]uint64{
		"":                                      nil,
		"2.0 GiB":                               {"disk_used_bytes": 2 << 30, "disk_seconds_left": math.MaxUint32},
		"2.0 GiB, with archive":                 {"disk_used_bytes": 2 << 30, "local_history_bytes": 1 << 30, "disk_seconds_left": math.MaxUint32},
		"2.0 GiB, with archive, 1.0 hours left": {"disk_used_bytes": 2 << 30, "local_history_bytes": 1 << 30, "disk_seconds_left": 3600},
		"2.0 GiB, 0.0 hours left":               {"disk_used_bytes": 2 << 30, "disk_seconds_left": 0},
		"2.0 GiB, 10 days left":                 {"disk_used_bytes": 2 << 30, "disk_seconds_left": 864_000},
	} {
		require.Equal(t, expected, formatDiskUsage(counters))
	}
}
