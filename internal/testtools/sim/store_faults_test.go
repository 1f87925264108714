package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/restorepoint"
	"woodhaven.example/escrowdb/internal/storage/archive"
)

// listReplicas returns the nodes with a replica of the shard in region, its leader first.
func (f *archiveFixture) listReplicas(region int) (replicas []*node) {
	home := f.regions[region]
	for _, id := range home.placement[0] {
		if target := home.nodes[id.Index()]; target.getStatus().ShardLeaders[0] == target.name {
			replicas = slices.Insert(replicas, 0, target)
		} else {
			replicas = append(replicas, target)
		}
	}
	return replicas
}

func (f *archiveFixture) getProgress(target *node) history.ArchiveProgress {
	return target.process.host.GetLedger(0).History.GetArchiveProgress()
}

// requireDeletion writes until each of targets has deleted all segments that are sealed now, and four more.
func (f *archiveFixture) requireDeletion(targets ...*node) {
	expected, deadline := f.getProgress(targets[0]).SealedCount+4, f.now+15*time.Second
	for _, target := range targets {
		for ; f.getProgress(target).DeletedCount < expected; f.growHistory() {
			require.Less(f.t, f.now, deadline, "%s has the progress %+v, expected %d deleted segments", target.name, f.getProgress(target), expected)
		}
	}
}

// requireDeletedSegmentsInStore checks the store of region for each segment that one of its replicas has deleted.
func (f *archiveFixture) requireDeletedSegmentsInStore(region int) {
	for _, target := range f.listReplicas(region) {
		for number := range f.getProgress(target).DeletedCount {
			segment, err := target.process.host.GetLedger(0).History.DescribeSegment(number)
			require.NoError(f.t, err)
			for _, id := range segment.ListObjects() {
				require.NotNil(f.t, f.regions[region].store.objects[id.GetName()], "%s has deleted %s", target.name, id.GetName())
			}
		}
	}
}

func TestOneNodeWithoutTheStoreNeitherLosesHistoryNorStopsArchiving(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]storeFault{"private": storeHealthy, "down": storeDown, "silent": storeHanging} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startArchiveFixtureWith(t, useRegions(2))
			store := f.regions[regionUS].store
			for index, target := range f.listReplicas(regionUS) {
				private := store.addPrivateStore(target.id)
				private.fault, private.isFaultPermanent = fault, true
				f.requireDeletion(slices.Delete(f.listReplicas(regionUS), index, index+1)...)
				f.requireDeletedSegmentsInStore(regionUS)
				clear(store.overrides)
				f.requireDeletion(target)
			}
		})
	}
}

func TestUploadsToPrivateStoresAreRepeated(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	f.runFor(time.Second)
	store, replicas := f.regions[regionUS].store, f.listReplicas(regionUS)
	for _, target := range replicas {
		store.addPrivateStore(target.id).isFaultPermanent = true
	}
	uploadedCount := f.getProgress(replicas[0]).UploadedCount
	for range 16 {
		f.growHistory()
	}
	require.Equal(t, uploadedCount, f.getProgress(replicas[0]).UploadedCount)
	require.Contains(t, strings.Join(replicas[0].getStatus().Alarms, "\n"), "no node finds another's uploads")
	clear(store.overrides)
	f.requireDeletion(replicas...)
	f.requireDeletedSegmentsInStore(regionUS)
}

func TestLostSegmentsAreRebuiltFromTheLocalHistory(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, func(modified *scenario) {
		useRegions(1)(modified)
		modified.tuning.ScrubInterval = time.Hour
	})
	f.runFor(time.Second)
	store, replicas := f.regions[regionUS].store, f.listReplicas(regionUS)
	progress, intact := f.getProgress(replicas[0]), maps.Clone(store.objects)
	require.Greater(t, progress.UploadedCount, progress.Horizon)
	for number := progress.Horizon; number < progress.UploadedCount; number++ {
		// If the filter keys remain, only the check before the deletion reads a lost object.
		maps.DeleteFunc(store.objects, func(name string, _ []byte) bool {
			_, section := splitObjectName(name)
			return strings.HasPrefix(name, fmt.Sprintf("shard-0/%08d-", number)) && (number > progress.Horizon || section != archive.SectionFilterKeys)
		})
	}
	lost := maps.Clone(intact)
	maps.DeleteFunc(lost, func(name string, _ []byte) bool { return store.objects[name] != nil })
	require.NotEmpty(t, lost)
	f.requireDeletion(replicas...)
	for name, expected := range lost {
		require.Equal(t, expected, store.objects[name], name)
	}
}

// A store that is nearly full takes the first object of a body, and then fails.
func TestFailedRestorePointsLeaveOneIntact(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	f.archiveHistory()
	store := f.regions[regionUS].store
	store.truncatesRestorePoints = true
	for range 16 {
		f.growHistory()
	}
	intactCount := 0
	for position := range restorepoint.PositionCount {
		options := ledger.Options{RegionCount: len(f.regions), ShardCount: 1, Archive: f.getObjectReader().NewCache(regionUS)}
		if point, err := restorepoint.Open(options, position, new(config.Restore)); err == nil && point != nil && point.Verify() == nil {
			intactCount++
		}
	}
	require.Equal(t, 2, intactCount, "one of each follower")
}

func TestHistoryIsDeletedWithoutABackgroundBudget(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	replicas := f.listReplicas(regionUS)
	for _, target := range replicas {
		target.process.host.Tuning.BackgroundShare = 1e-9
	}
	// A pause would give background work the idle time.
	for range 100 {
		f.writeFiller()
		f.runFor(100 * time.Millisecond)
		for _, target := range replicas {
			progress := f.getProgress(target)
			require.Less(t, progress.Horizon-progress.DeletedCount, 16, "%s has the progress %+v", target.name, progress)
		}
	}
	require.Greater(t, f.getProgress(replicas[0]).DeletedCount, 50)
}

func TestRestorePointsContinueWhileUploadsFallBehind(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(1))
	f.regions[regionUS].store.maxDelay = 200 * time.Millisecond
	writeHistory := func(count int) {
		for range count {
			f.writeFiller()
			f.runFor(100 * time.Millisecond)
		}
	}
	writeHistory(120)
	state := f.getLeaderLedger(regionUS)
	require.Greater(t, state.History.GetSizeAfter(state.History.GetArchiveProgress().UploadedCount), uint64(archive.MaxObjectSize))
	initialCount := f.sumCounter(regionUS, "archive_restore_points_uploaded")
	writeHistory(400)
	require.Greater(t, f.sumCounter(regionUS, "archive_restore_points_uploaded"), initialCount)
}

// The driver gives every node a store, whose requests fail until the cluster has an archive.
func TestClusterWithoutAnArchiveSendsNoRequestToTheStore(t *testing.T) {
	t.Parallel()
	s := newSimulation(Options{Seed: 1})
	s.scenario = drawScenario(s.random, s.options)
	s.startCluster()
	s.enableArchive(0, s.random)
	f := &archiveFixture{apiFixture: apiFixture{s, t}}
	f.failStores(storeDown, 0)
	s.waitUntilRecovered()
	s.runFor(2 * time.Second)
	require.Zero(t, f.sumCounter(0, "archive_failures"))
}
