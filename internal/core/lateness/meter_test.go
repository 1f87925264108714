package lateness

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/timing"
)

const testPeriod = 250 * time.Millisecond

// testMachine feeds a Meter.
type testMachine struct {
	*Meter
	now, cpuTime time.Duration
}

func (m *testMachine) runTick(tick Tick, cpuShare float64) {
	elapsed := timing.TickInterval + tick.Delay
	m.now, m.cpuTime = m.now+elapsed, m.cpuTime+time.Duration(cpuShare*float64(elapsed))
	tick.CPUTime = m.cpuTime
	m.ObserveTick(m.now, tick)
}

// parseDuration returns 0 if the argument is absent.
func parseDuration(t *testing.T, data *datadriven.TestData, name string) time.Duration {
	text := "0"
	if data.HasArg(name) {
		data.ScanArgs(t, name, &text)
	}
	duration, err := time.ParseDuration(text)
	require.NoError(t, err)
	return duration
}

// The commands are:
//
//	run for=DURATION [delay=DURATION | sync=DURATION] [every=DURATION] [cpu=PERCENT]
//	start-backoff
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		m := &testMachine{Meter: NewMeter(testPeriod, 0)}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			duration, interval := parseDuration(t, data, "for"), parseDuration(t, data, "every")
			late, cpuPercent := Tick{Delay: parseDuration(t, data, "delay"), SyncAge: parseDuration(t, data, "sync")}, 0
			if data.HasArg("cpu") {
				data.ScanArgs(t, "cpu", &cpuPercent)
			}
			if data.Cmd == "start-backoff" {
				m.StartBackoff()
				return "backoff=" + m.backoff.String()
			}
			for endTime, timer := m.now+duration, (timing.Timer{}); m.now < endTime; {
				var tick Tick
				if timer.TryFire(m.now, interval) {
					tick = late
				}
				m.runTick(tick, float64(cpuPercent)/100)
			}
			report := m.BuildReport()
			return fmt.Sprintf("late=%.0f%% as-leader=%.0f%% slow=%v stalling=%v busy=%v",
				100*report.LateShare, 100*report.LeaderShare, report.IsSlow, m.IsStalling(), m.IsBusy())
		})
	})
}

// runStalls loses lostShare of the time to random stalls of up to 70 ms, until isDone.
func (m *testMachine) runStalls(random *rand.Rand, lostShare float64, isDone func() bool) {
	const meanStall = 35 * time.Millisecond
	probability := float64(timing.TickInterval) / float64(meanStall) * lostShare / (1 - lostShare)
	for !isDone() {
		var tick Tick
		if random.Float64() < probability {
			tick.Delay = time.Duration(random.Int64N(int64(2 * meanStall)))
		}
		m.runTick(tick, 0)
	}
}

func TestEqualNoisyMachinesRarelyDifferClearly(t *testing.T) {
	for _, lostShare := range []float64{0.01, 0.02, 0.03, 0.05, 0.1, 0.3, 0.5} {
		random, moveCount := rand.New(rand.NewPCG(1, 2)), 0
		leader, follower := &testMachine{Meter: NewMeter(testPeriod, 0)}, &testMachine{Meter: NewMeter(testPeriod, 0)}
		for now := time.Duration(0); now < time.Hour; now += testPeriod {
			leader.runStalls(random, lostShare, func() bool { return leader.now >= now })
			follower.runStalls(random, lostShare, func() bool { return follower.now >= now })
			if leader.IsStalling() && IsClearlyWorse(leader.GetStallShare(), PredictShare(follower.BuildReport())) {
				leader.StartBackoff()
				leader, follower, moveCount = follower, leader, moveCount+1
			}
		}
		t.Logf("%d moves per hour with a lost share of %v", moveCount, lostShare)
		require.LessOrEqual(t, moveCount, 30)
	}
}
