package bench

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// recordHeartbeats records the heartbeats of a process that runs in each period, given in milliseconds.
func recordHeartbeats(periods ...[2]time.Duration) *stallMonitor {
	monitor := new(stallMonitor)
	for _, period := range periods {
		for now := period[0] * time.Millisecond; now <= period[1]*time.Millisecond; now += heartbeatInterval {
			monitor.recordHeartbeat(now, func() time.Duration { return 0 })
		}
	}
	return monitor
}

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
			require.Equal(t, test.expectedDelay*time.Millisecond, recordHeartbeats(test.runningPeriods...).computeDelay(attempt))
		})
	}
}

func TestGeneratorThatIsMostlyStalledFailsTheRun(t *testing.T) {
	monitor := recordHeartbeats([2]time.Duration{0, 1000}, [2]time.Duration{2000, 2500}, [2]time.Duration{4500, 5000})
	require.NoError(t, monitor.checkTotalDuration(6*time.Second))
	require.ErrorContains(t, monitor.checkTotalDuration(5*time.Second), "stalled for 3s during a load of 5s")
}

func TestStallOfABusyProcessIsNotDeducted(t *testing.T) {
	monitor := new(stallMonitor)
	monitor.recordHeartbeat(time.Second, func() time.Duration { return 500 * time.Millisecond })
	monitor.recordHeartbeat(2*time.Second, func() time.Duration { return 999 * time.Millisecond })
	require.Len(t, monitor.listStalls(), 2)
	require.Equal(t, time.Second, monitor.computeDelay(checker.Attempt{Timeout: time.Second, AnsweredAt: 2 * time.Second}))
	require.Zero(t, monitor.computeDelay(checker.Attempt{Timeout: time.Millisecond, AnsweredAt: time.Second}))
}

// A raw system call or a fork can block the garbage collector, which stalls the process without using CPU time.
// The deadline check would deduct that.
func TestSDKCannotStallAnIdleProcess(t *testing.T) {
	const template = `{{if and .Module .Module.Main}}{{join .Imports " "}}{{end}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", template, "woodhaven.example/escrowdb/client").Output()
	require.NoError(t, err)
	imports := strings.Fields(string(output))
	require.Contains(t, imports, "google.golang.org/grpc")
	for _, path := range []string{"syscall", "golang.org/x/sys/unix", "os/exec", "C"} {
		require.NotContains(t, imports, path)
	}
}
