package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
)

// TestCommandsShowTheBooks covers the SDK and gRPC too, which the commands use.
func TestCommandsShowTheBooks(t *testing.T) {
	c, ctx := getSharedCluster(t), newContext(t)
	ledger, payer, payee := c.clients["us"], c.openAccount(t, "us", 1000), c.openAccount(t, "us", 0)
	requireConfirmed := func(_ any, err error) { require.NoError(t, err) }
	requireConfirmed(ledger.Transfer(ctx, payer, payee, 300, client.WithID("us.order")))
	requireConfirmed(ledger.Refund(ctx, payee, payer, "us.order", 100, client.WithID("us.refund")))
	requireConfirmed(ledger.CreateHold(ctx, payer, payee, 20, time.Hour, client.WithID("us.hold")))
	_, err := ledger.Withdraw(ctx, payer, 900, client.WithID("us.refused"))
	require.ErrorContains(t, err, "insufficient_funds")
	refund, err := ledger.GetPayment(ctx, payee, "us.refund")
	require.NoError(t, err)
	refundTime := refund.GetTime().AsTime().Format(time.RFC3339Nano)
	runCommand := func(arguments ...string) string {
		output, err := newCommand(t, append(arguments, "--data-dir", c.directory, "--timeout", operationTimeout.String())...).Output()
		require.NoError(t, err, "%v: %s", arguments, output)
		return string(output)
	}

	require.Regexp(t, `us\.hold +open +`+payee+` +20 `, runCommand("hold", "list", payer))
	require.Regexp(t, `us\.refund +`+payee+` +100 `, runCommand("payment", payer, "us.order", "--refunds"))
	require.Regexp(t, `insufficient_funds +withdrawal +900 .* 780\n`, runCommand("payment", payer, "us.refused"))
	for _, pageFlag := range []string{"--all", "--page-size=2"} {
		require.Regexp(t, `(?s)us\.refund .*us\.order `, runCommand("account", "entries", payer, "--newest-first", pageFlag))
	}
	changes := runCommand("changes", "--region", "us", "--start", refundTime)
	require.Regexp(t, `(?s)us\.refund .*us\.hold `, changes)
	require.NotContains(t, changes, "transfer")
	waitUntil(t, "the audit is final in all regions", func() bool {
		return strings.HasSuffix(runCommand("audit", "--at", refundTime), "Digests agree in 5 of 5 regions.\nFinal: no region can add a change up to the cut-off.\n")
	})
	require.Contains(t, runCommand("audit", "--at", "9999-01-01", "--region", "eu"), "Not final in eu:")
	requireConfirmed(ledger.VoidHold(ctx, payer, "us.hold"))
}
