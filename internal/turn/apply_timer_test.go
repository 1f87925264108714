package turn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestApplyTimerDeductsLeaderSteps(t *testing.T) {
	const stepCount, sharedCost, leaderCost, clockCost = 100 * leaderSampleInterval, 1000, 700, 30
	var now time.Duration
	timer := ApplyTimer{ReadClock: func() time.Duration {
		now += clockCost
		return now
	}}
	for range 2 {
		timer.StartEntry()
		for range stepCount {
			now += sharedCost
			timer.RunLeaderStep(func() { now += leaderCost })
		}
		require.InEpsilon(t, stepCount*sharedCost, int64(timer.FinishEntry(1)), 0.01)
	}
}
