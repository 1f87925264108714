package sim

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/storage/memfs"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/wire"
)

// failStores starts an outage of the stores of regions that does not end.
func (f *archiveFixture) failStores(fault storeFault, regions ...int) {
	for _, region := range regions {
		f.regions[region].store.fault, f.regions[region].store.isFaultPermanent = fault, true
	}
}

func (f *archiveFixture) changeIsolation(region, change int) {
	(&regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: region}}).changeIsolation(change)
}

// restartReplicas kills and starts those of us.
func (f *archiveFixture) restartReplicas() {
	for _, target := range f.listReplicas(regionUS) {
		target.killProcess()
		target.startProcess()
	}
	f.waitUntilRecovered()
}

func (f *archiveFixture) getLeaderLedger(region int) *ledger.Ledger {
	return f.listReplicas(region)[0].process.host.GetLedger(0)
}

// startLaggingFixture returns three regions, of which the others have deleted the start of what the last one lacks.
func startLaggingFixture(t *testing.T) (_ *archiveFixture, lagging int) {
	f := startArchiveFixtureWith(t, func(modified *scenario) {
		useRegions(3)(modified)
		modified.tuning.NetChangeThreshold, modified.tuning.NetChangeAge = 16<<10, time.Second
	})
	f.changeIsolation(2, 1)
	for range 24 {
		f.growHistory()
	}
	f.runFor(time.Second)
	return f, 2
}

func (f *archiveFixture) requireSameFillerBalance(region int) {
	getBalance := func(region int) string {
		state := f.getLeaderLedger(region)
		key, _ := state.Accounts.FindAccount([]byte("us.filler"))
		return new(state.Accounts.GetAccount(key)).GetBalance().String()
	}
	require.Equal(f.t, getBalance(regionUS), getBalance(region))
}

func TestHealConvergesWhileAllStoresAreDown(t *testing.T) {
	t.Parallel()
	f, lagging := startLaggingFixture(t)
	f.failStores(storeDown, 0, 1, 2)
	f.changeIsolation(lagging, -1)
	f.runFor(convergenceLimit)
	f.requireSameFillerBalance(lagging)
}

func TestLaggingRegionCatchesUpFromAnotherWhileTheStoreOfTheOriginIsDown(t *testing.T) {
	t.Parallel()
	f, lagging := startLaggingFixture(t)
	f.failStores(storeDown, regionUS)
	// That loses what they have kept in memory for the lagging region.
	for _, target := range f.listReplicas(regionUS) {
		target.killProcess()
		target.startProcess()
	}
	f.runFor(2 * time.Second)
	f.changeIsolation(lagging, -1)
	f.runFor(convergenceLimit)
	f.requireSameFillerBalance(lagging)
	f.runFor(convergenceLimit)
	require.Zero(t, f.getLeaderLedger(lagging).History.GetMissingHistory(regionUS).Size)
}

func TestRetriesDoNotWaitForASilentStore(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	f.restartReplicas()
	f.failStores(storeHanging, regionUS)
	startTime := f.now
	require.Equal(t, pb.Status_confirmed, f.executeWrite(regionUS, "%s", f.writes[2]).GetWrite().GetStatus())
	require.Less(t, f.now-startTime, storeTimeout)
}

// lookUpArchivedPayment sends one request.
func (f *archiveFixture) lookUpArchivedPayment(timeout time.Duration) (response *wire.Response) {
	request := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: "us.payer", PaymentId: "us.plain"}
	f.sendRequest(f.drawServer(regionUS), request, timeout, func(_ checker.Attempt, answer *wire.Response) { response = answer })
	f.runUntil(time.Hour, func() bool { return response != nil })
	return response
}

func TestLookupWaitsForAnotherRegionWithASlowStore(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	f.restartReplicas()
	f.failStores(storeDown, regionUS)
	f.regions[regionEU].store.minDelay = 1500 * time.Millisecond
	require.Equal(t, wire.Code_OK, f.lookUpArchivedPayment(30*time.Second).Code)
}

func TestLookupInASlowStoreDoesNotWaitForAnotherRegion(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(3))
	f.restartReplicas()
	f.regions[regionUS].store.minDelay, f.regions[1].store.minDelay, f.regions[2].store.minDelay = 400*time.Millisecond, time.Minute, time.Minute
	require.Equal(t, wire.Code_OK, f.lookUpArchivedPayment(time.Second).Code)
}

func TestArchivedPaymentsOfAnUnreachableRegionAreAnswered(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	f.changeIsolation(regionUS, 1)
	f.runFor(6 * time.Second)
	for index, write := range f.writes {
		require.Equal(t, f.results[index].GetWrite().GetStatus(), f.executeWrite(regionEU, "%s", write).GetWrite().GetStatus(), write)
	}
}

func TestArchivedFreezeOfAnotherRegionIsLiftedWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	f.confirmWrites(regionEU, `freeze_account: {account_id: "us.payer" id: "eu.freeze"}`)
	f.archiveHistory()
	f.failStores(storeDown, regionUS)
	// The second finds the freeze only in the history.
	f.confirmWrites(regionUS, `unfreeze_account: {account_id: "us.payer" id: "us.unfreeze" freeze_id: "eu.freeze"}`,
		`unfreeze_account: {account_id: "us.payer" id: "us.second-unfreeze" freeze_id: "eu.freeze"}`,
		`withdraw: {account_id: "us.payer" id: "us.withdrawal" amount: 1}`)
}

func TestHoldWithManyCapturesIsSettledWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	const capture = `capture_hold: {account_id: "us.payer" id: "us.capture-%d" hold_id: "us.large" amount: %d keep_open: true metadata: {key: "note" value: %q}}`
	const captureCount = 200
	f := startArchiveFixtureWith(t, useRegions(1))
	f.confirmWrites(regionUS, `create_hold: {account_id: "us.payer" id: "us.large" to: "us.payee" amount: 1000}`)
	for index := range captureCount {
		f.confirmWrites(regionUS, fmt.Sprintf(capture, index, 1, strings.Repeat("x", 900)))
	}
	f.archiveHistory()
	f.failStores(storeDown, regionUS)
	f.restartReplicas()
	require.Equal(t, pb.Reason_amount_exceeds_hold, f.executeWrite(regionUS, capture, -1, 1001-captureCount, "x").GetWrite().GetReason())
	for index := range 100 {
		f.confirmWrites(regionUS, fmt.Sprintf(capture, captureCount+index, (1000-captureCount)/100, strings.Repeat("x", 900)))
	}
}

func TestLoadedFilterSurvivesARestartWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, func(modified *scenario) {
		useRegions(1)(modified)
		modified.tuning.CheckpointBytes = 8 << 20
	})
	for _, target := range f.listReplicas(regionUS) {
		target.killProcess()
		target.replaceDisk(memfs.New())
		target.startProcess()
		f.waitUntilRecovered()
		f.runFor(2 * time.Second)
	}
	f.failStores(storeDown, regionUS)
	f.restartReplicas()
	f.writeFiller()
}

func TestNewReplicasCopyTheFilterWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	for _, fault := range []storeFault{storeDown, storeHanging} {
		f := startArchiveFixtureWith(t, useRegions(1))
		f.failStores(fault, regionUS)
		for _, target := range f.listReplicas(regionUS) {
			target.killProcess()
			target.replaceDisk(memfs.New())
			target.startProcess()
			f.waitUntilRecovered()
			f.runFor(2 * time.Second)
		}
		f.restartReplicas()
		f.writeFiller()
		f.failStores(storeHealthy, regionUS)
		f.requireRetriesAndConflicts(regionUS)
		f.requireSameEntries(regionUS)
		f.requireDeletion(f.listReplicas(regionUS)...)
	}
}

// loseSegment removes all objects of a deleted segment from the store of region.
func (f *archiveFixture) loseSegment(region, number int) {
	require.Less(f.t, number, f.getLeaderLedger(region).History.GetArchiveProgress().DeletedCount)
	maps.DeleteFunc(f.regions[region].store.objects, func(name string, _ []byte) bool {
		return strings.HasPrefix(name, fmt.Sprintf("shard-0/%08d-", number))
	})
}

func TestLaggingRegionGetsALostSegmentFromAnother(t *testing.T) {
	t.Parallel()
	f, lagging := startLaggingFixture(t)
	f.loseSegment(regionUS, f.getLeaderLedger(regionUS).History.GetArchiveProgress().DeletedCount-2)
	maps.DeleteFunc(f.regions[regionEU].store.objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, "mirror-") })
	f.restartReplicas()
	f.changeIsolation(lagging, -1)
	f.runFor(20 * time.Second)
	f.requireSameFillerBalance(lagging)
	require.Zero(t, f.getLeaderLedger(lagging).History.GetMissingHistory(regionUS).Size)
}

func TestLostSegmentsAreRepairedFromAnotherRegion(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	// The mirror continues after an outage of its store, and under another leader.
	f.failStores(storeDown, regionEU)
	for range 4 {
		f.growHistory()
	}
	f.restartReplicas()
	f.failStores(storeHealthy, regionEU)
	f.runFor(10 * time.Second)
	store, state := f.regions[regionUS].store, f.getLeaderLedger(regionUS)
	intact := maps.Clone(store.objects)
	for number := range state.History.GetArchiveProgress().DeletedCount {
		f.loseSegment(regionUS, number)
	}
	f.restartReplicas()
	f.runFor(30 * time.Second)
	for name, expected := range intact {
		require.True(t, bytes.Equal(expected, store.objects[name]) || strings.Contains(name, "/slot-"), name)
	}
	f.requireRetriesAndConflicts(regionUS)
	f.requireSameEntries(regionUS)
}

// requireCompleteMirror checks the store of eu for each segment of us below the horizon.
func (f *archiveFixture) requireCompleteMirror() {
	f.requireMirroredSegments(f.getLeaderLedger(regionUS).History.GetArchiveProgress().Horizon)
}

func (f *archiveFixture) requireMirroredSegments(segmentCount int) {
	state := f.getLeaderLedger(regionUS)
	for number := range segmentCount {
		segment, err := state.History.DescribeSegment(number)
		require.NoError(f.t, err)
		for _, part := range segment.ListMirrorParts() {
			require.NotNil(f.t, f.regions[regionEU].store.objects[part.GetMirrorName(regionUS)], part.GetMirrorName(regionUS))
		}
	}
}

func TestMirrorIsCompleteDespiteOneNodeWithoutTheStore(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, func(modified *scenario) {
		useRegions(2)(modified)
		modified.tuning.ScrubInterval = time.Hour
	})
	store := f.regions[regionEU].store
	for _, fault := range []storeFault{storeHealthy, storeDown} {
		for _, target := range f.listReplicas(regionEU) {
			private := store.addPrivateStore(target.id)
			private.fault, private.isFaultPermanent = fault, true
			for range 3 {
				f.growHistory()
			}
			f.runFor(10 * time.Second)
			f.requireCompleteMirror()
			clear(store.overrides)
		}
	}
}

func TestScrubFillsAGapInTheMirror(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	f.runFor(5 * time.Second)
	objects := f.regions[regionEU].store.objects
	objectCount := len(objects)
	maps.DeleteFunc(objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, "mirror-0/shard-0/00000002-") })
	require.Less(t, len(objects), objectCount)
	f.runFor(10 * time.Second)
	f.requireCompleteMirror()
}

// Each seed loses the store of its first region during the load, for good.
func TestPaymentsAndConvergenceUnderFaultsWhileAStoreStaysDown(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for seed := uint64(1); seed <= 7; seed += 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(Options{Seed: seed, Faults: []string{archiveFault, "partition", "empty_disk"}, Duration: 4 * time.Second, SkipsVerification: true})
			confirmedCount := 0
			var failStore func()
			failStore = func() {
				if !s.client.isLoading || len(s.regions[0].store.objects) < 50 || s.checker.Check().ConfirmedCount == 0 {
					s.scheduleAfter(100*time.Millisecond, failStore)
					return
				}
				s.regions[0].store.fault, s.regions[0].store.isFaultPermanent, confirmedCount = storeDown, true, s.checker.Check().ConfirmedCount
			}
			s.scheduleAfter(time.Second, failStore)
			require.NoError(t, s.catchFailure(func() {
				s.runPhases()
				healTime := s.now
				s.checker.WaitForEqualBalances(blockingCluster{s}, checker.VerifyOptions{})
				require.Less(t, s.now-healTime, convergenceLimit)
				s.waitUntilRecovered()
				require.Positive(t, confirmedCount)
				require.Greater(t, s.checker.Check().ConfirmedCount, confirmedCount)
				s.regions[0].store.fault = storeHealthy
				s.verifyCluster()
			}))
			require.Empty(t, s.checker.Check().Violations)
		})
	}
}

func TestFirstAddedRegionAnswersForArchivedIDsWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	s := newSimulation(Options{Seed: 1, AddsRegion: true})
	s.scenario = drawScenario(s.random, s.options)
	s.scenario.topology = topology.NewDefault()
	useRegions(2)(&s.scenario)
	useOneShard(&s.scenario)
	s.startCluster()
	s.enableArchive(32<<10, s.random)
	s.waitUntilRecovered()
	f := &archiveFixture{apiFixture: apiFixture{s, t}}
	const deposit = `deposit: {account_id: "us.payee" id: "us.salary" amount: 10}`
	f.confirmWrites(regionUS, `create_account: {id: "us.payee" currency: "USD"}`, `create_account: {id: "us.filler" currency: "USD"}`, deposit)
	s.operator.addition.startAddition()
	s.operator.addition.waitForState(config.RegionOpen)
	f.archiveHistory()
	f.failStores(storeDown, regionUS)
	f.confirmWrites(regionUS, deposit)
	require.Positive(t, f.sumCounter(regionUS, "archive_peer_lookups"))
}
