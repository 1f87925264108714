package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

func TestOnlyARegionThatFindsAllArchivedIDsBecomesASuccessor(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, func(s *scenario) {
		useRegions(3)(s)
		s.cluster.ClusterVersion = version.V5
	})
	f.checker = checker.New(checker.Options{Regions: f.scenario.topology.Regions})
	f.confirmWrites(regionEU, `void_hold {account_id: "eu.payer" hold_id: "eu.hold" id: "eu.void"}`)
	f.operator.raiseClusterVersion()
	f.runFor(2 * time.Second)

	f.failStores(storeDown, regionUS)
	f.restartReplicas() // That empties the caches.
	// The catalog of us is now that of a release which has omitted one key from the filter.
	segment, err := f.getLeaderLedger(regionUS).History.Archive.ReadSegment(2)
	require.NoError(t, err)
	segment.End.Objects.FilterKeyCount--
	refused := retirementFixture{f.apiFixture}.startRetirement(regionEU, regionUS)
	f.runFor(10 * time.Second)
	require.Contains(t, refused.unmetCondition, "region us is checking", "the check needs the store")
	f.failStores(storeHealthy, regionUS)
	f.runFor(10 * time.Second)
	require.Equal(t, config.RegionDraining, refused.getState())
	require.ErrorContains(t, refused.planner.Refusal, "region us cannot succeed eu")
	segment.End.Objects.FilterKeyCount++

	refused.abortTime, refused.successor = f.now, regionSA
	refused.waitUntilFinished()
	f.requireRetriesAndConflicts(regionSA)
}

// startMirrorFixture has us, whose mirror is in eu, and sa. No scrub closes a gap.
func startMirrorFixture(t *testing.T) (*archiveFixture, retirementFixture) {
	t.Parallel()
	f := startArchiveFixtureWith(t, func(s *scenario) {
		useRegions(3)(s)
		s.tuning.ScrubInterval = time.Hour
	})
	f.checker = checker.New(checker.Options{Regions: f.scenario.topology.Regions})
	f.confirmWrites(regionEU, `void_hold {account_id: "eu.payer" hold_id: "eu.hold" id: "eu.void"}`)
	f.confirmWrites(regionSA, `void_hold {account_id: "sa.payer" hold_id: "sa.hold" id: "sa.void"}`)
	return f, retirementFixture{f.apiFixture}
}

// requireMirrorIn checks the store of region for each segment that a replica of us has deleted.
func (f *archiveFixture) requireMirrorIn(region int) {
	for _, target := range f.listReplicas(regionUS) {
		for number := range f.getProgress(target).DeletedCount {
			segment, err := target.process.host.GetLedger(0).History.DescribeSegment(number)
			require.NoError(f.t, err)
			for _, part := range segment.ListMirrorParts() {
				require.NotNil(f.t, f.regions[region].store.objects[part.GetMirrorName(regionUS)], part.GetMirrorName(regionUS))
			}
		}
	}
}

// The first attempt leaves a prefix of the mirror in sa, as a region has after one that was added has kept the mirror.
func TestMirrorLeavesARegionWhoseRetirementIsRepeated(t *testing.T) {
	f, retirements := startMirrorFixture(t)
	for range 3 {
		f.requireDeletion(f.listReplicas(regionUS)...)
	}
	setLifecycle := func(change func(next *config.Cluster)) {
		next, p := f.cluster.NewSuccessor(), f.drawServer(regionUS).process
		change(next)
		p.enqueueInput(func() { f.operator.applySettings(p, next) })
		f.runFor(20 * time.Second)
	}
	setLifecycle(func(next *config.Cluster) { require.NoError(t, next.StartRetirement(regionEU, regionSA)) })
	f.requireMirrorIn(regionSA)
	setLifecycle(func(next *config.Cluster) { next.AbortRetirement(regionEU) })
	f.requireDeletion(f.listReplicas(regionUS)...)
	retirements.startRetirement(regionEU, regionSA).waitUntilFinished()
	f.requireMirrorIn(regionSA)
}

func TestMirrorLeavesARetiringRegionThatHasStoodInForTheNext(t *testing.T) {
	f, retirements := startMirrorFixture(t)
	f.failStores(storeDown, regionEU)
	initialCount := f.getProgress(f.listReplicas(regionUS)[0]).DeletedCount
	for range 8 {
		f.growHistory()
	}
	f.runFor(30 * time.Second)
	require.Greater(t, f.getProgress(f.listReplicas(regionUS)[0]).DeletedCount, initialCount+4)
	f.failStores(storeHealthy, regionEU)
	f.runFor(time.Minute)
	for range 3 {
		f.requireDeletion(f.listReplicas(regionUS)...)
	}
	retirements.startRetirement(regionSA, regionEU).waitUntilFinished()
	f.requireMirrorIn(regionEU)
}

func TestDrainingRegionDoesNotStandInForTheNextMirror(t *testing.T) {
	f, retirements := startMirrorFixture(t)
	retirements.startRetirement(regionSA, regionEU).stopState = config.RegionDraining
	f.runFor(10 * time.Second)
	f.failStores(storeDown, regionEU)
	for range 30 {
		f.growHistory()
	}
	f.requireMirrorIn(regionEU)
}
