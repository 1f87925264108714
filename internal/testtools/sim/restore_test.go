package sim

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

var restoreSeedCount = flag.Uint64("restore-seeds", 2, "number of seeds of each restore test")

// restoreRun is a simulation under load in which regions are lost.
type restoreRun struct {
	*simulation
	t *testing.T
}

func forEachRestoreSeed(t *testing.T, test func(r restoreRun)) {
	runRestoreSeeds(t, 0, test)
}

// runRestoreSeeds gives the regions object stores unless localHistory is 0. It then runs only the odd seeds, as escrowsim does,
// with at least three regions and two shards. Each scenario satisfies conditions.
func runRestoreSeeds(t *testing.T, localHistory uint64, test func(r restoreRun), conditions ...func(*scenario) bool) {
	runRestoreSeedsWith(t, Options{}, localHistory, test, conditions...)
}

func runRestoreSeedsWith(t *testing.T, options Options, localHistory uint64, test func(r restoreRun), conditions ...func(*scenario) bool) {
	for seed := range *restoreSeedCount {
		if localHistory > 0 && seed%2 == 0 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed != 1 {
				longtests.SkipUnlessTimeoutSuffices(t)
			}
			t.Parallel()
			options := options
			options.Seed = seed
			r := restoreRun{newSimulation(options), t}
			require.NoError(t, r.catchFailure(func() {
				r.scenario = drawScenario(r.random, r.options)
				failsCondition := func(condition func(*scenario) bool) bool { return !condition(&r.scenario) }
				for slices.ContainsFunc(conditions, failsCondition) || localHistory > 0 && (len(r.scenario.topology.Regions) < 3 || r.scenario.cluster.ShardCount < 2) {
					r.scenario = drawScenario(r.random, r.options)
				}
				r.startCluster()
				if localHistory > 0 {
					r.enableArchive(localHistory, r.random)
				}
				traffic := r.newTraffic()
				r.checker = checker.New(checker.Options{
					Regions: r.scenario.topology.Regions, GetAccountID: traffic.getAccountID, DeadlineSlack: deadlineSlack, Exclusive: true,
				})
				r.waitUntilRecovered()
				r.client.openAccounts(traffic.listOpenings())
				r.client.isLoading = true
				traffic.startLoad()
				r.runFor(500*time.Millisecond + r.random.drawUniform(time.Second))
				test(r)
			}))
		})
	}
}

func (r restoreRun) newArchive() *backup.Archive {
	archive, err := backup.Open(filepath.Join(r.t.TempDir(), "archive"), r.cluster, true)
	require.NoError(r.t, err)
	// A parent test retains the cleanups of its finished subtests, so this one must not refer to the simulation.
	t := r.t
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	return archive
}

// loseRegion cuts the nodes of region 0 off from the other regions one by one, so that its shards' streams end at
// different times there, and then cuts their power.
func (r restoreRun) loseRegion() { r.destroyRegion(0) }

func (r restoreRun) destroyRegion(region int) {
	var blocked []*link
	for _, lost := range r.regions[region].nodes {
		for _, other := range r.nodes {
			if other.id.Region() != region {
				blocked = append(blocked, &r.network.links[lost.index][other.index])
				blocked[len(blocked)-1].blocked++
			}
		}
		r.runFor(r.random.drawUniform(80 * time.Millisecond))
	}
	for _, lost := range r.regions[region].nodes {
		lost.cutPower()
	}
	for _, path := range blocked {
		path.blocked--
	}
}

func (r restoreRun) salvageDisks(survivors []*node) (sources []*backup.Archive) {
	for _, survivor := range survivors {
		sources = append(sources, r.newArchive())
		require.NoError(r.t, sources[len(sources)-1].Salvage(survivor.disk, r.cluster, survivor.name, r.getObjectReader(), false))
	}
	return sources
}

// restoreRegion restores region 0 from its peers and the disks of survivors, and opens it.
func (r restoreRun) restoreRegion(survivors []*node) *backup.RegionReport {
	report, warnings := r.simulation.restoreRegion(0, r.salvageDisks(survivors))
	require.Empty(r.t, warnings)
	r.recordAdvances(report.Repairs)
	r.openRegion(0)
	return report
}

// recordAdvances lets the sum of a closed set of accounts exceed its expected value by the advances to its members, since no replay follows.
func (r restoreRun) recordAdvances(repairs []rebuild.Repair) {
	for _, repair := range repairs {
		if repair.Kind == rebuild.RepairAdvance {
			r.checker.RecordAdvance(repair.AccountID, repair.Amount, r.now)
		}
	}
}

// requireConservation checks the rules that hold without a replay.
func (r restoreRun) requireConservation() {
	for _, violation := range r.checker.Check().Violations {
		require.NotContains(r.t, []checker.Rule{checker.RuleNegative, checker.RuleConservation, checker.RuleConvergence}, violation.Rule, violation.String())
	}
}

// requireConsistency ends the load, and requires equal audits that conserve money. It allows lost payments.
func (r restoreRun) requireConsistency() {
	r.waitUntilRecovered()
	r.runFor(time.Second)
	r.client.isLoading = false
	r.client.waitForCalls()
	for _, total := range r.waitForConvergence().GetTotals() {
		require.Equal(r.t, total.GetNetInflow(), total.GetBalanceSum())
	}
	r.requireConservation()
	for _, feed := range r.client.feedReaders {
		feed.checkRewind(feed.region)
		if part := feed.books.part; part != nil {
			part.checkRewind(r.drawMemberRegion())
		}
	}
}

func TestRestoreFromPeersConservesMoney(t *testing.T) {
	t.Parallel()
	forEachRestoreSeed(t, func(r restoreRun) {
		r.loseRegion()
		counts := map[string]int{}
		for _, repair := range r.restoreRegion(nil).Repairs {
			counts[string(repair.Kind)]++
		}
		r.t.Log("repairs:", counts)
		r.requireConsistency()
	})
}

// Every commit is on a majority, so with all disks but one the checker must find every promise kept.
func TestRestoreFromSalvagedMajorityLosesNothing(t *testing.T) {
	t.Parallel()
	forEachRestoreSeed(t, restoreRun.requireLosslessRestore)
}

func (r restoreRun) requireLosslessRestore() {
	r.loseRegion()
	lost := r.drawServer(0)
	r.restoreRegion(slices.DeleteFunc(slices.Clone(r.regions[0].servers), func(other *node) bool { return other == lost }))
	r.waitUntilRecovered()
	r.runFor(time.Second)
	r.client.isLoading = false
	r.verifyCluster()
	require.Empty(r.t, r.checker.Check().Violations)
}

func TestRestoreOfEveryRegionReturnsToTheBackupCut(t *testing.T) {
	t.Parallel()
	forEachRestoreSeed(t, restoreRun.restoreAllFromBackup)
}

func (r restoreRun) restoreAllFromBackup() { r.restoreAllFrom(r.takeBackup()) }

func (r restoreRun) takeBackup() *backup.Archive {
	archive, region := r.newArchive(), r.listMemberRegions()[0]
	// Like the command, it takes no backup while a stream lacks history after a net change.
	for hasGap, deadline := true, r.now+time.Minute; hasGap; {
		require.Less(r.t, r.now, deadline, "the backfill has not ended")
		hasGap = false
		require.NoError(r.t, archive.ForEachStream(func(shard, origin int) error {
			end, err := restorePeers{r.simulation}.FetchStream(archive, backup.StreamCopy{Region: region, Shard: shard, Origin: origin, ShardCount: len(archive.Shards)})
			hasGap = hasGap || archive.Shards[shard].Streams[origin].End.Offset < end.Offset
			return err
		}))
	}
	archive.Cut = new(archive.GetOldestMarker(region))
	return archive
}

func (r restoreRun) restoreAllFrom(archive *backup.Archive) {
	for _, target := range r.nodes {
		target.cutPower()
	}
	next := r.cluster.NewSuccessor()
	var regions []int
	for region := range r.regions {
		regions = append(regions, region)
		next.MarkRestored(region)
	}
	planner := r.newRestorePlanner(r.newArchive(), []*backup.Archive{archive}, regions)
	_, err := planner.GatherStreams()
	require.NoError(r.t, err)
	require.NoError(r.t, planner.Builder.SetFence(next))
	r.cluster = next
	for region := range r.regions {
		require.Empty(r.t, r.rebuildRegion(planner, region).Repairs)
		r.openRegion(region)
	}
	r.requireConsistency()
}

func TestRestoreFencesAnOldDisk(t *testing.T) {
	t.Parallel()
	forEachRestoreSeed(t, func(r restoreRun) {
		r.loseRegion()
		target := r.drawServer(0)
		oldDisk, oldCluster := target.disk, target.cluster
		r.restoreRegion(nil)
		r.waitUntilRecovered()
		target.killProcess()
		target.disk, target.cluster = oldDisk, oldCluster
		target.startProcess()
		require.ErrorContains(r.t, r.catchFailure(func() { r.runFor(5 * time.Second) }), "it is fenced")
	})
}

func TestRestoredRegionWithoutPeersDatesWritesAfterItsLostPeriod(t *testing.T) {
	t.Parallel()
	forEachRestoreSeed(t, func(r restoreRun) {
		r.loseRegion()
		r.client.isLoading = false
		r.runFor(10 * time.Second)
		r.restoreRegion(nil)
		loss := &regionLoss{restoreWorkload: restoreWorkload{s: r.simulation, budgets: map[string]int64{}}, balances: map[string]int64{}}
		loss.changeIsolation(1)
		opening := loss.newOpening(0)
		loss.runRound([]*replayedWrite{opening})
		page, err := blockingCluster{r.simulation}.ListEntries(0, &pb.ListEntriesRequest{AccountId: opening.id, PageSize: 1})
		require.NoError(r.t, err)
		require.Greater(r.t, uint64(page.GetEntries()[0].GetTime().AsTime().UnixNano()), r.cluster.Regions[0].Restore.LostPeriods[0].Until)
	})
}

func TestOperatorClockDatesNoRestoredRegionAhead(t *testing.T) {
	t.Parallel()
	forEachRestoreSeed(t, func(r restoreRun) {
		r.loseRegion()
		r.client.isLoading, r.operator.clockError = false, time.Hour
		r.simulation.restoreRegion(0, nil)
		resumeTime := time.Unix(0, int64(r.cluster.Regions[0].Restore.LostPeriods[0].Until))
		require.LessOrEqual(r.t, resumeTime.Sub(epoch), r.now+maxTimeError)
	})
}
