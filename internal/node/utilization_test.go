package node

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUtilizationIsThatOfTheBusiestResource(t *testing.T) {
	start := map[string]uint64{"stage_turn_microseconds": 100}
	for name, end := range map[string]map[string]uint64{
		"event loop": {"stage_turn_microseconds": 600, "cpu_microseconds": 400},
		"process":    {"stage_turn_microseconds": 200, "cpu_microseconds": 500 * uint64(runtime.GOMAXPROCS(0))},
		"machine":    {"machine_cpu_microseconds": 1500, "machine_stolen_microseconds": 500, "machine_cpus": 4},
	} {
		require.InDelta(t, 0.5, computeUtilization(start, end, time.Millisecond), 1e-9, name)
	}
}

func TestStolenShareIsPerCPUAndNeedsAnEarlierSample(t *testing.T) {
	start := map[string]uint64{"machine_stolen_microseconds": 9000, "machine_cpus": 2}
	end := map[string]uint64{"machine_stolen_microseconds": 9500, "machine_cpus": 2}
	require.InDelta(t, 0.25, computeStolenShare(start, end, time.Millisecond), 1e-9)
	require.Zero(t, computeStolenShare(nil, end, time.Millisecond))
}

func TestFirstUtilizationExcludesTheTimeBeforeTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stages stageTimes
		stages.turn.nanoseconds.Store(uint64(time.Hour))
		sampleUtilization, _ := watchUtilization(t.Context(), &stages)
		time.Sleep(time.Hour) // The real CPU time of this test is negligible in an hour of virtual time.
		sampleUtilization()
		synctest.Wait()
		require.Less(t, sampleUtilization(), 0.01)
	})
}
