package e2e

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// The names in an archive of testdata/releases. TestRecordRelease writes one.
const (
	releaseDataName    = "data"
	releaseBackupName  = "backup"
	releaseAnswersName = "answers.json"
)

// recordedAnswer is the JSON output of a command line.
type recordedAnswer struct {
	Command string          `json:"command"`
	Output  json.RawMessage `json:"output"`
}

// releaseAnswers is what a release answered to reads and repeated writes, in the states of its backup and data directory.
type releaseAnswers struct {
	Backup []recordedAnswer `json:"backup"`
	Data   []recordedAnswer `json:"data"`
}

// TestReleasedDataDirectory resumes the development cluster of each release. Its nodes were killed during a partition,
// before their first checkpoint, so all state comes from replaying Raft entries.
func TestReleasedDataDirectory(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	forEachRelease(t, func(t *testing.T, cluster *devCluster, backupPath string, answers releaseAnswers) {
		cluster.startProcesses(t)
		cluster.requireAnswers(t, answers.Data)
		// A backup can only be extended by streams that start with its bytes.
		var copyPath string
		for _, region := range cluster.endpoints.ListRegions() {
			copyPath = filepath.Join(t.TempDir(), releaseBackupName)
			require.NoError(t, os.CopyFS(copyPath, os.DirFS(backupPath)))
			cluster.requireSuccess(t, "backup", "--region", region, copyPath)
		}
		require.NoError(t, cluster.stopProcesses(syscall.SIGKILL))
		cluster.startProcesses(t)
		cluster.requireAnswers(t, answers.Data)
		cluster.requireNewWrites(t)
		cluster.requireSuccess(t, "cluster", "upgrade")
		cluster.requireUnfreeze(t)

		// The first backup after the upgrade creates the key, and encrypts the release's streams.
		cluster.requireSuccess(t, "backup", "--region", "us", copyPath)
		require.NoFileExists(t, filepath.Join(copyPath, "shard-0.origin-0"))
		require.Contains(t, cluster.requireFailure(t, "backup", "--region", "us", "--unencrypted", copyPath), "is encrypted")
		cluster.requireSuccess(t, "backup", "--region", "us", "--verify", copyPath)
		quarantined, err := filepath.Glob(filepath.Join(cluster.directory, "*", "quarantine-*"))
		require.NoError(t, err)
		require.Empty(t, quarantined)
	})
}

// TestReleasedBackup restores every region from the backup of each release, after the loss of all disks.
func TestReleasedBackup(t *testing.T) {
	forEachRelease(t, func(t *testing.T, cluster *devCluster, backupPath string, answers releaseAnswers) {
		outputDirectory := filepath.Join(t.TempDir(), "restored")
		cluster.relocateArchive(t)
		output, err := newCommand(t, "restore", "us", "eu", "--config", filepath.Join(cluster.directory, "cluster.json"),
			"--from", backupPath, "--output", outputDirectory, "--accept-data-loss").CombinedOutput()
		require.NoError(t, err, "%s", output)
		entries, err := os.ReadDir(outputDirectory)
		require.NoError(t, err)
		for _, entry := range entries {
			path := filepath.Join(cluster.directory, entry.Name())
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.Rename(filepath.Join(outputDirectory, entry.Name()), path))
		}
		cluster.startProcesses(t)
		cluster.requireSuccess(t, "open", "us", "eu", "--accept-data-loss")
		cluster.requireAnswers(t, answers.Backup)
		cluster.requireNewWrites(t)
		cluster.requireSuccess(t, "cluster", "upgrade")
		cluster.requireUnfreeze(t)
	})
}

// relocateArchive points the stopped cluster's configuration, if it has an archive, at the extracted copy.
func (c *devCluster) relocateArchive(t *testing.T) {
	configuration, err := devcluster.LoadConfiguration(c.directory)
	require.NoError(t, err)
	if configuration.Archive != nil {
		for region := range configuration.Archive.URLs {
			configuration.Archive.URLs[region] = "file://" + devcluster.GetArchiveDirectory(c.directory)
		}
		require.NoError(t, configuration.Save(filepath.Join(c.directory, "cluster.json")))
	}
}

// forEachRelease extracts each archive, and calls run with its cluster, which is stopped.
func forEachRelease(t *testing.T, run func(t *testing.T, cluster *devCluster, backupPath string, answers releaseAnswers)) {
	paths, err := filepath.Glob("testdata/releases/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			directory, cluster := newReleaseCluster(t)
			require.NoError(t, os.CopyFS(directory, archive))

			// The archive has no certificates, since they expire.
			configPath := filepath.Join(cluster.directory, "cluster.json")
			configuration, err := config.Load(configPath)
			require.NoError(t, err)
			require.NoError(t, credentials.Generate(credentials.GetDirectory(configPath), configuration))

			content, err := os.ReadFile(filepath.Join(directory, releaseAnswersName))
			require.NoError(t, err)
			var answers releaseAnswers
			require.NoError(t, json.Unmarshal(content, &answers))
			run(t, cluster, filepath.Join(directory, releaseBackupName), answers)
		})
	}
}

func newReleaseCluster(t *testing.T) (directory string, cluster *devCluster) {
	directory, err := os.MkdirTemp(workDirectory, "release-")
	require.NoError(t, err)
	removeUnlessFailed(t, directory)
	cluster = &devCluster{directory: filepath.Join(directory, releaseDataName)}
	t.Cleanup(func() {
		if cluster.command != nil {
			require.NoError(t, cluster.stopProcesses(syscall.SIGKILL))
		}
	})
	return directory, cluster
}

func (c *devCluster) requireSuccess(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := newCommand(t, append(arguments, "--data-dir", c.directory, "--timeout", operationTimeout.String())...).CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments, output)
}

func (c *devCluster) newAnswerCommand(t *testing.T, line string) *exec.Cmd {
	arguments := append(strings.Fields(line), "--json", "--data-dir", c.directory)
	if !slices.Contains(arguments, "--timeout") {
		arguments = append(arguments, "--timeout", operationTimeout.String())
	}
	return newCommand(t, arguments...)
}

// readAnswer returns the JSON output of a command that succeeds or is refused.
func readAnswer(command *exec.Cmd) ([]byte, error) {
	output, err := command.Output()
	var exitError *exec.ExitError
	switch {
	case !errors.As(err, &exitError):
		return output, err
	case bytes.Contains(output, []byte(`"refused"`)):
		return output, nil
	default:
		return nil, fmt.Errorf("%v: %w: %s", command.Args[1:], err, exitError.Stderr)
	}
}

func (c *devCluster) fetchAnswer(t *testing.T, line string) []byte {
	t.Helper()
	output, err := readAnswer(c.newAnswerCommand(t, line))
	require.NoError(t, err)
	return output
}

// requireAnswers runs the commands concurrently, since each is a read or a repeat.
func (c *devCluster) requireAnswers(t *testing.T, answers []recordedAnswer) {
	const concurrentCommandCount = 8
	require.NotEmpty(t, answers)
	c.waitForConvergence(t)
	decodeJSON := func(content []byte) (value any) {
		decoder := json.NewDecoder(bytes.NewReader(content))
		decoder.UseNumber()
		require.NoError(t, decoder.Decode(&value))
		return value
	}
	var commands errgroup.Group
	commands.SetLimit(concurrentCommandCount)
	outputs := make([][]byte, len(answers))
	for index, answer := range answers {
		command := c.newAnswerCommand(t, answer.Command)
		commands.Go(func() (err error) {
			outputs[index], err = readAnswer(command)
			return err
		})
	}
	require.NoError(t, commands.Wait())
	for index, answer := range answers {
		requireJSONSubset(t, decodeJSON(answer.Output), decodeJSON(outputs[index]), answer.Command+": ")
	}
}

// requireJSONSubset allows actual to have more fields. It skips the fields that change without a write.
func requireJSONSubset(t *testing.T, expected, actual any, path string) {
	require.IsType(t, expected, actual, path)
	switch expected := expected.(type) {
	case map[string]any:
		for key, value := range expected {
			if key != "rights" && key != "consistency_token" && key != "cross_region" {
				requireJSONSubset(t, value, actual.(map[string]any)[key], path+"."+key)
			}
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			requireJSONSubset(t, value, actual.([]any)[index], fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}

// requireNewWrites checks that the stored freezes, refunds and holds decide new writes.
func (c *devCluster) requireNewWrites(t *testing.T) {
	c.executeWrites(t, []scriptedWrite{
		{"withdraw eu.frozen 1 --id us.new-1", "account_frozen"},
		{"withdraw us.unfrozen 1 --id eu.new-4", "confirmed"},
		{"account freeze us.unfrozen --id eu.new-5", "confirmed"},
		{"withdraw us.unfrozen 1 --id eu.new-6", "account_frozen"},
		{"refund eu.shop us.alice us.capture 171 --id us.new-7", "amount_exceeds_payment"},
		{"refund eu.shop us.alice us.capture 170 --id us.new-8", "confirmed"},
		{"hold capture us.alice us.voided 1 --id us.new-9", "hold_closed"},
		{"hold capture us.alice us.expired 1 --id us.new-10", "hold_expired"},
	})
}

// requireUnfreeze lifts a stored freeze, which needs cluster version 4.
func (c *devCluster) requireUnfreeze(t *testing.T) {
	c.executeWrites(t, []scriptedWrite{
		{"account unfreeze eu.frozen --id us.new-2", "confirmed"},
		{"withdraw eu.frozen 500 --id us.new-3", "confirmed"},
	})
}

// scriptedWrite is a command line, with the status or reason of its answer.
type scriptedWrite struct{ command, expectedOutcome string }

func (c *devCluster) executeWrites(t *testing.T, writes []scriptedWrite) {
	for _, write := range writes {
		require.Contains(t, string(c.fetchAnswer(t, write.command)), `"`+write.expectedOutcome+`"`, write.command)
	}
}
