package sim

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

var runsAllAdditionLosses = flag.Bool("all-addition-losses", false, "lose the source and the added region in each state of an addition")

// runAdditionSeeds runs test under load, with two regions before the addition.
func runAdditionSeeds(t *testing.T, test func(r restoreRun, o *additionOperator), conditions ...func(*scenario) bool) {
	runAdditionSeedsWith(t, Options{}, test, conditions...)
}

func runAdditionSeedsWith(t *testing.T, options Options, test func(r restoreRun, o *additionOperator), conditions ...func(*scenario) bool) {
	options.AddsRegion = true
	runRestoreSeedsWith(t, options, 0, func(r restoreRun) { test(r, r.operator.addition) },
		append(conditions, func(s *scenario) bool { return len(s.topology.Regions) == 3 })...)
}

// forEachAdditionLoss runs test up to 300 ms after the addition has reached each state, while the added region lacks the earlier history.
// Only defaultCase runs without -all-addition-losses.
func forEachAdditionLoss(t *testing.T, defaultCase string, test func(r restoreRun, o *additionOperator, lost int)) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for _, state := range []config.RegionState{config.RegionPreparing, config.RegionJoining, config.RegionMember, config.RegionOpen} {
		for lost, role := range []string{0: "source", 2: "added"} {
			name := fmt.Sprint(state, "_", role)
			if role == "" || name != defaultCase && !*runsAllAdditionLosses {
				continue
			}
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				runAdditionSeeds(t, func(r restoreRun, o *additionOperator) {
					o.stopState, o.withholdsBackfill = state, true
					o.startAddition()
					o.waitForState(state)
					r.runFor(r.random.drawUniform(300 * time.Millisecond))
					test(r, o, lost)
				})
			})
		}
	}
}

// replaceRegion restores a destroyed region from the disks of survivors, or adds it again if it was not committed. It then finishes the addition.
func (r restoreRun) replaceRegion(o *additionOperator, lost int, survivors []*node) {
	wasCommitted := o.getState().IsCommitted()
	if r.destroyRegion(lost); lost == o.region && !wasCommitted {
		o.stopState, o.abortTime = config.RegionAborted, r.now
		o.waitForState(config.RegionAborted)
	} else {
		if !wasCommitted {
			o.stopState = config.RegionAborted
		}
		report, warnings := r.simulation.restoreRegion(lost, r.salvageDisks(survivors))
		require.Empty(r.t, warnings)
		require.Equal(r.t, !wasCommitted, o.getState() == config.RegionAborted, "a restore aborts exactly an uncommitted addition")
		r.recordAdvances(report.Repairs)
		r.openRegion(lost)
	}
	o.stopState = config.RegionOpen
	o.waitUntilFinished()
	r.client.isLoading = false
}

// With all disks but one, the checker must find every promise kept.
func TestAdditionLosesNothingIfARegionIsRestoredFromItsDisks(t *testing.T) {
	forEachAdditionLoss(t, "joining_source", func(r restoreRun, o *additionOperator, lost int) {
		r.replaceRegion(o, lost, r.regions[lost].servers[1:])
		r.verifyCluster()
		require.Empty(r.t, r.checker.Check().Violations)
	})
}

func TestAdditionConservesMoneyIfARegionIsDestroyed(t *testing.T) {
	forEachAdditionLoss(t, "open_added", func(r restoreRun, o *additionOperator, lost int) {
		r.replaceRegion(o, lost, nil)
		r.requireConsistency()
	})
}

func TestBackupFromBeforeAnAdditionIsRestoredWithTheAddedRegion(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	runAdditionSeeds(t, func(r restoreRun, o *additionOperator) {
		archive := r.takeBackup()
		require.NoError(r.t, archive.Save())
		o.startAddition()
		o.waitUntilFinished()
		r.client.isLoading = false
		r.client.waitForCalls()
		directory := filepath.Join(r.t.TempDir(), "copy")
		require.NoError(r.t, os.CopyFS(directory, os.DirFS(archive.Directory)))
		reopened, err := backup.Open(directory, r.cluster, false)
		require.NoError(r.t, err)
		defer reopened.Close()
		r.restoreFromBackup(reopened, r.listMemberRegions())
		r.checker = checker.New(checker.Options{Regions: r.scenario.topology.Regions}) // The first one belongs to the discarded history.
		r.requireConsistency()
	})
}

func startScriptedAddition(t *testing.T, rate float64) (*scriptedRun, *additionOperator) {
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 200, Rate: rate, RegionCount: 3, ShardCount: 1, AddsRegion: true}, func(*scenario) {})
	r.operator.addition.withholdsBackfill = true
	return r, r.operator.addition
}

func (r *scriptedRun) executeOperation(region int, operation *pb.Operation) *pb.Result {
	return blockingCluster{r.simulation}.Execute(region, []*pb.Operation{operation})[0]
}

func newUnfreezeOperation(id, freezeID string) *pb.Operation {
	return &pb.Operation{Request: &pb.Operation_UnfreezeAccount{UnfreezeAccount: &pb.UnfreezeRequest{AccountId: "us.shop", Id: id, FreezeId: &freezeID}}}
}

func TestAddedRegionAnswersRightlyWithoutTheEarlierHistory(t *testing.T) {
	t.Parallel()
	r, o := startScriptedAddition(t, 100)
	opening := &pb.CreateAccountRequest{Id: "us.shop", Currency: "USD", OpeningBalance: 100, Reference: "order-17"}
	operations := []*pb.Operation{{Request: &pb.Operation_CreateAccount{CreateAccount: opening}}}
	for _, id := range []string{"us.lifted", "us.active"} {
		operations = append(operations, &pb.Operation{Request: &pb.Operation_FreezeAccount{FreezeAccount: &pb.FreezeRequest{AccountId: "us.shop", Id: id}}})
	}
	for _, operation := range append(operations, newUnfreezeOperation("us.first", "us.lifted")) {
		require.Equal(t, pb.Status_confirmed, r.executeOperation(regionUS, operation).GetWrite().GetStatus())
	}
	o.startAddition()
	o.waitForState(config.RegionOpen)
	r.runFor(time.Second)
	require.Zero(t, r.sumCounter("backfill_bytes_proposed"))

	account := r.executeOperation(regionSA, &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.shop"}}}).GetAccount()
	require.Equal(t, []any{"100", "order-17", true}, []any{account.GetBalance(), account.GetReference(), account.GetFrozen()})
	require.Equal(t, pb.Status_confirmed, r.executeOperation(regionSA, operations[0]).GetWrite().GetStatus(), "a retry of the opening")
	repeated := newUnfreezeOperation("sa.second", "us.lifted")
	require.EqualValues(t, codes.Unavailable, r.executeOperation(regionSA, repeated).GetError().GetCode())
	require.Equal(t, pb.Status_confirmed, r.executeOperation(regionSA, newUnfreezeOperation("sa.third", "us.active")).GetWrite().GetStatus())
	withdrawal := &pb.Operation{Request: &pb.Operation_Withdraw{Withdraw: &pb.WithdrawRequest{AccountId: "us.shop", Id: "sa.all", Amount: 100}}}
	require.Equal(t, pb.Status_confirmed, r.executeOperation(regionSA, withdrawal).GetWrite().GetStatus())

	// Without the start of the stream of us, a restore could not use what sa has of it.
	r.blockLinks(regionEU, regionUS, regionSA)
	deposit := &pb.DepositRequest{AccountId: "us.shop", Id: "us.durable", Amount: 1, Durability: pb.Durability_two_regions}
	durable := &pb.Operation{Request: &pb.Operation_Deposit{Deposit: deposit}}
	require.Equal(t, pb.ErrorCause_not_replicated, r.executeOperation(regionUS, durable).GetError().GetDetails().GetCause())

	o.withholdsBackfill = false
	r.runFor(3 * time.Second)
	require.Equal(t, []string{"us", "sa"}, r.executeOperation(regionUS, durable).GetWrite().GetReplicatedRegions())
	require.Equal(t, pb.Status_confirmed, r.executeOperation(regionSA, repeated).GetWrite().GetStatus())
}

// A member that has not committed the membership would refuse a debit without asking the added region.
func TestAddedRegionOpensOnlyOnceEveryMemberHasAcknowledgedIt(t *testing.T) {
	t.Parallel()
	r, o := startScriptedAddition(t, 100)
	o.startAddition()
	o.waitForState(config.RegionJoining)
	r.runFor(3 * time.Second)
	o.waitForState(config.RegionMember)
	r.blockLinks(regionEU, regionUS, regionSA)
	o.stopState = config.RegionOpen
	r.runFor(3 * time.Second)
	require.Equal(t, config.RegionMember, o.getState())
	r.changeLinkBlocks(-1, regionEU, []int{regionUS, regionSA})
	o.waitForState(config.RegionOpen)
}

var additionHistory = flag.Duration("addition-history", 10*time.Second, "length of the longer history before an addition")

func TestTimeOfAnAdditionDoesNotDependOnTheHistory(t *testing.T) {
	t.Parallel()
	measureAddition := func(history time.Duration) (duration time.Duration, seedBytes, historyBytes uint64) {
		r, o := startScriptedAddition(t, 2000)
		r.runLoad(history)
		o.withholdsBackfill, o.stopState = false, config.RegionPreparing
		o.startAddition()
		r.runFor(5 * time.Second) // The first elections of the added region take a random time.
		startTime := r.now
		o.stopState = config.RegionOpen
		o.waitUntilFinished()
		duration, seedBytes, historyBytes = o.openTime-startTime, r.sumCounter("seed_bytes_sent"), r.sumCounter("backfill_bytes_proposed")
		t.Logf("after %v of load: open in %v, with %d bytes of seed and %d of history", history, duration, seedBytes, historyBytes)
		return duration, seedBytes, historyBytes
	}
	shortDuration, shortSeed, shortHistory := measureAddition(time.Second)
	longDuration, longSeed, longHistory := measureAddition(*additionHistory)
	require.Greater(t, longHistory, 2*shortHistory)
	require.Less(t, longSeed, 2*shortSeed)
	require.Less(t, longDuration, 2*shortDuration, "resend timers vary the time by seconds")
}

// The history is many steps of a rebuild long, and includes a summarized period.
func TestRegionThatIsAddedAfterARestoreIsRestoredInTurn(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	runAdditionSeeds(t, func(r restoreRun, o *additionOperator) {
		r.loseRegionBeforeItsBackfill()
		require.NotEmpty(r.t, r.restoreRegion(nil).SummarizedPeriods)
		r.waitUntilRecovered()
		o.startAddition()
		o.waitUntilFinished()
		r.replaceRegion(o, o.region, nil)
		r.requireConsistency()
	}, func(s *scenario) bool { return s.tuning.NetChangeThreshold > 0 })
}

// The added region fetches archived history, and its restore points include the seed.
func TestAddedRegionAndItsSourceAreRestoredFromRestorePoints(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	runRestoreSeedsWith(t, Options{AddsRegion: true}, 16<<10, func(r restoreRun) {
		o := r.operator.addition
		r.runFor(time.Second)
		o.startAddition()
		o.waitUntilFinished()
		r.runFor(3 * time.Second)
		for _, lost := range []int{o.region, 0} {
			usedCount := r.counters["sim_restore_points_used"]
			r.replaceRegion(o, lost, r.regions[lost].servers[1:])
			require.Greater(r.t, r.counters["sim_restore_points_used"], usedCount)
			r.waitUntilRecovered()
		}
		r.verifyCluster()
		require.Empty(r.t, r.checker.Check().Violations)
	}, func(s *scenario) bool { return len(s.topology.Regions) == 3 })
}

func TestRegionIsAddedToAHistoryFromTheFirstRelease(t *testing.T) {
	t.Parallel()
	result := Run(Options{Seed: 4 * upgradeSeedInterval, AddsRegion: true, Duration: 3 * time.Second})
	require.NoError(t, result.Err)
	require.Equal(t, []uint64{1, 1}, []uint64{result.Counters["sim_upgrades"], result.Counters["sim_additions"]})
}

// The restore points that follow the start of an addition have one more region than the configuration in the backup.
func TestBackupFromBeforeAnAbortedAdditionIgnoresLaterRestorePoints(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	runRestoreSeedsWith(t, Options{AddsRegion: true}, 16<<10, func(r restoreRun) {
		archive, atBackup, o := r.takeBackup(), r.cluster, r.operator.addition
		loadPoints := func(sources ...*backup.Archive) error {
			gathered, remove := openArchive(atBackup)
			defer remove()
			_, err := (&backup.Gatherer{Archive: gathered, Sources: sources}).StartAtRestorePoints(atBackup, []int{0, 1}, r.getObjectReader())
			return err
		}
		o.stopState = config.RegionJoining
		o.startAddition()
		o.waitForState(config.RegionJoining)
		for deadline := r.now + time.Minute; loadPoints() == nil; r.runFor(time.Second) {
			require.Less(r.t, r.now, deadline, "no restore point has the added region")
		}
		require.ErrorContains(r.t, loadPoints(), "more regions than the configuration")
		require.NoError(r.t, loadPoints(archive))
	}, func(s *scenario) bool { return len(s.topology.Regions) == 3 })
}
