package bench

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// recordHeartbeats records the heartbeats of a process that runs in each period, given in milliseconds, and whose reference process has stalls.
func recordHeartbeats(stalls []stallPeriod, periods ...[2]time.Duration) *stallMonitor {
	monitor := &stallMonitor{listReferenceStalls: func() ([]stallPeriod, error) { return stalls, nil }}
	for _, period := range periods {
		for now := period[0] * time.Millisecond; now <= period[1]*time.Millisecond; now += heartbeatInterval {
			monitor.recordHeartbeat(now)
		}
	}
	return monitor
}

// endlessStall makes a reference process share every stall.
var endlessStall = []stallPeriod{{0, time.Hour}}

func TestOnlyStallsThatCanDelayAnAttemptExtendItsTimeout(t *testing.T) {
	// The attempt is sent at 1,000 ms with a timeout of 2,000 ms, and answered at 5,000 ms.
	attempt := checker.Attempt{SentAt: time.Second, Timeout: 2 * time.Second, AnsweredAt: 5 * time.Second}
	for name, test := range map[string]struct {
		runningPeriods [][2]time.Duration
		expectedDelay  time.Duration
	}{
		"no stall":                    {[][2]time.Duration{{0, 6000}}, 0},
		"short gap":                   {[][2]time.Duration{{0, 4000}, {4090, 6000}}, 0},
		"before the sending":          {[][2]time.Duration{{0, 100}, {1000, 6000}}, 0},
		"while the cluster works":     {[][2]time.Duration{{0, 1100}, {3000, 6000}}, 0},
		"after the answer":            {[][2]time.Duration{{0, 5000}, {6000, 7000}}, 0},
		"at the sending":              {[][2]time.Duration{{0, 990}, {1500, 6000}}, 500},
		"twice at the sending":        {[][2]time.Duration{{0, 1010}, {1510, 1540}, {2040, 6000}}, 1000},
		"across the deadline":         {[][2]time.Duration{{0, 2000}, {3300, 6000}}, 300},
		"before the delayed deadline": {[][2]time.Duration{{0, 1000}, {1500, 3000}, {3500, 6000}}, 500},
		"twice after the deadline":    {[][2]time.Duration{{0, 3100}, {3600, 3630}, {4630, 6000}}, 1500},
		"across the answer":           {[][2]time.Duration{{0, 4000}, {5500, 6000}}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expectedDelay*time.Millisecond, recordHeartbeats(endlessStall, test.runningPeriods...).computeDelay(attempt))
		})
	}
}

func TestGeneratorThatIsMostlyStalledFailsTheRun(t *testing.T) {
	monitor := recordHeartbeats(endlessStall, [2]time.Duration{0, 1000}, [2]time.Duration{2000, 2500}, [2]time.Duration{4500, 5000})
	require.NoError(t, monitor.checkTotalDuration(6*time.Second))
	require.ErrorContains(t, monitor.checkTotalDuration(5*time.Second), "stalled for 3s during a load of 5s")
}

func TestOnlyThePartOfAStallThatTheReferenceProcessSharesIsDeducted(t *testing.T) {
	attempt := checker.Attempt{Timeout: time.Second, AnsweredAt: 5 * time.Second}
	computeDelay := func(stalls ...stallPeriod) time.Duration {
		return recordHeartbeats(stalls, [2]time.Duration{0, 2000}, [2]time.Duration{4000, 5000}).computeDelay(attempt)
	}
	require.Zero(t, computeDelay())
	require.Zero(t, computeDelay(stallPeriod{time.Second, 2 * time.Second}))
	require.Equal(t, 1500*time.Millisecond, computeDelay(stallPeriod{time.Second, 2500 * time.Millisecond}, stallPeriod{3 * time.Second, time.Hour}))
}

func TestReferenceProcessReportsItsStallOnTheClockOfTheRun(t *testing.T) {
	runClock := clock{time.Now().Add(-time.Hour)}
	reference, err := startReferenceProcess(t.Context(), runClock)
	require.NoError(t, err)
	require.NoError(t, reference.command.Process.Signal(syscall.SIGSTOP))
	_, err = syscall.Wait4(reference.command.Process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	time.Sleep(minStallDuration)
	stoppedAt := runClock.Now()
	time.Sleep(minStallDuration)
	require.NoError(t, reference.command.Process.Signal(syscall.SIGCONT))
	stalls, err := reference.listStalls()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(stalls, func(period stallPeriod) bool { return period.Start < stoppedAt && stoppedAt < period.End }), "%v", stalls)

	require.NoError(t, reference.command.Process.Kill())
	monitor := &stallMonitor{listReferenceStalls: reference.listStalls}
	for monitor.err == nil {
		monitor.recordHeartbeat(monitor.lastHeartbeatAt + time.Second)
	}
	require.ErrorContains(t, monitor.checkTotalDuration(time.Hour), "reference process")
}

func TestRunningTimeOmitsOnlySharedStallsAfterItsStart(t *testing.T) {
	epoch := time.Now().Add(-time.Hour)
	stalls := MachineStalls{runClock: clock{epoch}, monitor: &stallMonitor{lastHeartbeatAt: 2 * time.Hour, stalls: []stall{
		{stallPeriod{0, 20 * time.Minute}, []stallPeriod{{0, 20 * time.Minute}}},
		{stallPeriod{30 * time.Minute, 50 * time.Minute}, []stallPeriod{{30 * time.Minute, 35 * time.Minute}}},
	}}}
	require.Equal(t, 35*time.Minute, stalls.GetRunningTime(epoch.Add(10*time.Minute)).Truncate(time.Minute))
}
