package e2e

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/bench"
)

func TestDurabilityInTwoRegions(t *testing.T) {
	c := getSharedCluster(t)
	payerID, payeeID := c.openAccount(t, "us", 1000), c.openAccount(t, "us", 0)
	transfer := newTransfer("us", payerID, payeeID, 7)
	transfer.body["durability"] = "three_regions"
	require.Contains(t, c.sendHTTP(t, transfer).body["message"], `durability "three_regions": expected one_region or two_regions`)

	transfer.body["durability"] = "two_regions"
	c.applyFault(t, "isolate us")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := c.clients["us"].Transfer(ctx, payerID, payeeID, 7, client.WithID(transfer.body["id"].(string)), client.WithDurability(client.TwoRegions))
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	c.requireBalance(t, "us", payeeID, "", 7)
	c.applyFault(t, "heal")
	response := c.sendHTTP(t, transfer)
	require.Equal(t, http.StatusOK, response.statusCode)
	regions := response.body["replicated_regions"].([]any)
	require.Equal(t, "us", regions[0])
	c.requireBalance(t, regions[1].(string), payeeID, "", 7)

	endpoints, accounts := filepath.Join(c.directory, "endpoints.json"), filepath.Join(t.TempDir(), "accounts.csv")
	runCommand := func(arguments ...string) []byte {
		output, err := newCommand(t, append(arguments, "--endpoints", endpoints)...).Output()
		require.NoError(t, err, "%s", output)
		return output
	}
	require.Regexp(t, `REPLICATED IN\nus \w+`, string(runCommand("deposit", payerID, "1", "--durability", "two_regions")))
	require.NoError(t, os.WriteFile(accounts, []byte("id,currency,opening_balance\n"+newID("us")+",USD,0\n"), 0o600))
	startCount := sumValues(c.fetchCounter(t, "durability_waits"))
	runCommand("import", accounts, "--durability", "two_regions")
	require.Greater(t, sumValues(c.fetchCounter(t, "durability_waits")), startCount)

	var report bench.Report
	require.NoError(t, json.Unmarshal(runCommand("bench", "--workload", "retail", "--accounts", "200", "--rate", "100", "--duration", "1s",
		"--interface", "json", "--two-regions-share", "0.5", "--json"), &report))
	require.Positive(t, report.PerClass["two_regions"].ConfirmedCount)
	require.Less(t, report.PerClass["two_regions"].PaymentCount, report.PaymentCount)
	require.Zero(t, report.PerClass["two_regions"].LocalShare)
	c.waitForConvergence(t)
}

func sumValues(values []uint64) (sum uint64) {
	for _, value := range values {
		sum += value
	}
	return sum
}
