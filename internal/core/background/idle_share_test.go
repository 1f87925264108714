package background

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleShareFillsTheCPUUpToTheTarget(t *testing.T) {
	var share IdleShare
	var now time.Duration
	var measured float64
	// The steps cost twice their charge, and each sample is one period old.
	runPeriods := func(count int, otherUtilization float64, isLimited bool) (peak float64) {
		for range count {
			now += samplePeriod
			share.Update(now, isLimited, func() (previous float64) {
				previous, measured = measured, otherUtilization+2*share.Get()
				return previous
			})
			peak = max(peak, share.Get())
		}
		return peak
	}
	require.Zero(t, runPeriods(10, 0.7, true), "a sample from before the work must not count")
	runPeriods(30, 0.3, true)
	require.InDelta(t, 0.15, share.Get(), 0.01)
	runPeriods(4, 0.9, true)
	require.Zero(t, share.Get())
	require.Zero(t, runPeriods(10, 0, false))
}
