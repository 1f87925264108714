package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureLongestCommitGap runs the load, and returns the longest time in which no replica of us has applied an entry of shard 0.
func (r *scriptedRun) measureLongestCommitGap(duration time.Duration) (longestGap time.Duration) {
	var appliedIndex uint64
	for endTime, commitTime := r.now+duration, r.now; r.now < endTime; r.runLoad(5 * time.Millisecond) {
		for _, target := range r.regions[regionUS].servers {
			if target.process != nil && target.getStatus().Replicas[0].AppliedIndex > appliedIndex {
				appliedIndex, commitTime = target.getStatus().Replicas[0].AppliedIndex, r.now
			}
		}
		longestGap = max(longestGap, r.now-commitTime)
	}
	return longestGap
}

func TestShardCommitsWithin250MillisecondsAfterEarlierStalls(t *testing.T) {
	const limit = 250 * time.Millisecond
	run := startChargedLoad(t, Options{Rate: 300, NodeCount: 3, ShardCount: 1, RegionCount: 1})
	run.options.RouteToLeaders = false
	for _, milliseconds := range []time.Duration{50, 130, 160, 200, 280, 400, 600, 780, 780, 780} {
		stall := milliseconds * time.Millisecond
		run.listLeaders()[0].stallMachine(stall)
		gap := run.measureLongestCommitGap(stall + 500*time.Millisecond)
		t.Logf("a stall of %v stopped the commits for %v", stall, gap)
		require.LessOrEqual(t, gap, limit, "stall of %v", stall)
	}
	run.listLeaders()[0].killProcess()
	require.LessOrEqual(t, run.measureLongestCommitGap(time.Second), limit, "after the kill")
}

func TestStallsOfSlowMachinesCauseNoElection(t *testing.T) {
	run := startChargedLoad(t, Options{Rate: 100, NodeCount: 3, ShardCount: 2, RegionCount: 1})
	countElections := func() uint64 { return run.sumCounter("terms_won") - run.sumCounter("leadership_handovers") }
	electionCount := countElections()
	for _, target := range run.nodes {
		run.slowDown(target, maxLostShare, 30*time.Second)
	}
	run.runLoad(30 * time.Second)
	require.LessOrEqual(t, countElections(), electionCount)
}
