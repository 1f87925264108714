package e2e

import (
	"context"
	"net/http"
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
	cluster := startRecordingCluster(t)
	payer, payee := cluster.openAccount(t, "us", 0), newID("us")
	cluster.sendAndRecord(t, "deposit", newPayment("us", payer, "deposits", 100))
	cluster.waitForConvergence(t)
	recordPath := cluster.writeRecord(t)
	require.Contains(t, cluster.requireFailure(t, "replay", recordPath), "no selected region is closed or restricted")

	cluster.applyRegionFault(t, "kill", "eu")
	cluster.sendAndRecord(t, "create_account", httpRequest{region: "us", path: "/v1/accounts", body: jsonObject{"id": payee, "currency": "USD"}})
	cluster.sendAndRecord(t, "deposit", newPayment("us", payer, "deposits", 900))
	transfer, refusal := newTransfer("us", payer, payee, 700), newPayment("us", payee, "withdrawals", 701)
	refusal.body["local_only"] = true
	lostToken, _ := cluster.sendAndRecord(t, "transfer", transfer)["consistency_token"].(string)
	refusalReason, _ := cluster.sendAndRecord(t, "withdraw", refusal)["reason"].(string)
	cluster.sendAndRecord(t, "withdraw", newPayment("us", payee, "withdrawals", 200))
	slices.Reverse(cluster.lines)
	cluster.applyRegionFault(t, "kill", "us")
	cluster.removeDisks(t, "us-1", "us-2", "us-3")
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

	const notReplayed = "the lost writes have not been replayed in region us"
	require.Contains(t, cluster.requireFailure(t, "open", "us", "--accept-unreplayed"), notReplayed)
	cluster.writeRecord(t, "", "{")
	require.Contains(t, cluster.requireFailure(t, "replay", recordPath), "record.jsonl:2: ")
	cluster.requireBalances(t, map[string]int64{payer: 100})
	unanswered := `{"request": {"deposit": {"account_id": "` + payer + `", "id": "us.unanswered", "amount": 5}}, "answer": null}`
	const orphan = `{"request": {"deposit": {"account_id": "us.absent", "id": "us.orphan", "amount": 5}}, "answer": {"status": "confirmed", "timestamp": 1}}`
	cluster.writeRecord(t, unanswered, orphan)
	output := cluster.requireFailure(t, "replay", recordPath)
	for _, pattern := range []string{`applied +4\n`, `recorded +1\n`, `skipped +1\n`, `record.jsonl:1 .* us.unanswered +unanswered`, `us.orphan +unfunded`} {
		require.Regexp(t, pattern, output)
	}
	require.Contains(t, cluster.requireFailure(t, "open", "us"), notReplayed)
	cluster.writeRecord(t, unanswered)
	cluster.requireFailure(t, "replay", recordPath)
	require.Contains(t, string(cluster.fetchAnswer(t, "status --region us")), `"closed": true`)
	require.Contains(t, string(cluster.fetchAnswer(t, "cluster history")), "mark region us as replayed")
	// Only the last replay counts, since it may have had further lines.
	cluster.writeRecord(t, orphan)
	cluster.requireFailure(t, "replay", recordPath)
	require.Contains(t, cluster.requireFailure(t, "open", "us"), notReplayed)
	cluster.writeRecord(t)
	require.JSONEq(t, `{"counts": {"skipped": 6}, "problems": []}`, string(cluster.fetchAnswer(t, "replay "+recordPath)))
	cluster.requireBalances(t, map[string]int64{payer: 300, payee: 500})

	cluster.requireSuccess(t, "open", "us")
	require.Contains(t, cluster.requireFailure(t, "replay", recordPath), "no selected region is closed or restricted")
	cluster.applyRegionFault(t, "kill", "us")
	cluster.applyRegionFault(t, "start", "us")
	cluster.requireConfirmed(t, transfer)
	cluster.requireBalance(t, "eu", payee, cluster.requireConfirmed(t, newPayment("us", payee, "deposits", 1000)), 1500)
	cluster.requireRefused(t, refusal, refusalReason)
	cluster.requireConfirmed(t, newPayment("eu", payer, "withdrawals", 300))
	cluster.requireBalances(t, map[string]int64{payer: 0, payee: 1500})
}
