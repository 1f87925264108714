package main

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
)

// formatDiskUsage describes a node's disk from its counters. An earlier release has none for it.
func formatDiskUsage(counters map[string]uint64) string {
	usedSize, found := counters["disk_used_bytes"]
	if !found {
		return ""
	}
	text := humanize.IBytes(usedSize)
	if counters["local_history_bytes"] > 0 {
		text += ", with archive"
	}
	secondsLeft := counters["disk_seconds_left"]
	switch hoursLeft := float64(secondsLeft) / 3600; {
	case secondsLeft == math.MaxUint32:
		return text
	case hoursLeft < 48:
		return fmt.Sprintf("%s, %.1f hours left", text, hoursLeft)
	default:
		return fmt.Sprintf("%s, %.0f days left", text, hoursLeft/24)
	}
}
