package lateness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLoadMakesAStallAnOverload(t *testing.T) {
	const tickInterval, stall = 5 * time.Millisecond, 300 * time.Millisecond
	for name, test := range map[string]struct {
		earlierDelay, cpuTime time.Duration
		isOverloaded          bool
	}{
		"isolated freeze": {cpuTime: 10 * time.Millisecond},
		"long turn":       {cpuTime: stall / 2, isOverloaded: true},
		"shared core":     {earlierDelay: 10 * time.Millisecond, isOverloaded: true},
	} {
		meter, now := NewMeter(250*time.Millisecond, 0), time.Duration(0)
		for range 100 {
			now += tickInterval + test.earlierDelay
			meter.ObserveTick(now, Tick{Delay: test.earlierDelay})
		}
		meter.ObserveTick(now+tickInterval+stall, Tick{Delay: stall, CPUTime: test.cpuTime})
		require.Equal(t, test.isOverloaded, meter.IsOverloaded(), name)
	}
}
