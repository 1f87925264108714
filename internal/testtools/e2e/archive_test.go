package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/storage/objectstore"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// fetchCounter returns a counter of every node, in a fixed order.
func (c *devCluster) fetchCounter(t *testing.T, name string) (values []uint64) {
	for _, region := range c.endpoints.ListRegions() {
		for _, report := range c.clients[region].GetStatus(newContext(t)) {
			values = append(values, report.Status.GetCounters()[name])
		}
	}
	return values
}

// growHistory adds 32 KB of history in each region.
func (c *devCluster) growHistory(t *testing.T) {
	ctx, metadata := newContext(t), client.WithMetadata(map[string]string{"note": strings.Repeat("x", 1000)})
	var writers errgroup.Group
	for region, regionClient := range c.clients {
		for range 32 {
			writers.Go(func() error {
				_, err := regionClient.CreateAccount(ctx, newID(region), "USD", 0, metadata)
				return err
			})
		}
	}
	require.NoError(t, writers.Wait())
}

// archiveHistory writes until every node has deleted many more segments than a --local-history of 16 KiB holds.
func (c *devCluster) archiveHistory(t *testing.T) {
	expectedCount := slices.Max(c.fetchCounter(t, "archive_segments_deleted")) + 12
	waitUntil(t, "every node deletes segments", func() bool {
		c.growHistory(t)
		return slices.Min(c.fetchCounter(t, "archive_segments_deleted")) >= expectedCount
	})
}

// TestArchivedHistoryGivesTheSameAnswers adds an archive to the running cluster of each release.
func TestArchivedHistoryGivesTheSameAnswers(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	forEachRelease(t, func(t *testing.T, cluster *devCluster, _ string, answers releaseAnswers) {
		startTime := time.Now()
		cluster.startProcesses(t)
		cluster.waitForConvergence(t)
		store := devcluster.GetArchiveDirectory(cluster.directory)
		require.NoError(t, os.MkdirAll(store, 0o700))
		arguments := []string{"cluster", "archive", "--archive", "file://" + store, "--local-history", "16KiB"}
		cluster.requireSuccess(t, "cluster", "upgrade")
		cluster.requireSuccess(t, arguments...)
		cluster.executeWrites(t, []scriptedWrite{
			{"account create us.guest --currency USD --opening-balance 100", "confirmed"},
			{"account create us.hotel --currency USD", "confirmed"},
			{"hold create us.guest us.hotel 60 --id us.open", "confirmed"},
		})
		timeOrdered := "transfer us.guest us.hotel 1 --id " + cluster.clients["us"].MintID()
		// growHistory changes only the audit.
		expected := slices.DeleteFunc(answers.Data, func(answer recordedAnswer) bool { return strings.HasPrefix(answer.Command, "audit") })
		statement := "account statement us.alice --end " + startTime.UTC().Format(time.RFC3339)
		for _, command := range []string{timeOrdered, statement + " --region us", statement + " --region eu"} {
			expected = append(expected, recordedAnswer{command, cluster.fetchAnswer(t, command)})
		}
		expectedChanges, _ := cluster.readFeed(t, "", 100)

		cluster.archiveHistory(t)
		cluster.requireAnswers(t, expected)
		require.Positive(t, slices.Max(cluster.fetchCounter(t, "archive_reads")))

		require.NoError(t, os.Rename(store, store+".unmounted"))
		waitUntil(t, "uploads fail while payments continue", func() bool {
			cluster.growHistory(t)
			return slices.Max(cluster.fetchCounter(t, "archive_failures")) > 0
		})
		require.NoError(t, os.Rename(store+".unmounted", store))

		// No disk of us keeps the old history.
		for _, node := range []string{"us-1", "us-2", "us-3"} {
			cluster.applyFault(t, "kill "+node)
			require.NoError(t, os.RemoveAll(filepath.Join(cluster.directory, node)))
			cluster.applyFault(t, "start "+node)
			cluster.requireSuccess(t, "cluster", "wait", "--region", "us")
		}
		require.NoError(t, cluster.stopProcesses(syscall.SIGKILL))
		cluster.startProcesses(t)
		cluster.requireAnswers(t, expected)
		changes, _ := cluster.readFeed(t, "", 100)
		counts := map[string]int{}
		for _, change := range changes {
			counts[change.String()]++
		}
		for _, change := range expectedChanges {
			require.Equal(t, 1, counts[change.String()], "occurrences in the feed of %v", change)
		}
		for _, regionClient := range cluster.clients {
			_, err := regionClient.Deposit(newContext(t), "us.alice", 1, client.WithID("us.salary"))
			require.ErrorIs(t, err, client.ErrConflict)
		}
		cluster.requireNewWrites(t)
		cluster.executeWrites(t, []scriptedWrite{
			{"hold capture us.guest us.open 61 --region eu", "amount_exceeds_hold"},
			{"hold capture us.guest us.open 60 --region eu", "confirmed"},
		})
	})
}

// loseTwoDisksAfterRestorePoints loses two disks of us while eu is down, so the newest writes are only on a disk with deleted history. The
// account has a balance of 120, of which the archived deposit made 100.
func (c *recordingCluster) loseTwoDisksAfterRestorePoints(t *testing.T) (accountID string, archived httpRequest) {
	accountID = c.openAccount(t, "us", 0)
	archived = newPayment("us", accountID, "deposits", 100)
	c.requireConfirmed(t, archived)
	cluster, err := devcluster.LoadConfiguration(c.directory)
	require.NoError(t, err)
	key, err := credentials.ReadArchiveKey(filepath.Join(c.directory, "credentials"), "")
	require.NoError(t, err)
	bucket, err := objectstore.OpenArchive(t.Context(), cluster, 0, key)
	require.NoError(t, err)
	waitUntil(t, "both shards of us have a restore point", func() bool {
		c.growHistory(t)
		headerCount := 0
		for slot := range cluster.ShardCount * config.ReplicaCount {
			name := fmt.Sprintf("shard-%d/slot-%d-0", slot/config.ReplicaCount, slot%config.ReplicaCount*2)
			if _, err := bucket.GetRange(t.Context(), name, 0, archive.PageSize); err == nil {
				headerCount++
			}
		}
		return headerCount > config.ReplicaCount
	})
	c.applyRegionFault(t, "kill", "eu")
	// Every later commit needs us-1.
	c.applyFault(t, "kill us-3")
	c.requireConfirmed(t, newPayment("us", accountID, "deposits", 20))
	c.applyFault(t, "kill us-2")
	c.applyFault(t, "kill us-1")
	c.removeDisks(t, "us-2", "us-3")
	c.applyRegionFault(t, "start", "eu")
	c.requireSuccess(t, "cluster", "wait", "--region", "eu")
	return accountID, archived
}

// runWithEmptyMountPoint hides the objects of us during run. The root stays, since eu keeps using it.
func runWithEmptyMountPoint(t *testing.T, store string, run func()) {
	paths, err := filepath.Glob(filepath.Join(store, "*", "us"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Rename(paths[0], store+".us"))
	run()
	require.NoError(t, os.Rename(store+".us", paths[0]))
}

func TestRestoreStartsAtRestorePoints(t *testing.T) {
	c := startRecordingCluster(t)
	c.requireSuccess(t, "cluster", "archive", "--local-history", "16KiB")
	accountID, archived := c.loseTwoDisksAfterRestorePoints(t)
	store := devcluster.GetArchiveDirectory(c.directory)
	require.NoError(t, os.Rename(store, store+".unmounted"))
	require.Contains(t, c.requireFailure(t, "restore", "us", "--accept-data-loss"), "pass --full-history")
	require.NoError(t, os.Rename(store+".unmounted", store))
	runWithEmptyMountPoint(t, store, func() {
		require.Regexp(t, "is not mounted.*pass --full-history", c.requireFailure(t, "restore", "us", "--accept-data-loss"))
	})
	c.waitForOutput(t, "2 of 2 shards start from a restore point", "restore", "us", "--accept-data-loss")
	c.requireSuccess(t, "open", "us", "--accept-data-loss")
	c.requireConfirmed(t, archived)
	c.requireBalances(t, map[string]int64{accountID: 120})
}

func TestJointRestoreWithOneLostStoreUsesTheOther(t *testing.T) {
	c := startRecordingCluster(t)
	c.requireSuccess(t, "cluster", "archive", "--local-history", "16KiB")
	accountID, _ := c.loseTwoDisksAfterRestorePoints(t)
	c.applyRegionFault(t, "kill", "eu")
	cluster, err := devcluster.LoadConfiguration(c.directory)
	require.NoError(t, err)
	store := devcluster.GetArchiveDirectory(c.directory)
	require.NoError(t, os.RemoveAll(filepath.Join(store, cluster.ID, "eu")))
	arguments := []string{"restore", "us", "eu", "--keep-credentials", "--accept-data-loss"}
	output := c.requireFailure(t, arguments...)
	require.Contains(t, output, cluster.ID+"/REGION/confirmed-by-operator")
	require.NotContains(t, output, "--full-history")
	require.NoError(t, os.MkdirAll(filepath.Join(store, cluster.ID, "eu", "confirmed-by-operator"), 0o700))
	c.waitForOutput(t, "2 of 4 shards start from a restore point", arguments...)
	c.requireBalances(t, map[string]int64{accountID: 120})
}

func TestRestoreAcceptsAStoreWithoutObjects(t *testing.T) {
	c := startRecordingCluster(t)
	// `escrowdb dev` creates the regions' directories in its default store. In any other, the nodes must.
	store := t.TempDir()
	c.requireSuccess(t, "cluster", "archive", "--local-history", "1GiB", "--archive", "file://"+store)
	waitUntil(t, "all nodes of us have used the store", func() bool { return len(listNodeMarkers(t, store)) == config.ReplicaCount })
	c.applyRegionFault(t, "kill", "us")
	c.waitForOutput(t, "0 of 2 shards start from a restore point", "restore", "us", "--accept-data-loss")
}

func TestRestoreRefusesADirectoryThatOnlyOneNodeHasUsed(t *testing.T) {
	store, c := t.TempDir(), startRecordingCluster(t)
	c.requireSuccess(t, "cluster", "archive", "--local-history", "1GiB", "--archive", "file://"+store)
	waitUntil(t, "all nodes of us have used the store", func() bool { return len(listNodeMarkers(t, store)) == config.ReplicaCount })
	c.applyRegionFault(t, "kill", "us")
	// That leaves what us-1 creates below the mount point if it runs without the mount.
	markers := listNodeMarkers(t, store)
	for _, marker := range markers[1:] {
		require.NoError(t, os.Remove(marker))
	}
	require.Regexp(t, "is not mounted.*only us-1 has used", c.requireFailure(t, "restore", "us", "--accept-data-loss"))
	require.NoError(t, os.Mkdir(markers[1], 0o700))
	require.Regexp(t, "is not mounted.*only us-1, us-2 have used", c.requireFailure(t, "restore", "us", "--accept-data-loss"))
	// An earlier release leaves no marker.
	require.NoError(t, errors.Join(os.Remove(markers[0]), os.Remove(markers[1])))
	require.Regexp(t, "is not mounted.*no node of this release has used", c.requireFailure(t, "restore", "us", "--accept-data-loss"))
	require.NoError(t, os.Mkdir(filepath.Join(filepath.Dir(markers[0]), "confirmed-by-operator"), 0o700))
	c.waitForOutput(t, "0 of 2 shards start from a restore point", "restore", "us", "--accept-data-loss")
}

func listNodeMarkers(t *testing.T, store string) []string {
	paths, err := filepath.Glob(filepath.Join(store, "*", "us", objectstore.NodeMarkerPrefix+"*"))
	require.NoError(t, err)
	return paths
}

func TestRestoreWithFullHistoryBringsBackALostSegment(t *testing.T) {
	c := startRecordingCluster(t)
	c.requireSuccess(t, "cluster", "archive", "--local-history", "16KiB")
	accountID := c.openAccount(t, "us", 0)
	archived := newPayment("us", accountID, "deposits", 100)
	c.requireConfirmed(t, archived)
	entries := "account entries " + accountID + " --region us"
	expected := []recordedAnswer{{entries, c.fetchAnswer(t, entries)}}
	c.archiveHistory(t)
	// Only the disks of us have this deposit.
	c.applyRegionFault(t, "kill", "eu")
	otherID := c.openAccount(t, "us", 0)
	c.requireConfirmed(t, newPayment("us", otherID, "deposits", 20))
	c.applyRegionFault(t, "kill", "us")
	c.applyRegionFault(t, "start", "eu")
	c.requireSuccess(t, "cluster", "wait", "--region", "eu")

	names, err := filepath.Glob(filepath.Join(devcluster.GetArchiveDirectory(c.directory), "*", "us", "shard-*", "0000000[0-3]-*"))
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.NoError(t, os.Remove(name))
	}
	c.waitForOutput(t, "Started the restored nodes", "restore", "us", "--accept-data-loss", "--full-history")
	c.requireSuccess(t, "open", "us", "--accept-data-loss")
	c.requireAnswers(t, expected)
	c.requireConfirmed(t, archived)
	c.requireBalances(t, map[string]int64{accountID: 100, otherID: 20})
}
