//go:build external

package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

const (
	// previousRelease is the commit of the newest release.
	previousRelease = "7594b97d"
	// fourthRelease is the commit of the oldest release that runs beside this one.
	fourthRelease = "74d0812"
	// thirdRelease is the commit of the newest release that does not run beside this one.
	thirdRelease = "d572b19"
)

// buildCommit builds the binary of a commit from the Git history. It skips the test if the checkout has no history, or is
// shallow and lacks the commit.
func buildCommit(t *testing.T, commit string) string {
	if _, err := os.Stat(filepath.Join(moduleRoot, ".git")); errors.Is(err, os.ErrNotExist) {
		t.Skipf("cannot build commit %s: the source tree has no .git; run the test in a clone", commit)
	}
	shallowOutput, err := exec.Command("git", "-C", moduleRoot, "rev-parse", "--is-shallow-repository").CombinedOutput()
	require.NoError(t, err, "%s", shallowOutput)
	if string(shallowOutput) == "true\n" && exec.Command("git", "-C", moduleRoot, "cat-file", "-e", commit).Run() != nil {
		t.Skipf("cannot build commit %s: the clone is shallow; run 'git fetch --unshallow'", commit)
	}
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"git", "-C", moduleRoot, "archive", "--output", filepath.Join(directory, "source.tar"), commit},
		{"tar", "-C", directory, "-xf", filepath.Join(directory, "source.tar")},
		{"go", "-C", directory, "build", "-buildvcs=false", "-o", "escrowdb", "./cmd/escrowdb"},
	} {
		output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "building commit %s: %v: %s", commit, arguments, output)
	}
	return filepath.Join(directory, "escrowdb")
}

// TestStoppedClusterOfEarlierReleaseMigrates follows docs/upgrading.md, with archived history and an open hold.
func TestStoppedClusterOfEarlierReleaseMigrates(t *testing.T) {
	currentPath, err := buildBinary()
	require.NoError(t, err)
	directory, cluster := newReleaseCluster(t)
	cluster.executable = filepath.Join(directory, "escrowdb")
	cluster.installBinary(t, buildCommit(t, thirdRelease))
	topologyPath := filepath.Join(directory, "topology.json")
	require.NoError(t, errors.Join(os.Mkdir(cluster.directory, 0o700), os.WriteFile(topologyPath, []byte(releaseTopology), 0o600)))
	cluster.startProcesses(t, "--topology", topologyPath, "--shards", "2", "--local-history", "16KiB")
	writes := slices.Concat(writesBeforeBackup, writesOfVersion4, []scriptedWrite{
		{"account create us.guest --currency USD --opening-balance 1000", "confirmed"},
		{"hold create us.guest eu.airline 100 --id eu.open", "confirmed"},
	})
	cluster.executeWrites(t, writes)
	cluster.archiveHistory(t)
	for _, command := range []string{"upgrade", "restart"} {
		require.Contains(t, cluster.requireFailure(t, "cluster", command), "runs below version 5")
	}

	require.NoError(t, cluster.stopProcesses(syscall.SIGKILL))
	cluster.installBinary(t, currentPath)
	cluster.startProcesses(t)
	cluster.waitForOutput(t, fmt.Sprintf(`(?s)(cluster version %d.*){6}`, version.Oldest), "status")
	waitUntil(t, "the node has rewritten its file", func() bool {
		content, err := os.ReadFile(filepath.Join(cluster.directory, "us-1.config", "cluster.json"))
		return err == nil && !config.HasOutdatedFormat(content)
	})
	cluster.executeWrites(t, writes)
	cluster.requireNewWrites(t)
	cluster.waitForOutput(t, fmt.Sprintf("The cluster version is %d", version.Latest), "cluster", "upgrade")
	cluster.executeWrites(t, append(writes, scriptedWrite{"hold capture us.guest eu.open 100 --id eu.open-capture", "confirmed"}))
	cluster.requireBalances(t, map[string]int64{"us.guest": 900})
	cluster.requireCleanLogs(t)
}

func (c *devCluster) requireCleanLogs(t *testing.T) {
	logPaths, err := filepath.Glob(filepath.Join(c.directory, "*.log"))
	require.NoError(t, err)
	for _, path := range logPaths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotRegexp(t, `exit status|quarantine|is rejected|differ`, string(content), path)
	}
}

func TestUpgradeFromPreviousRelease(t *testing.T) {
	testUpgradeFromRelease(t, previousRelease, writesOfVersion6, "--accept-data-loss")
}

func TestUpgradeFromFourthRelease(t *testing.T) { testUpgradeFromRelease(t, fourthRelease, nil) }

// testUpgradeFromRelease follows docs/upgrading.md under load, with archived history, open holds and a restored region. openFlags
// are those with which the release opens a region without a replay.
func testUpgradeFromRelease(t *testing.T, commit string, extraWrites []scriptedWrite, openFlags ...string) {
	currentPath, err := buildBinary()
	require.NoError(t, err)
	previousPath := buildCommit(t, commit)
	directory, cluster := newReleaseCluster(t)
	cluster.executable = filepath.Join(directory, "escrowdb")
	cluster.installBinary(t, previousPath)
	require.NoError(t, os.Mkdir(cluster.directory, 0o700))
	cluster.startProcesses(t, "--shards", "2", "--local-history", "16KiB")
	runPreviousBinary := func(arguments ...string) {
		output, err := exec.Command(previousPath, append(arguments, "--data-dir", cluster.directory)...).CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	writes := slices.Concat(writesBeforeBackup, writesOfVersion4, extraWrites, []scriptedWrite{
		{"account create us.guest --currency USD --opening-balance 1000", "confirmed"},
		{"hold create us.guest eu.airline 100 --id eu.mixed", "confirmed"},
		{"hold create us.guest eu.airline 100 --id us.mixed", "confirmed"},
		{"hold create us.guest eu.airline 100 --id eu.upgraded", "confirmed"},
	})
	cluster.executeWrites(t, writes)
	cluster.archiveHistory(t)
	cluster.waitForConvergence(t)
	cluster.applyRegionFault(t, "kill", "eu")
	cluster.removeDisks(t, "eu-1", "eu-2", "eu-3")
	runPreviousBinary("restore", "eu", "--accept-data-loss")
	runPreviousBinary(append([]string{"open", "eu"}, openFlags...)...)
	backupArguments := []string{"backup", "--region", "us", filepath.Join(directory, releaseBackupName)}
	runPreviousBinary(backupArguments...)
	load := startLoad(t, cluster)
	load.waitForProgress(t)

	cluster.installBinary(t, currentPath)
	cluster.requireSuccess(t, "cluster", "restart", "--region", "eu")
	cluster.applyFault(t, "stop us-1")
	cluster.applyFault(t, "start us-1")
	load.waitForProgress(t)
	// An upgraded leader proposes the commands of the release's version.
	cluster.requireNewWrites(t)
	cluster.requireUnfreeze(t)
	cluster.executeWrites(t, []scriptedWrite{
		{"hold capture us.guest eu.mixed 110 --id eu.mixed-capture --allow-excess", "confirmed"},
		{"hold capture us.guest us.mixed 110 --id us.mixed-capture --allow-excess", "confirmed"},
	})
	cluster.waitForOutput(t, `outdated nodes \[us-2 us-3 `, "cluster", "upgrade")
	for _, region := range slices.DeleteFunc(slices.Clone(regions), func(region string) bool { return region == "eu" }) {
		cluster.requireSuccess(t, "cluster", "restart", "--region", region)
		load.waitForProgress(t)
	}
	cluster.requireSuccess(t, backupArguments...)
	runPreviousBinary(backupArguments...)

	cluster.waitForOutput(t, fmt.Sprintf("The cluster version is %d", version.Latest), "cluster", "upgrade")
	cluster.waitForOutput(t, fmt.Sprintf(`(?s)(cluster version %d.*){%d}`, version.Latest, 3*len(regions)), "status")
	cluster.executeWrites(t, []scriptedWrite{
		{"hold capture us.guest eu.upgraded 100 --id eu.upgraded-capture", "confirmed"},
		{"hold capture us.guest eu.mixed 1 --id eu.late-capture --allow-excess", "hold_closed"},
	})
	load.initialCount += 6 // The payments of requireNewWrites and requireUnfreeze, and three captures.
	cluster.executeWrites(t, writes)
	cluster.requireSuccess(t, "cluster", "restart", "--region", "eu")
	load.waitForProgress(t)
	load.verifyLedger(t)
	cluster.requireBalances(t, map[string]int64{"us.guest": 680})
	cluster.requireSuccess(t, append(backupArguments, "--verify")...)
	cluster.requireCleanLogs(t)
}

func TestBackfillCompletesBetweenReleases(t *testing.T) {
	const workerCount, depositsPerWorker = 100, 10
	currentPath, err := buildBinary()
	require.NoError(t, err)
	directory, cluster := newReleaseCluster(t)
	cluster.executable = filepath.Join(directory, "escrowdb")
	cluster.installBinary(t, buildCommit(t, previousRelease))
	topologyPath := filepath.Join(directory, "topology.json")
	require.NoError(t, errors.Join(os.Mkdir(cluster.directory, 0o700), os.WriteFile(topologyPath, []byte(releaseTopology), 0o600)))
	cluster.startProcesses(t, "--topology", topologyPath, "--shards", "1")
	cluster.requireSuccess(t, "account", "create", "us.alice", "--currency", "USD")
	cluster.installBinary(t, currentPath)
	cluster.requireSuccess(t, "cluster", "restart", "--region", "eu")
	cluster.waitForConvergence(t)

	// Records that a leader sends before it notices the partition wait in its sockets, and would overtake the net change.
	cluster.applyFault(t, "isolate eu")
	for region, regionClient := range cluster.clients {
		waitUntil(t, region+" has noticed the partition", func() bool {
			// Only a leader lists peers, so an election must not pass for the partition.
			var links []string
			for _, node := range regionClient.GetStatus(t.Context()) {
				if node.Status == nil {
					return false
				}
				for _, peer := range node.Status.Peers {
					links = append(links, peer.Link)
				}
			}
			return slices.Equal(slices.Compact(links), []string{"unreachable"})
		})
	}
	// A backlog needs 512 KiB and an age of 3 s to be sent as a net change.
	backlogAge, metadata := time.After(5*time.Second), client.WithMetadata(map[string]string{"note": strings.Repeat("x", 1000)})
	var workers errgroup.Group
	for _, regionClient := range cluster.clients {
		for range workerCount {
			workers.Go(func() (err error) {
				for index := 0; index < depositsPerWorker && err == nil; index++ {
					_, err = regionClient.Deposit(t.Context(), "us.alice", 1, metadata)
				}
				return err
			})
		}
	}
	require.NoError(t, workers.Wait())
	<-backlogAge
	cluster.applyFault(t, "heal")

	// Equal audits include equal histories.
	cluster.requireBalances(t, map[string]int64{"us.alice": 2 * workerCount * depositsPerWorker})
	for _, region := range []string{"us", "eu"} {
		var logs []byte
		for node := range 3 {
			content, err := os.ReadFile(filepath.Join(cluster.directory, fmt.Sprintf("%s-%d.log", region, node+1)))
			require.NoError(t, err)
			logs = append(logs, content...)
		}
		require.Contains(t, string(logs), "net changes applied", region)
	}
}

// That release cannot be changed. Later ones reject a field that they do not know.
func TestFourthReleaseRejectsMatchAnyRegion(t *testing.T) {
	directory, cluster := newReleaseCluster(t)
	cluster.executable = filepath.Join(directory, "escrowdb")
	cluster.installBinary(t, buildCommit(t, fourthRelease))
	topologyPath := filepath.Join(directory, "topology.json")
	require.NoError(t, errors.Join(os.Mkdir(cluster.directory, 0o700), os.WriteFile(topologyPath, []byte(releaseTopology), 0o600)))
	cluster.startProcesses(t, "--topology", topologyPath, "--shards", "1")
	cluster.requireSuccess(t, "account", "create", "us.alice", "--currency", "USD")
	connection, err := grpc.NewClient(cluster.endpoints.Regions["us"].Nodes[0].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(newContext(t), "authorization", "Bearer "+cluster.endpoints.Token)
	_, err = pb.NewLedgerClient(connection).Deposit(ctx, &pb.DepositRequest{AccountId: "us.alice", Id: "us.rrn-17", Amount: 1, MatchAnyRegion: true})
	knownbugs.ExpectFailure(t, "generated-client-pays-twice-in-upgrade", func(t require.TestingT) { require.Error(t, err) })
}
