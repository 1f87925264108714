package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// requireRepairOfDeletedSegments removes every segment that a replica of us has deleted from its store, and then ends the outage of the
// store of eu.
func (f *archiveFixture) requireRepairOfDeletedSegments(t require.TestingT) {
	store, deletedCount := f.regions[regionUS].store, 0
	for _, target := range f.listReplicas(regionUS) {
		deletedCount = max(deletedCount, f.getProgress(target).DeletedCount)
	}
	lost := map[string][]byte{}
	for name, content := range store.objects {
		if strings.HasPrefix(name, "shard-0/") && name < fmt.Sprintf("shard-0/%08d-", deletedCount) {
			lost[name] = content
			delete(store.objects, name)
		}
	}
	require.NotEmpty(f.t, lost)
	for region := range f.regions {
		f.failStores(storeHealthy, region)
	}
	f.runFor(30 * time.Second)
	for name, expected := range lost {
		require.True(t, bytes.Equal(expected, store.objects[name]), name)
	}
}

func TestNoSegmentIsDeletedBeforeASecondStoreHasIt(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	f.failStores(storeDown, regionEU)
	for range 24 {
		f.growHistory()
	}
	alarms := f.listReplicas(regionUS)[0].getStatus().Alarms
	f.requireRepairOfDeletedSegments(t)
	require.Contains(t, strings.Join(alarms, "\n"), "no other region's store takes")
	f.requireDeletion(f.listReplicas(regionUS)...)
	f.requireRetriesAndConflicts(regionUS)
}

func TestThirdRegionTakesTheMirrorWhileTheStoreOfTheNextIsDown(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(3))
	f.failStores(storeDown, regionEU)
	f.requireDeletion(f.listReplicas(regionUS)...)
	f.requireRepairOfDeletedSegments(t)
}

func TestSegmentsWithoutAMirrorGetOneDespiteADamagedOne(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	store := f.regions[regionUS].store
	intact := maps.Clone(store.objects)
	// The releases up to cluster version 4 have left no mirror.
	for number := range f.getLeaderLedger(regionUS).History.GetArchiveProgress().UploadedCount {
		segment, err := f.getLeaderLedger(regionUS).History.DescribeSegment(number)
		require.NoError(t, err)
		for _, part := range segment.ListMirrorParts() {
			delete(f.regions[regionEU].store.objects, part.GetMirrorName(regionUS))
		}
	}
	f.loseSegment(regionUS, 3)
	replicas := f.listReplicas(regionUS)
	for _, target := range replicas {
		target.killProcess()
	}
	startProcesses(replicas...)
	f.runFor(3 * time.Second)
	f.requireDeletion(f.listReplicas(regionUS)...)
	f.runFor(20 * time.Second)
	f.requireMirroredSegments(3)
	// An operator restores the objects from a copy.
	for name, content := range intact {
		if strings.HasPrefix(name, "shard-0/00000003-") {
			store.objects[name] = content
		}
	}
	f.runFor(3 * time.Second)
	f.requireCompleteMirror()
}

func TestLostSegmentOfASingleRegionIsRepaired(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(1))
	knownbugs.ExpectFailure(t, "k15-lost-segment-not-repaired", f.requireRepairOfDeletedSegments)
}

func TestHistoryIsDeletedWhileTheMirrorsStoreIsSlow(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2200 * time.Millisecond, 8 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			f := startArchiveFixtureWith(t, useRegions(2))
			f.regions[regionEU].store.minDelay = delay
			for range 4 {
				f.growHistory()
			}
			replicas := f.listReplicas(regionUS)
			horizon := f.getProgress(replicas[0]).Horizon
			isDeleted := func() bool {
				return !slices.ContainsFunc(replicas, func(target *node) bool { return f.getProgress(target).DeletedCount < horizon })
			}
			require.False(t, isDeleted())
			for deadline := f.now + 40*delay; !isDeleted() && f.now < deadline; {
				f.runFor(time.Second)
			}
			require.True(t, isDeleted(), "horizon %d, progress %+v", horizon, f.getProgress(replicas[0]))
		})
	}
}

// The leader's lookahead has confirmed parts in sa, for which the followers then probe eu.
func TestFollowersDeleteUnderLoadAfterTheMirrorHasReturnedToTheNextRegion(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(3))
	f.failStores(storeDown, regionEU)
	f.requireDeletion(f.listReplicas(regionUS)...)
	f.runFor(20 * time.Second)
	f.failStores(storeHealthy, regionEU)
	f.runFor(2 * time.Minute)
	f.requireDeletion(f.listReplicas(regionUS)...)
}
