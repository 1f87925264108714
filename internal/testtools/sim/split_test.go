package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func hasFewShardsAndRegions(s *scenario) bool {
	return s.cluster.ShardCount <= 3 && len(s.topology.Regions) <= 3
}

// runSplitSeeds runs test under load, on a cluster that has the nodes for a split.
func runSplitSeeds(t *testing.T, localHistory uint64, test func(r restoreRun, split *splitOperator)) {
	runRestoreSeedsWith(t, Options{SplitsShards: true}, localHistory, func(r restoreRun) {
		r.operator.split.addNodes()
		test(r, r.operator.split)
	}, hasFewShardsAndRegions)
}

// reopenArchive returns archive as a restore with the present configuration opens it.
func (r restoreRun) reopenArchive(archive *backup.Archive) *backup.Archive {
	require.NoError(r.t, archive.Save())
	directory := filepath.Join(r.t.TempDir(), "copy")
	require.NoError(r.t, os.CopyFS(directory, os.DirFS(archive.Directory)))
	reopened, err := backup.Open(directory, r.cluster, false)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { require.NoError(r.t, reopened.Close()) })
	return reopened
}

// loseRegionDuringSplit loses region 0 before the commit, or at a random time up to the end of its split.
func (r restoreRun) loseRegionDuringSplit(split *splitOperator) {
	if split.prepareSplit(); r.random.drawChance(0.8) {
		split.commitSplit()
		r.runFor(r.random.drawUniform(600 * time.Millisecond))
	}
	split.isSuspended = true
	r.loseRegion()
}

func (r restoreRun) finishSplit(split *splitOperator) {
	split.isSuspended, split.commitTime = false, r.now
	split.waitUntilFinished()
}

func TestRegionLostDuringSplitLosesNothingWithItsDisks(t *testing.T) {
	skipUnlessLongTestsFit(t)
	for _, localHistory := range []uint64{0, 64 << 10} {
		runSplitSeeds(t, localHistory, func(r restoreRun, split *splitOperator) {
			r.loseRegionDuringSplit(split)
			lost := r.drawServer(0)
			r.restoreRegion(slices.DeleteFunc(slices.Clone(r.regions[0].servers), func(other *node) bool { return other == lost }))
			r.finishSplit(split)
			r.client.isLoading = false
			r.verifyCluster()
			require.Empty(r.t, r.checker.Check().Violations)
		})
	}
}

func TestRegionLostDuringSplitIsRestoredFromPeersAndAnEarlierBackup(t *testing.T) {
	skipUnlessLongTestsFit(t)
	for _, localHistory := range []uint64{0, 64 << 10} {
		runSplitSeeds(t, localHistory, func(r restoreRun, split *splitOperator) {
			earlier := r.takeBackup()
			r.loseRegionDuringSplit(split)
			report, warnings := r.simulation.restoreRegion(0, []*backup.Archive{r.reopenArchive(earlier)})
			require.Empty(r.t, warnings)
			r.recordAdvances(report.Repairs)
			r.openRegion(0)
			r.finishSplit(split)
			r.requireConsistency()
		})
	}
}

func TestBackupFromBeforeASplitRestoresEveryRegion(t *testing.T) {
	skipUnlessLongTestsFit(t)
	runSplitSeeds(t, 0, func(r restoreRun, split *splitOperator) {
		earlier, shardCount := r.takeBackup(), r.cluster.ShardCount
		split.startSplit(0)
		split.waitUntilFinished()

		r.restoreAllFrom(r.reopenArchive(earlier))
		require.Equal(r.t, 2*shardCount, r.cluster.CountRegionShards(0))
	})
}

// A restore must use the restore points of all shards or of none, since each half's totals are right only together with the other's.
func TestRestoreAfterASplitNeedsTheRestorePointsOfAllShards(t *testing.T) {
	skipUnlessLongTestsFit(t)
	for _, losesPoints := range []bool{false, true} {
		runSplitSeeds(t, 64<<10, func(r restoreRun, split *splitOperator) {
			split.startSplit(0)
			split.waitUntilFinished()
			r.runFor(4 * time.Second)
			r.loseRegion()
			for position := 0; position < restorepoint.PositionCount && losesPoints; position++ {
				header, _ := restorepoint.GetLocations(r.cluster.ShardCount-1, position, 0)
				delete(r.regions[0].store.objects, archive.ObjectID{Location: header}.GetName())
			}
			r.restoreRegion(nil)
			require.Equal(r.t, losesPoints, r.counters["sim_restore_points_used"] == 0)
			r.requireConsistency()
		})
	}
}

func TestSplitWritesRestorePointsWhileUploadsFallBehind(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	f := startArchiveFixtureIn(t, newSimulation(Options{Seed: 1, SplitsShards: true}), useRegions(1))
	split, store := f.operator.split, f.regions[regionUS].store
	split.addNodes()
	store.maxDelay = 200 * time.Millisecond
	writeHistory := func(count int) {
		for range count {
			f.writeFiller()
			f.runFor(100 * time.Millisecond)
		}
	}
	writeHistory(200)
	split.startSplit(0)
	for split.targetCount != 0 {
		writeHistory(1)
	}
	writeHistory(60)
	merged, err := backup.Open(filepath.Join(t.TempDir(), "archive"), f.cluster, true)
	require.NoError(t, err)
	defer merged.Close()
	f.newRestorePlanner(merged, nil, []int{regionUS})
	require.EqualValues(t, 2, f.counters["sim_restore_points_used"])
}

func TestEveryWriteIsReplayedOnceAfterALossDuringASplit(t *testing.T) {
	skipUnlessLongTestsFit(t)
	for seed := range 2 * *restoreSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(Options{Seed: seed, SplitsShards: true})
			require.NoError(t, s.catchFailure(func() {
				for s.scenario = drawScenario(s.random, s.options); !hasFewShardsAndRegions(&s.scenario); {
					s.scenario = drawScenario(s.random, s.options)
				}
				s.startCluster()
				s.checker = checker.New(checker.Options{Regions: s.scenario.topology.Regions})
				s.waitUntilRecovered()
				s.operator.split.addNodes()
				s.runRegionLoss(lossDuringSplit)
			}))
		})
	}
}

// TestSplitPausesPaymentsBriefly commits the split with all regions connected, and with one that gets the commit while it is cut off.
func TestSplitPausesPaymentsBriefly(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for _, isCutOff := range []bool{false, true} {
		t.Run(fmt.Sprint("isCutOff=", isCutOff), func(t *testing.T) {
			t.Parallel()
			spec, err := workload.Load("peak")
			require.NoError(t, err)
			run := startScriptedRun(t, Options{
				Seed: 1, Workload: spec, AccountCount: 2000, Rate: 600, RegionCount: 3, NodeCount: 3, ShardCount: 2, SplitsShards: true,
			}, func(*scenario) {})
			split := run.operator.split
			split.addNodes()
			split.prepareSplit()
			run.runFor(2 * time.Second) // The children catch up.
			run.loadStart = run.now
			run.runLoad(500 * time.Millisecond)
			if isCutOff {
				run.isolateRegion(regionEU)
			}
			split.commitTime = run.now
			run.runLoad(1500 * time.Millisecond)
			for _, home := range run.regions {
				require.Equal(t, 4, home.servers[0].process.host.ShardCount)
			}
			run.unblockLinks()
			split.waitUntilFinished()
			run.client.waitForCalls()
			run.resolveOutcomes()
			run.finishRun()
			var maxLatency time.Duration
			for _, sample := range run.samples {
				if sample.class == checker.ClassConfirmed && !sample.isCrossRegion {
					maxLatency = max(maxLatency, sample.latency)
				}
			}
			t.Logf("longest local payment: %v", maxLatency)
			require.Less(t, maxLatency, 500*time.Millisecond)
		})
	}
}

func TestStoredPayeeTableOutlivesASplit(t *testing.T) {
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	run := startScriptedRun(t, Options{
		Seed: 1, Workload: spec, AccountCount: 300, Rate: 200, RegionCount: 2, NodeCount: 3, ShardCount: 1, SplitsShards: true,
	}, storeEveryPayee)
	split, nodes := run.operator.split, run.regions[regionUS].nodes
	added := nodes[len(nodes)-1]
	split.addNodes()
	split.startSplit(0)
	split.waitUntilFinished()
	run.runFor(5 * time.Second)
	require.Positive(t, added.process.host.GetCounters()["payee_table_writes"])
	added.cutPower()
	added.startProcess()
	run.loadStart = run.now
	run.runLoad(time.Second)
	require.EqualValues(t, 1, added.process.host.GetCounters()["payee_table_loads"])
	run.finishRun()
}

func TestSplitHalvesTheAccountsOfAReplica(t *testing.T) {
	t.Parallel()
	const accountCount = 300
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	run := startScriptedRun(t, Options{
		Seed: 1, Workload: spec, AccountCount: accountCount, RegionCount: 2, NodeCount: 3, ShardCount: 1, SplitsShards: true,
	}, func(*scenario) {})
	split := run.operator.split
	split.addNodes()
	split.startSplit(0)
	split.waitUntilFinished()
	run.runFor(5 * time.Second)
	replica := run.regions[regionUS].servers[0].getStatus().GetReplicas()[0]
	require.Positive(t, replica.GetAccountCount())
	require.Less(t, int(replica.GetAccountCount()), accountCount*2/3)
}
