package e2e

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
)

// recordingCluster has the regions us and eu with two shards, and keeps the clients' record.
type recordingCluster struct {
	*devCluster
	parentDirectory string
	lines           []string
}

func startRecordingCluster(t *testing.T) *recordingCluster {
	directory, cluster := newReleaseCluster(t)
	topologyPath := filepath.Join(directory, "topology.json")
	require.NoError(t, errors.Join(os.Mkdir(cluster.directory, 0o700), os.WriteFile(topologyPath, []byte(releaseTopology), 0o600)))
	cluster.startProcesses(t, "--topology", topologyPath, "--shards", "2")
	return &recordingCluster{devCluster: cluster, parentDirectory: directory}
}

func (c *recordingCluster) sendAndRecord(t *testing.T, operation string, request httpRequest) jsonObject {
	body := maps.Clone(request.body)
	if segments := strings.Split(request.path, "/"); len(segments) > 3 {
		body["account_id"] = segments[3]
	}
	answer := c.sendHTTP(t, request).body
	line, err := json.Marshal(jsonObject{"request": jsonObject{operation: body}, "answer": answer})
	require.NoError(t, err)
	c.lines = append(c.lines, string(line))
	return answer
}

// writeRecord returns the path of a file with extraLines and the record.
func (c *recordingCluster) writeRecord(t *testing.T, extraLines ...string) string {
	path := filepath.Join(c.parentDirectory, "record.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(append(extraLines, c.lines...), "\r\n")), 0o600))
	return path
}

func TestReplayAcrossClosedRegions(t *testing.T) {
	c := startRecordingCluster(t)
	payer, payee, archivePath := c.openAccount(t, "us", 100), newID("eu"), filepath.Join(c.parentDirectory, "archive")
	c.waitForConvergence(t)
	c.requireSuccess(t, "backup", "--region", "us", archivePath)

	// Each debit borrows. The first withdrawal has the money at once, and would leave none for the transfers before it.
	c.sendAndRecord(t, "create_account", httpRequest{region: "eu", path: "/v1/accounts", body: jsonObject{"id": payee, "currency": "USD"}})
	c.sendAndRecord(t, "transfer", newTransfer("eu", payer, payee, 100))
	c.sendAndRecord(t, "transfer", newTransfer("eu", payee, payer, 100))
	c.sendAndRecord(t, "withdraw", newPayment("us", payer, "withdrawals", 100))
	c.sendAndRecord(t, "deposit", newPayment("eu", payer, "deposits", 70))
	transfer := newTransfer("us", payer, payee, 70)
	c.sendAndRecord(t, "transfer", transfer)
	c.sendAndRecord(t, "withdraw", newPayment("eu", payee, "withdrawals", 30))
	for _, region := range []string{"us", "eu"} {
		c.applyRegionFault(t, "kill", region)
		c.removeDisks(t, region+"-1", region+"-2", region+"-3")
	}
	c.requireSuccess(t, "restore", "us", "eu", "--from", archivePath, "--keep-credentials", "--accept-data-loss")
	c.requireBalances(t, map[string]int64{payer: 100})

	require.JSONEq(t, `{"counts": {"applied": 7}, "problems": []}`, string(c.fetchAnswer(t, "replay "+c.writeRecord(t))))
	c.requireSuccess(t, "open", "us", "eu")
	c.requireConfirmed(t, transfer)
	c.requireBalances(t, map[string]int64{payer: 0, payee: 40})
}

func (c *devCluster) removeDisks(t *testing.T, nodeNames ...string) {
	for _, name := range nodeNames {
		require.NoError(t, os.RemoveAll(filepath.Join(c.directory, name)))
	}
}

func TestDevRestoreUsesTheIntactPartOfADisk(t *testing.T) {
	c := startRecordingCluster(t)
	var accountIDs [2]string
	for accountIDs[0] == "" || accountIDs[1] == "" {
		accountID := c.openAccount(t, "us", 0)
		accountIDs[ids.GetShard(accountID, len(accountIDs))] = accountID
	}
	c.waitForConvergence(t)
	c.applyRegionFault(t, "kill", "eu")
	// Every later commit needs us-1.
	c.applyFault(t, "kill us-3")
	for _, accountID := range accountIDs {
		c.sendAndRecord(t, "deposit", newPayment("us", accountID, "deposits", 100))
	}
	c.applyFault(t, "kill us-2")
	c.applyFault(t, "kill us-1")
	c.removeDisks(t, "us-2", "us-3")
	require.NoError(t, os.Remove(filepath.Join(c.directory, "us-1", "wal.manifest")))
	require.NoError(t, os.RemoveAll(filepath.Join(c.directory, "us-1", history.GetStreamFileName(0, 0))))
	c.applyRegionFault(t, "start", "eu")

	require.Contains(t, c.requireFailure(t, "restore", "us", "--accept-data-loss", "--record", c.writeRecord(t, "{")), "--record: ")
	output, err := newCommand(t, "restore", "us", "--accept-data-loss", "--record", c.writeRecord(t), "--data-dir", c.directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `Salvaged [1-9]\d* bytes from the disk of us-1, but not the rest: `, string(output))
	c.requireBalances(t, map[string]int64{accountIDs[1]: 100})
	c.requireSuccess(t, "replay", c.writeRecord(t))
	c.requireSuccess(t, "open", "us")
	c.requireBalances(t, map[string]int64{accountIDs[0]: 100, accountIDs[1]: 100})
}
