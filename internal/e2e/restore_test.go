package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
)

func (c *devCluster) applyRegionFault(t *testing.T, action, region string) {
	for _, suffix := range []string{"-1", "-2", "-3"} {
		c.applyFault(t, action+" "+region+suffix)
	}
}

// requireFailure returns the output of a command that must exit with an error.
func (c *devCluster) requireFailure(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := newCommand(t, append(arguments, "--data-dir", c.directory)...).CombinedOutput()
	require.Error(t, err, "%v: %s", arguments, output)
	return string(output)
}

func TestRestoreReplayAndOpen(t *testing.T) {
	directory, cluster := newReleaseCluster(t)
	topologyPath, recordPath := filepath.Join(directory, "topology.json"), filepath.Join(directory, "record.jsonl")
	require.NoError(t, errors.Join(os.Mkdir(cluster.directory, 0o700), os.WriteFile(topologyPath, []byte(releaseTopology), 0o600)))
	cluster.startProcesses(t, "--topology", topologyPath, "--shards", "2")
	var lines []string
	sendAndRecord := func(operation string, request httpRequest) jsonObject {
		body := maps.Clone(request.body)
		if segments := strings.Split(request.path, "/"); len(segments) > 3 {
			body["account_id"] = segments[3]
		}
		answer := cluster.sendHTTP(t, request).body
		line, err := json.Marshal(jsonObject{"request": jsonObject{operation: body}, "answer": answer})
		require.NoError(t, err)
		lines = append(lines, string(line))
		return answer
	}
	writeRecord := func(extraLines ...string) {
		require.NoError(t, os.WriteFile(recordPath, []byte(strings.Join(append(extraLines, lines...), "\r\n")), 0o600))
	}
	payer, payee := cluster.openAccount(t, "us", 0), newID("us")
	sendAndRecord("deposit", newPayment("us", payer, "deposits", 100))
	cluster.waitForConvergence(t)
	writeRecord()
	require.Contains(t, cluster.requireFailure(t, "replay", recordPath), "no region has been restored")

	cluster.applyRegionFault(t, "kill", "eu")
	sendAndRecord("create_account", httpRequest{region: "us", path: "/v1/accounts", body: jsonObject{"id": payee, "currency": "USD"}})
	sendAndRecord("deposit", newPayment("us", payer, "deposits", 900))
	transfer, refusal := newTransfer("us", payer, payee, 700), newPayment("us", payee, "withdrawals", 701)
	refusal.body["local_only"] = true
	lostToken, _ := sendAndRecord("transfer", transfer)["consistency_token"].(string)
	refusalReason, _ := sendAndRecord("withdraw", refusal)["reason"].(string)
	sendAndRecord("withdraw", newPayment("us", payee, "withdrawals", 200))
	slices.Reverse(lines)
	cluster.applyRegionFault(t, "kill", "us")
	for _, name := range []string{"us-1", "us-2", "us-3"} {
		require.NoError(t, os.RemoveAll(filepath.Join(cluster.directory, name)))
	}
	cluster.applyRegionFault(t, "start", "eu")
	cluster.requireSuccess(t, "restore", "us", "--accept-data-loss")

	// The region stays closed across a restart, also for a forwarded write.
	cluster.applyRegionFault(t, "kill", "us")
	cluster.applyRegionFault(t, "start", "us")
	cluster.requireBalances(t, map[string]int64{payer: 100})
	require.Contains(t, string(cluster.fetchAnswer(t, "status --region us")), `"closed": true`)
	for region, ledger := range cluster.clients {
		waitUntil(t, region+" reports that us is closed", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := ledger.Withdraw(ctx, payer, 100, client.WithID("us.too-early"))
			require.Error(t, err)
			return strings.Contains(err.Error(), "region us is closed after a restore")
		})
		response := cluster.sendHTTP(t, httpRequest{region: region, path: "/v1/accounts/" + payer, consistencyToken: lostToken})
		require.Equal(t, http.StatusBadRequest, response.statusCode)
	}

	writeRecord("", "{")
	require.Contains(t, cluster.requireFailure(t, "replay", recordPath), "record.jsonl:2: ")
	cluster.requireBalances(t, map[string]int64{payer: 100})
	writeRecord(`{"request": {"deposit": {"account_id": "` + payer + `", "id": "us.unanswered", "amount": 5}}, "answer": null}`)
	output := cluster.requireFailure(t, "replay", recordPath)
	for _, pattern := range []string{`applied +4\n`, `recorded +1\n`, `skipped +1\n`, `record.jsonl:1 .* us.unanswered +unanswered`} {
		require.Regexp(t, pattern, output)
	}
	writeRecord()
	require.JSONEq(t, `{"counts": {"skipped": 6}, "problems": []}`, string(cluster.fetchAnswer(t, "replay "+recordPath)))
	cluster.requireBalances(t, map[string]int64{payer: 300, payee: 500})

	cluster.requireSuccess(t, "open", "us")
	cluster.applyRegionFault(t, "kill", "us")
	cluster.applyRegionFault(t, "start", "us")
	cluster.requireConfirmed(t, transfer)
	cluster.requireBalance(t, "eu", payee, cluster.requireConfirmed(t, newPayment("us", payee, "deposits", 1000)), 1500)
	cluster.requireRefused(t, refusal, refusalReason)
	cluster.requireConfirmed(t, newPayment("eu", payer, "withdrawals", 300))
	cluster.requireBalances(t, map[string]int64{payer: 0, payee: 1500})
}
