package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// startChargedLoad runs peak on one-core machines with CPU costs, until the preferred leaders are warm.
func startChargedLoad(t *testing.T, options Options) *scriptedRun {
	t.Parallel()
	var err error
	options.Workload, err = workload.Load("peak")
	require.NoError(t, err)
	options.Seed, options.AccountCount, options.ClientCount, options.IsSingleCore, options.RouteToLeaders = 1, 4000, 1, true, true
	run := startScriptedRun(t, options, func(*scenario) {})
	run.network.observe = nil
	run.runFor(3 * time.Second)
	run.loadStart = run.now
	run.setProcessors(true)
	run.runLoad(time.Second)
	return run
}

// listLeaders returns the node that leads each group of us, or nil.
func (r *scriptedRun) listLeaders() []*node {
	leaders := make([]*node, r.cluster.ShardCount+1)
	for _, target := range r.regions[regionUS].nodes {
		for _, replica := range target.getStatus().GetReplicas() {
			for group := range leaders {
				if replica.Role == "leader" && replica.Group == r.cluster.GetGroupTable(0).GetGroupName(group) {
					leaders[group] = target
				}
			}
		}
	}
	return leaders
}

// slowDown stalls target for duration.
func (r *scriptedRun) slowDown(target *node, lostShare float64, duration time.Duration) {
	endTime := r.now + duration
	target.repeatStalls(r.random, lostShare, func() bool { return r.now < endTime })
}

// getLocalShare returns on_time_share of the payments that us decided alone, and that were sent between the two times.
func (r *scriptedRun) getLocalShare(start, end time.Duration) float64 {
	share := r.getOnTimeShare(func(sample *paymentSample) bool {
		return sample.region == regionUS && !sample.isCrossRegion && r.loadStart+sample.sentAt >= start && r.loadStart+sample.sentAt < end
	})
	r.t.Logf("on time from %v to %v: %.3f", start, end, share)
	return share
}

func TestSlowLeaderHandsOverWithinTwoSeconds(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for name, test := range map[string]struct {
		options       Options
		isCoordinator bool
	}{
		"one replica per node": {options: Options{Rate: 1000, NodeCount: 6, ShardCount: 2, RegionCount: 1}},
		"every node leads":     {options: Options{Rate: 1000, NodeCount: 3, ShardCount: 3, RegionCount: 1}},
		"almost idle":          {options: Options{Rate: 20, NodeCount: 3, ShardCount: 2, RegionCount: 1}},
		"coordinator":          {options: Options{Rate: 200, NodeCount: 9, ShardCount: 2, RegionCount: 1}, isCoordinator: true},
	} {
		t.Run(name, func(t *testing.T) {
			run := startChargedLoad(t, test.options)
			leaders, startTime, handoverCount := run.listLeaders(), run.now, run.sumCounter("leadership_handovers")
			slowed := leaders[0]
			if test.isCoordinator {
				slowed = leaders[run.cluster.ShardCount]
			}
			run.slowDown(slowed, 0.3, 8*time.Second)
			run.runLoad(2 * time.Second)
			require.NotContains(t, run.listLeaders(), slowed)
			movedCount := run.sumCounter("leadership_handovers") - handoverCount
			require.LessOrEqual(t, movedCount, uint64(3))
			// The stalls are random, so their share of these 6 s can be far from 0.3.
			const sampleCount = 3000
			stalledCount := 0
			for range sampleCount {
				if run.runLoad(6 * time.Second / sampleCount); slowed.pausedUntil > run.now {
					stalledCount++
				}
			}
			t.Logf("stalled: %d of %d samples, reported: %.3f", stalledCount, sampleCount, slowed.getStatus().GetLateShare())
			require.True(t, slowed.getStatus().GetSlow())
			require.InDelta(t, float64(stalledCount)/sampleCount, slowed.getStatus().GetLateShare(), 0.1)
			require.Equal(t, handoverCount+movedCount, run.sumCounter("leadership_handovers"), "leadership must not return")
			run.finishRun()
			require.Greater(t, run.getLocalShare(run.loadStart, startTime), 0.99, "the region must not be overloaded before the slowdown")
			require.Greater(t, run.getLocalShare(startTime+2*time.Second, run.now), 0.99)
			require.Zero(t, run.sumCounter("timeouts"))
			run.runFor(30 * time.Second)
			require.False(t, slowed.getStatus().GetSlow())
			require.True(t, slices.Equal(leaders, run.listLeaders()), "the preferred leaders return after the backoff")
		})
	}
}

func TestEquallySlowMachinesKeepTheirLeaders(t *testing.T) {
	run := startChargedLoad(t, Options{Rate: 100, NodeCount: 6, ShardCount: 2, RegionCount: 1})
	handoverCount := run.sumCounter("leadership_handovers")
	for _, target := range run.nodes {
		run.slowDown(target, 0.3, 20*time.Second)
	}
	run.runLoad(20 * time.Second)
	require.Equal(t, handoverCount, run.sumCounter("leadership_handovers"))
}

// Each machine that leads a shard has so much work that its host freezes it. Its followers are on time.
func TestOverloadOfAllLeadersMovesNone(t *testing.T) {
	run := startChargedLoad(t, Options{Rate: 100, NodeCount: 9, ShardCount: 3, RegionCount: 1})
	run.runLoad(time.Second)
	handoverCount := run.sumCounter("leadership_handovers")
	for range 1000 {
		for _, leader := range run.listLeaders()[:run.cluster.ShardCount] {
			if leader != nil && leader.processor.busyUntil < run.now+5*time.Millisecond {
				leader.processor.addWork(run.now, time.Duration(float64(7*time.Millisecond)/leader.processor.slowdown))
			}
		}
		run.runLoad(6 * time.Millisecond)
	}
	require.Greater(t, run.listLeaders()[0].processor.getBusyShare(run.now), 0.6)
	require.Equal(t, handoverCount, run.sumCounter("leadership_handovers"))
}

func TestGroupOfSlowMachinesMovesToTheSpares(t *testing.T) {
	// SlowShare turns the re-creation of replicas on. No machine of this seed is slow by chance.
	run := startChargedLoad(t, Options{Rate: 200, NodeCount: 6, ShardCount: 1, RegionCount: 1, SlowShare: 1e-6})
	original, startTime := run.cluster.PlaceGroups(regionUS)[0], run.now
	for _, id := range original {
		run.slowDown(run.nodes[id.Index()], 0.5, time.Minute)
	}
	run.runLoad(45 * time.Second)
	run.finishRun()
	require.Less(t, run.getLocalShare(startTime, startTime+5*time.Second), 0.8)
	require.Greater(t, run.getLocalShare(startTime+35*time.Second, run.now), 0.99)
	require.Empty(t, run.findMissingReplica(run.regions[regionUS]))
	require.EqualValues(t, 2, run.sumCounter("slow_replica_moves"), "the third slow replica delays no commit")
}

func TestHandoverDelaysRequestsLittle(t *testing.T) {
	skipUnlessLongTestsFit(t)
	run := startChargedLoad(t, Options{Rate: 4000, NodeCount: 6, ShardCount: 2})
	run.runLoad(time.Second)
	startTime, previous := run.now-run.loadStart, run.listLeaders()[0]
	previous.process.host.BeginShutdown()
	run.runLoad(time.Second)
	require.NotSame(t, previous, run.listLeaders()[0])
	run.finishRun()
	// The indexes are 0 for the payments that were answered before the handover, and 1 for the rest.
	var longestLocal, longestRemote [2]time.Duration
	for _, sample := range run.samples {
		longest, index := &longestLocal, 0
		if sample.isCrossRegion {
			longest = &longestRemote
		}
		if sample.sentAt+sample.latency >= startTime {
			index = 1
		}
		if sample.sentAt >= time.Second/2 && (sample.isCrossRegion || sample.region == regionUS) {
			longest[index] = max(longest[index], sample.latency)
		}
	}
	t.Logf("longest latencies before and after: local %v, between regions %v", longestLocal, longestRemote)
	require.Less(t, longestLocal[1], longestLocal[0]+25*time.Millisecond)
	require.Less(t, longestRemote[1], 2*longestRemote[0])
}
