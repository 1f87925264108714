package timing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerRestartsWhenItFires(t *testing.T) {
	var timer Timer
	var fireTimes []time.Duration
	for _, now := range []time.Duration{0, 9, 10, 35, 40, 45} {
		if timer.TryFire(now, 10) {
			fireTimes = append(fireTimes, now)
		}
	}
	require.Equal(t, []time.Duration{0, 10, 35, 45}, fireTimes)
}

func TestWaitsEndWithTheirContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond)
		defer cancel()
		require.True(t, WaitFor(ctx, time.Second))
		callCount := 0
		RunPeriodically(ctx, time.Second, func() { callCount++ })
		require.Equal(t, 3, callCount)
		require.False(t, WaitFor(ctx, time.Hour))
	})
}
