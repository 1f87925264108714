package sim

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// forEachArchivingSeed calls test once each shard of region 0 has two restore points.
func forEachArchivingSeed(t *testing.T, test func(r restoreRun), conditions ...func(*scenario) bool) {
	runRestoreSeeds(t, 16<<10, func(r restoreRun) {
		for deadline := r.now + 10*time.Second; r.countRestorePoints() < 2*r.cluster.ShardCount; r.runFor(100 * time.Millisecond) {
			require.Less(r.t, r.now, deadline, "restore points are missing")
		}
		test(r)
	}, conditions...)
}

// isRestorePointObject reports whether name is the first object of a header, if parity is 0, or of a body.
func isRestorePointObject(name string, parity int) bool {
	var shard, slot, index int
	_, err := fmt.Sscanf(name, "shard-%d/slot-%d-%d", &shard, &slot, &index)
	return err == nil && slot%2 == parity && index == 0
}

// countRestorePoints counts at most two per shard.
func (r restoreRun) countRestorePoints() (count int) {
	counts := map[string]int{}
	for name := range r.regions[0].store.objects {
		if shard, _, _ := strings.Cut(name, "/"); isRestorePointObject(name, 0) && counts[shard] < 2 {
			counts[shard], count = counts[shard]+1, count+1
		}
	}
	return count
}

func TestRestoreFromRestorePointsAndSalvagedDisksLosesNothing(t *testing.T) {
	t.Parallel()
	forEachArchivingSeed(t, func(r restoreRun) {
		r.requireLosslessRestore()
		require.EqualValues(r.t, r.cluster.ShardCount, r.counters["sim_restore_points_used"])
	})
}

// The region's restore points are far ahead of its peers' copies, and of each other.
func TestRestoreOfAnIsolatedRegionKeepsItsRestorePoints(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	forEachArchivingSeed(t, func(r restoreRun) {
		loss := &regionLoss{restoreWorkload: restoreWorkload{s: r.simulation}}
		loss.changeIsolation(1)
		r.runFor(3 * time.Second)
		r.loseRegion()
		loss.changeIsolation(-1)
		r.restoreRegion(nil)
		require.EqualValues(r.t, r.cluster.ShardCount, r.counters["sim_restore_points_used"])
		r.requireConsistency()
	})
}

func TestRestoreIgnoresReplacedAndEarlierRestorePoints(t *testing.T) {
	t.Parallel()
	forEachArchivingSeed(t, func(r restoreRun) {
		r.loseRegion()
		objects := r.regions[0].store.objects
		intact := maps.Clone(objects)
		for name, object := range objects {
			if isRestorePointObject(name, 1) {
				objects[name] = object[:len(object)-1]
			}
		}
		r.restoreRegion(nil)
		r.waitUntilRecovered()
		r.loseRegion()
		maps.DeleteFunc(objects, func(name string, _ []byte) bool { return strings.Contains(name, "/slot-") })
		maps.Copy(objects, intact)
		r.restoreRegion(nil)
		require.Zero(r.t, r.counters["sim_restore_points_used"])
		r.requireConsistency()
	})
}

func TestRestoreRepairsSegmentsFromTheirParity(t *testing.T) {
	t.Parallel()
	forEachArchivingSeed(t, func(r restoreRun) {
		r.loseRegion()
		// The first object of each data section is the only damaged one of its group.
		objects, pattern := r.regions[0].store.objects, regexp.MustCompile(`/[0-9]{8}-[0-9a-f]{16}-[123]-0$`)
		intact := maps.Clone(objects)
		maps.DeleteFunc(objects, func(name string, _ []byte) bool { return pattern.MatchString(name) })
		require.Less(r.t, len(objects), len(intact))
		r.restoreRegion(nil)
		require.EqualValues(r.t, r.cluster.ShardCount, r.counters["sim_restore_points_used"])
		maps.DeleteFunc(intact, func(name string, _ []byte) bool { return !pattern.MatchString(name) })
		maps.Copy(objects, intact)
		r.requireConsistency()
	})
}

func TestRegionIsRestoredAndServesWhileAnotherStaysDown(t *testing.T) {
	t.Parallel()
	forEachArchivingSeed(t, func(r restoreRun) {
		const down = 2
		for _, target := range r.regions[down].nodes {
			target.cutPower()
		}
		r.runFor(2 * time.Second)
		r.loseRegion()
		planner := r.newRestorePlanner(r.newArchive(), nil, []int{0, down})
		r.gatherAndFence(planner)
		r.rebuildRegion(planner, 0)
		r.openRegion(0)
		loss := &regionLoss{restoreWorkload: restoreWorkload{s: r.simulation, budgets: map[string]int64{}}, balances: map[string]int64{}}
		opening := loss.newOpening(0)
		loss.runRound([]*replayedWrite{opening})
		require.Equal(r.t, pb.Status_confirmed, opening.answer.Status)

		r.rebuildRegion(planner, down)
		r.openRegion(down)
		r.requireConsistency()
	})
}

// The down region's newest restore points have writes that its fence has lost.
func TestFencedRegionIsRestoredLaterFromEarlierRestorePoints(t *testing.T) {
	t.Parallel()
	forEachArchivingSeed(t, func(r restoreRun) {
		const down = 2
		objects, loss := r.regions[down].store.objects, &regionLoss{restoreWorkload: restoreWorkload{s: r.simulation, region: down}}
		earlier := maps.Clone(objects)
		maps.DeleteFunc(earlier, func(name string, _ []byte) bool { return !strings.HasPrefix(name, "shard-0/slot-") })
		r.runFor(time.Second)
		loss.changeIsolation(1)
		r.runFor(2 * time.Second)
		for _, target := range r.regions[down].nodes {
			target.cutPower()
		}
		loss.changeIsolation(-1)
		r.loseRegion()
		planner := r.newRestorePlanner(r.newArchive(), nil, []int{0}, down)
		r.gatherAndFence(planner)
		r.rebuildRegion(planner, 0)
		r.openRegion(0)

		maps.Copy(objects, earlier)
		r.simulation.restoreRegion(down, nil)
		require.Greater(r.t, r.counters["sim_restore_points_used"], uint64(r.cluster.ShardCount))
		r.openRegion(down)
		r.requireConsistency()
	})
}

func TestRestoreOfEveryRegionStartsAtRestorePoints(t *testing.T) {
	t.Parallel()
	forEachArchivingSeed(t, func(r restoreRun) {
		r.runFor(time.Second)
		r.restoreAllFromBackup()
		require.Positive(r.t, r.counters["sim_restore_points_used"])
	})
}

func TestRestorePointsWaitForTheSegmentsOfAnOutage(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	f := startArchiveFixture(t)
	f.regions[regionUS].store.fault, f.client.isLoading = storeDown, true
	// The backlog then exceeds one object. The first restore points that have failed are due again soon afterwards.
	for range 70 {
		f.growHistory()
	}
	initialSize := f.sumCounter(regionUS, "archive_restore_point_bytes_uploaded")
	for range 20 {
		f.growHistory()
	}
	require.Equal(t, initialSize, f.sumCounter(regionUS, "archive_restore_point_bytes_uploaded"))

	f.regions[regionUS].store.fault = storeHealthy
	initialCount := f.sumCounter(regionUS, "archive_restore_points_uploaded")
	for deadline := f.now + time.Minute; f.sumCounter(regionUS, "archive_restore_points_uploaded") == initialCount; f.growHistory() {
		require.Less(t, f.now, deadline, "no restore point follows the outage")
	}
}

func TestSalvageOfDeletedHistory(t *testing.T) {
	t.Parallel()
	forEachArchivingSeed(t, func(r restoreRun) {
		r.loseRegion()
		home := r.regions[0]
		salvage := func(read backup.ObjectReader, copiesAll bool) (*backup.Archive, error) {
			archive := r.newArchive()
			return archive, archive.Salvage(home.nodes[home.placement[0][0].Index()].disk.Clone(), r.cluster, "", read, copiesAll)
		}
		// No peer takes part, as in a cluster of one region.
		gatherShard := func(usesRestorePoints bool, source *backup.Archive) (backup.ShardManifest, error) {
			gatherer := &backup.Gatherer{Archive: r.newArchive(), Sources: []*backup.Archive{source}}
			if usesRestorePoints {
				_, err := gatherer.StartAtRestorePoints(r.cluster, []int{0}, r.getObjectReader())
				require.NoError(r.t, err)
			}
			shards, err := gatherer.GatherStreams()
			for _, shard := range shards {
				require.Empty(r.t, shard.Warnings)
			}
			return gatherer.Archive.Shards[0], err
		}
		whole, err := salvage(r.getObjectReader(), true)
		require.NoError(r.t, errors.Join(err, whole.Verify()))
		expected, err := gatherShard(true, whole)
		require.NoError(r.t, err)

		recent, err := salvage(r.getObjectReader(), false)
		require.NoError(r.t, err)
		require.Less(r.t, recent.GetSize(), whole.GetSize())
		actual, err := gatherShard(true, recent)
		require.NoError(r.t, err)
		require.Equal(r.t, expected, actual)
		_, err = gatherShard(false, recent)
		require.ErrorContains(r.t, err, "--full-history")

		// Without the store, the peers have the deleted history.
		local, err := salvage(func(int, string, int, int) ([]byte, error) { return nil, errStoreFault }, false)
		require.ErrorIs(r.t, err, errStoreFault)
		gatherer := &backup.Gatherer{Archive: r.newArchive(), Peers: restorePeers{r.simulation}, Sources: []*backup.Archive{local}}
		for region := 1; region < len(r.regions); region++ {
			gatherer.PeerRegions = append(gatherer.PeerRegions, region)
		}
		_, err = gatherer.GatherStreams()
		require.NoError(r.t, err)
		require.GreaterOrEqual(r.t, gatherer.Archive.Shards[0].Streams[0].End.Offset, whole.Shards[0].Streams[0].End.Offset)
	})
}
