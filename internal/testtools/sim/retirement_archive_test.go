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
