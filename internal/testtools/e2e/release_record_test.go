package e2e

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

var (
	releaseBinary = flag.String("release-binary", "", "the binary of a release, with which TestRecordRelease writes a fixture")
	releaseName   = flag.String("release-name", "", "the name of that fixture in testdata/releases")
)

const releaseTopology = `{"regions": ["us", "eu"], "links": [{"between": ["us", "eu"], "round_trip_ms": 10}]}`

var (
	writesBeforeBackup = []scriptedWrite{
		{"account create us.alice --currency USD --opening-balance 10000 --metadata tier=gold", "confirmed"},
		{"account create us.fees --currency USD", "confirmed"},
		{"account create eu.shop --currency USD --reference contract-7", "confirmed"},
		{"account create eu.frozen --currency EUR --opening-balance 500", "confirmed"},
		{"account create us.unfrozen --currency USD --opening-balance 500", "confirmed"},
		{"account create us.late-freeze --currency USD --opening-balance 500", "confirmed"},
		{"account create us.late-unfreeze --currency USD --opening-balance 500", "confirmed"},
		{"deposit us.alice 2000 --id us.salary --reference January", "confirmed"},
		{"withdraw us.alice 7000 --id eu.borrowed", "confirmed"},
		{"withdraw us.alice 99999 --id us.too-large", "insufficient_funds"},
		{"transfer us.alice eu.shop 950 us.fees 50 --id us.split --metadata order=17", "confirmed"},
		{"transfer us.alice eu.frozen 1 --id us.other-currency", "currency_mismatch"},
		{"transfer us.alice us.nobody 1 --id us.no-payee", "account_not_found"},
		{"hold create us.alice eu.shop 80 --id us.expired --expires-in 1s", "confirmed"},
		{"hold create us.alice eu.shop 600 --id us.captured", "confirmed"},
		{"hold capture us.alice us.captured 200 --id us.capture --keep-open", "confirmed"},
		{"hold capture us.alice us.captured 401 --id us.over-capture", "amount_exceeds_hold"},
		{"hold capture us.alice us.captured 100 --id us.last-capture", "confirmed"},
		{"hold capture us.alice us.no-hold 1 --id us.stray-capture", "hold_not_found"},
		{"hold create us.alice eu.shop 70 --id us.voided", "confirmed"},
		{"hold void us.alice us.voided --id us.void", "confirmed"},
		{"hold void us.alice us.voided --id us.second-void", "hold_closed"},
		{"refund eu.shop us.alice us.capture 30 --id us.refund", "confirmed"},
		{"refund eu.shop us.alice us.capture 171 --id us.over-refund", "amount_exceeds_payment"},
		{"refund eu.shop us.alice us.no-payment 1 --id us.stray-refund", "payment_not_found"},
		{"account freeze eu.frozen --id eu.freeze --reference court-order", "confirmed"},
		{"withdraw eu.frozen 1 --id us.while-frozen", "account_frozen"},
		{"account freeze us.unfrozen --id us.freeze", "confirmed"},
		{"account unfreeze us.unfrozen --id eu.unfreeze", "confirmed"},
	}
	// writesOfVersion4 are in the fixtures from d572b19 on.
	writesOfVersion4 = []scriptedWrite{
		{"account create us.traveler --currency USD --opening-balance 5000 --rights-regions us", "confirmed"},
		{"account create eu.airline --currency USD", "confirmed"},
		{"hold create us.traveler eu.airline 300 --id us.adjusted", "confirmed"},
		{"hold adjust us.traveler us.adjusted 400 --id us.raise", "confirmed"},
		{"hold capture us.traveler us.adjusted eu.airline 420 us.fees 30 --id us.excess --allow-excess", "confirmed"},
		{"hold create us.traveler eu.airline 50 --id us.exhausted", "confirmed"},
		{"hold capture us.traveler us.exhausted 50 --id us.whole-capture --keep-open", "confirmed"},
		{"hold void us.traveler us.late --id us.reversal --allow-missing", "confirmed"},
		{"account freeze us.traveler --id us.fraud", "confirmed"},
		{"account freeze us.traveler --id us.court", "confirmed"},
		{"account unfreeze us.traveler --id us.ambiguous", "freeze_id_required"},
		{"account unfreeze us.traveler --id us.cleared --freeze-id us.fraud", "confirmed"},
	}
	// writesOfVersion6 are in the fixtures from 7594b97d on.
	writesOfVersion6 = []scriptedWrite{
		{"account create us.checking --currency USD --opening-balance 300", "confirmed"},
		{"account create eu.credit-line --currency USD --opening-balance 1000", "confirmed"},
		{"account create eu.successor --currency USD", "confirmed"},
		{"transaction us.checking eu.airline up-to:500 eu.credit-line eu.airline remainder-of:0 --id us.overdraft", "confirmed"},
		{"transaction eu.credit-line eu.airline 10 us.checking eu.airline up-to:500 --id eu.empty-payer", "confirmed"},
		{"transaction eu.credit-line eu.airline 10 us.checking eu.airline 1 --id eu.uncovered", "insufficient_funds"},
		{"deposit us.checking 90 --id us.rrn-1 --match-any-region --durability two_regions", "confirmed"},
		{"deposit us.checking 90 --id eu.rrn-1 --match-any-region", "confirmed"},
		{"hold create us.checking eu.airline 40 --id us.rrn-2 --match-any-region --durability two_regions", "confirmed"},
		{"hold capture us.checking eu.rrn-2 40 --id eu.rrn-3 --match-any-region", "confirmed"},
		{"account close eu.credit-line --successor eu.successor --id us.closure", "confirmed"},
		{"deposit eu.credit-line 7 --id us.forwarded", "confirmed"},
		{"withdraw eu.credit-line 1 --id eu.after-closure", "account_closed"},
	}
	// Neither region has received the other's writesDuringPartition when the nodes are killed.
	writesDuringPartition = []scriptedWrite{
		{"account freeze us.late-unfreeze --id us.concurrent --timeout 3s", "confirmed"},
		{"account unfreeze us.late-unfreeze --id eu.concurrent --timeout 3s", "confirmed"},
		{"account unfreeze us.late-freeze --id us.concurrent --timeout 3s", "confirmed"},
		{"account freeze us.late-freeze --id eu.concurrent --timeout 3s", "confirmed"},
		{"deposit us.alice 40 --id us.isolated-deposit", "confirmed"},
		{"transfer us.alice eu.shop 5 --id us.isolated", "confirmed"},
		{"deposit eu.shop 60 --id eu.isolated-deposit", "confirmed"},
		{"transfer eu.shop us.fees 7 --id eu.isolated", "confirmed"},
		{"withdraw us.alice 99999 --id eu.no-rights", "rights_unavailable"},
	}
)

// TestRecordRelease adds the fixture of a release. It must run alone, since it replaces the binary under test.
func TestRecordRelease(t *testing.T) {
	if *releaseBinary == "" || *releaseName == "" {
		t.Skip("-release-binary or -release-name is not set")
	}
	buildBinary = func() (string, error) { return *releaseBinary, nil }
	directory, cluster := newReleaseCluster(t)
	topologyPath := filepath.Join(t.TempDir(), "topology.json")
	require.NoError(t, errors.Join(os.Mkdir(cluster.directory, 0o700), os.WriteFile(topologyPath, []byte(releaseTopology), 0o600)))
	cluster.startProcesses(t, "--topology", topologyPath, "--shards", "2")

	writes := slices.Concat(writesBeforeBackup, writesOfVersion4, writesOfVersion6)
	cluster.executeWrites(t, writes)
	// Without --id, the ID is time-ordered, and is stored in another encoding.
	cluster.requireSuccess(t, "transfer", "us.alice", "eu.shop", "3")
	waitUntil(t, "the hold expires", func() bool {
		return strings.Contains(string(cluster.fetchAnswer(t, "hold get us.alice us.expired")), `"expired"`)
	})
	waitUntil(t, "the closed account is empty", func() bool {
		return regexp.MustCompile(`"balance": ?"0"`).Match(cluster.fetchAnswer(t, "account get eu.credit-line --region us"))
	})
	answers := releaseAnswers{Backup: cluster.recordAnswers(t, writes)}
	cluster.requireSuccess(t, "backup", "--region", "us", filepath.Join(directory, releaseBackupName))
	cluster.applyFault(t, "isolate eu")
	cluster.executeWrites(t, writesDuringPartition)
	require.NoError(t, cluster.stopProcesses(syscall.SIGKILL))

	_, resumed := newReleaseCluster(t)
	require.NoError(t, os.CopyFS(resumed.directory, os.DirFS(cluster.directory)))
	resumed.startProcesses(t)
	answers.Data = resumed.recordAnswers(t, slices.Concat(writes, writesDuringPartition))
	content, err := json.Marshal(answers)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, releaseAnswersName), content, 0o600))

	removeRuntimeFiles(t, cluster.directory)
	file, err := os.OpenFile(filepath.Join("testdata/releases", *releaseName+".zip"), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}

// recordAnswers repeats writes, and then reads every account in every region.
func (c *devCluster) recordAnswers(t *testing.T, writes []scriptedWrite) (answers []recordedAnswer) {
	c.waitForConvergence(t)
	var commands []string
	reads := []string{"audit"}
	for _, write := range writes {
		// The short timeout only ends a freeze's wait for the isolated region.
		commands = append(commands, strings.TrimSuffix(write.command, " --timeout 3s"))
		switch words := strings.Fields(write.command); {
		case strings.HasPrefix(write.command, "account create"):
			reads = append(reads, "account get "+words[2], "account entries --all "+words[2])
		case strings.HasPrefix(write.command, "hold create"):
			reads = append(reads, fmt.Sprintf("hold get %s %s", words[2], words[slices.Index(words, "--id")+1]))
		}
	}
	for _, read := range reads {
		for _, region := range c.endpoints.ListRegions() {
			commands = append(commands, read+" --region "+region)
		}
	}
	for _, command := range commands {
		answers = append(answers, recordedAnswer{Command: command, Output: c.fetchAnswer(t, command)})
	}
	return answers
}

// removeRuntimeFiles leaves the disks, the configuration, the archive key and the API tokens.
func removeRuntimeFiles(t *testing.T, dataDirectory string) {
	require.NoError(t, os.Remove(devcluster.GetEndpointsPath(dataDirectory)))
	for _, pattern := range []string{
		"*.log", "dev.lock", "control.json", "console.html", "application-endpoints.json", "credentials/*",
		"*.config/credentials",
	} {
		paths, err := filepath.Glob(filepath.Join(dataDirectory, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			if filepath.Ext(path) != ".token" && filepath.Base(path) != "archive.key" {
				require.NoError(t, os.RemoveAll(path))
			}
		}
	}
}
