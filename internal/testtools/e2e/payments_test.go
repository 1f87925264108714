package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
)

func TestTransferAppearsInEveryRegion(t *testing.T) {
	cluster := getSharedCluster(t)
	payer, payee := cluster.openAccount(t, "us", 100_000), cluster.openAccount(t, "eu", 0)
	transfer := newTransfer("us", payer, payee, 2500)
	token := cluster.requireConfirmed(t, transfer)
	cluster.requireBalance(t, "us", payee, "", 2500)

	for _, region := range regions {
		cluster.requireBalance(t, region, payer, token, 97_500)
		cluster.requireBalance(t, region, payee, token, 2500)
		lookup := cluster.sendHTTP(t, httpRequest{
			region: region, path: fmt.Sprintf("/v1/accounts/%s/payments/%s", payer, transfer.body["id"]),
		})
		require.Equal(t, "confirmed", lookup.body["status"], "in %s: %v", region, lookup.body)
	}
	cluster.requireBalances(t, map[string]int64{payer: 97_500, payee: 2500})
}

func TestWholeBalanceIsSpentAwayFromHome(t *testing.T) {
	cluster := getSharedCluster(t)
	payer, payee := cluster.openAccount(t, "eu", 500_000), cluster.openAccount(t, "af", 0)
	cluster.requireConfirmed(t, newPayment("ap", payer, "deposits", 700))
	cluster.requireRefused(t, newTransfer("sa", payer, payee, 500_701), "insufficient_funds")
	cluster.requireConfirmed(t, newTransfer("sa", payer, payee, 500_700))
	for _, region := range regions {
		cluster.requireRefused(t, newPayment(region, payer, "withdrawals", 1), "insufficient_funds")
	}
	cluster.requireBalances(t, map[string]int64{payer: 0, payee: 500_700})
}

func TestIsolatedRegionPaysWithinItsRights(t *testing.T) {
	cluster := getSharedCluster(t)
	resident, visitor := cluster.openAccount(t, "ap", 100_000), cluster.openAccount(t, "us", 100_000)
	cluster.waitForConvergence(t)
	cluster.applyFault(t, "isolate ap")

	cluster.requireConfirmed(t, newPayment("ap", resident, "deposits", 5000))
	cluster.requireConfirmed(t, newTransfer("ap", resident, visitor, 3000))
	uncovered := newPayment("ap", visitor, "withdrawals", 90_000)
	cluster.requireRefused(t, uncovered, "rights_unavailable")
	token := cluster.requireConfirmed(t, newTransfer("us", visitor, resident, 1000))
	cluster.requireBalance(t, "ap", resident, "", 102_000)
	cluster.requireBalance(t, "eu", resident, token, 101_000)

	cluster.applyFault(t, "heal")
	expectedBalances := map[string]int64{resident: 103_000, visitor: 102_000}
	cluster.requireBalances(t, expectedBalances)
	// The refusal is final for its ID, although the rights are now reachable.
	cluster.requireRefused(t, uncovered, "rights_unavailable")
	cluster.requireRefused(t, uncovered.withRegion("us"), "rights_unavailable")
	cluster.requireBalances(t, expectedBalances)
}

func TestRetryInAnyRegionHasNoSecondEffect(t *testing.T) {
	cluster := getSharedCluster(t)
	payer, payee := cluster.openAccount(t, "us", 100_000), cluster.openAccount(t, "sa", 0)
	initialCount := cluster.waitForConvergence(t).GetPaymentCount()

	// eu owns the ID but is not the first region to receive it.
	transfer := newTransfer("eu", payer, payee, 400)
	for _, region := range regions {
		cluster.requireConfirmed(t, transfer.withRegion(region))
		cluster.requireBalance(t, region, payee, "", 400)
	}
	paymentID, _ := transfer.body["id"].(string)
	for _, regionClient := range cluster.clients {
		response, err := regionClient.Transfer(t.Context(), payer, payee, 400, client.WithID(paymentID))
		require.NoError(t, err)
		require.Equal(t, client.Confirmed, response.GetStatus())
		_, err = regionClient.Transfer(t.Context(), payer, payee, 401, client.WithID(paymentID))
		require.ErrorIs(t, err, client.ErrConflict)
	}
	transfer.body["amount"] = "401"
	require.Equal(t, http.StatusConflict, cluster.sendHTTP(t, transfer).statusCode)

	audit := cluster.requireBalances(t, map[string]int64{payer: 99_600, payee: 400})
	require.Equal(t, initialCount+1, audit.GetPaymentCount())
}
