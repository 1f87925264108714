package background

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/storage"
)

const (
	testShare    = 0.05
	tickInterval = 5 * time.Millisecond
	stepDuration = 300 * time.Microsecond
)

type testNode struct {
	Budget
	now time.Duration
}

func newTestNode() *testNode {
	n := new(testNode)
	n.ReadClock = func() time.Duration { return n.now }
	return n
}

func (n *testNode) runTick(steps ...Step) (sliceDuration time.Duration) {
	n.now += tickInterval
	for _, step := range steps {
		n.OfferStep(step)
	}
	startTime := n.now
	n.RunSlice(n.now, testShare)
	return n.now - startTime
}

func TestOnlyAnUrgentBudgetKeepsItsShareWhenTicksAreLate(t *testing.T) {
	for isUrgent, expectedCounts := range map[bool][]int{false: {50, 50, 50}, true: {50, 175, 250}} {
		budget, now := Budget{IsUrgent: isUrgent}, time.Duration(0)
		for index, elapsed := range []time.Duration{accrualLimit, 35 * time.Millisecond, time.Minute} {
			stepCount := 0
			budget.OfferStep(func() bool {
				stepCount++
				return true
			})
			now += elapsed
			require.True(t, budget.RunSlice(now, 0.5))
			require.Equal(t, expectedCounts[index], stepCount)
		}
	}
}

func TestTasksAndTheirDiskWorkShareOneBudget(t *testing.T) {
	n, lanes := newTestNode(), new(storage.InlineScheduler)
	scheduler := n.WrapScheduler(lanes)
	var loopTime, diskTime, foregroundTime time.Duration
	scheduleWrite := func(total *time.Duration) {
		scheduler.Schedule(storage.LaneBulk, func() error {
			n.now += time.Millisecond
			return nil
		}, func() { *total += time.Millisecond })
	}
	for n.now < 10*time.Second {
		sliceDuration := n.runTick(func() bool {
			n.now, loopTime = n.now+stepDuration, loopTime+stepDuration
			return true
		}, func() bool {
			scheduleWrite(&diskTime)
			return false
		})
		require.Less(t, sliceDuration, time.Millisecond)
		scheduleWrite(&foregroundTime)
		require.NoError(t, lanes.RunAll())
	}
	require.InEpsilon(t, testShare, float64(loopTime+diskTime)/float64(n.now), 0.1)
	require.InEpsilon(t, float64(loopTime/stepDuration), float64(diskTime/time.Millisecond), 0.1, "step counts")
}

func TestUnusedTimeDoesNotLengthenSlices(t *testing.T) {
	n := newTestNode()
	n.now = time.Hour
	require.Equal(t, 2*stepDuration, n.runTick(func() bool {
		n.now += stepDuration
		return true
	}))
}

func TestOffersLastForOneTick(t *testing.T) {
	n, stepCount := newTestNode(), 0
	n.runTick(func() bool {
		stepCount++
		return true
	})
	require.Equal(t, 3, stepCount)
	n.runTick()
	require.Equal(t, 3, stepCount)
}
