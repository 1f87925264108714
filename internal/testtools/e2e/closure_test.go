package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

func newClosure(region, accountID, successorID string) httpRequest {
	return httpRequest{region: region, path: "/v1/accounts/" + accountID + "/closures", body: jsonObject{"id": newID(region), "successor": successorID}}
}

// waitForBalances is requireBalances for balances that a forwarding transfer has yet to reach.
func (c *devCluster) waitForBalances(t *testing.T, expectedBalances map[string]int64) {
	t.Helper()
	waitUntil(t, "the shares have been forwarded", func() bool { return c.clients.CheckBalances(newContext(t), expectedBalances) == nil })
}

func TestClosedAccountForwardsItsBalanceAndLaterCredits(t *testing.T) {
	c, ctx := getSharedCluster(t), newContext(t)
	accountID, successorID, shopID, ledger := c.openAccount(t, "us", 1000), c.openAccount(t, "eu", 0), c.openAccount(t, "us", 0), c.clients["us"]
	cursor := c.getJSON(t, "us", "/v1/changes?cursor=latest")["next_cursor"].(string)
	hold, err := ledger.CreateHold(ctx, accountID, shopID, 100, time.Hour)
	require.NoError(t, err)
	for _, invalidID := range []string{"", accountID, "mars.alice"} {
		response := c.sendHTTP(t, newClosure("us", accountID, invalidID))
		require.Equal(t, http.StatusBadRequest, response.statusCode)
		require.Equal(t, "successor", response.body["details"].(jsonObject)["field"])
	}
	c.requireRefused(t, newClosure("us", accountID, newID("eu")), "account_not_found")
	_, err = c.newScopedClient(t, "no-closures", "--scope payments").CloseAccount(ctx, accountID, successorID)
	require.ErrorContains(t, err, "requires scope payments,freezes")

	closure, err := ledger.CloseAccount(ctx, accountID, successorID, client.WithDurability(pb.Durability_two_regions))
	require.NoError(t, err)
	require.Contains(t, closure.GetRegions().GetApplied(), "us")
	c.waitForBalances(t, map[string]int64{accountID: 100, successorID: 900})
	c.requireRefused(t, newPayment("ap", accountID, "withdrawals", 1), "account_closed")
	c.requireRefused(t, newClosure("sa", successorID, accountID), "successor_closed")
	c.requireConfirmed(t, newPayment("af", accountID, "deposits", 5))
	_, err = ledger.CaptureHold(ctx, accountID, hold.GetId(), 30)
	require.NoError(t, err)
	c.waitForBalances(t, map[string]int64{accountID: 0, successorID: 975, shopID: 30})

	entry := c.getStatementCSV(t, "sa", successorID)[3]
	require.Equal(t, []string{"transfer", accountID, closure.GetId()}, []string{entry[1], entry[3], entry[4]})
	require.Regexp(t, `confirmed +- +transfer +\d+ +`+successorID, c.runCommandLine(t, "payment "+accountID+" "+entry[2]))
	changes, _ := c.readFeed(t, cursor, 100)
	var forwardedSum int64
	for _, change := range changes {
		if change.GetRelatedId() == closure.GetId() {
			forwardedSum += change.GetAmount()
		}
	}
	require.EqualValues(t, 975, forwardedSum)

	require.Contains(t, c.runCommandLine(t, "account close "+accountID+" --id us.second --successor "+shopID), "APPLIED IN")
	require.Regexp(t, `us\.second +\S+ +`+shopID+` +us`, c.runCommandLine(t, "account get "+accountID))
	c.requireConfirmed(t, newPayment("us", accountID, "deposits", 7))
	c.waitForBalances(t, map[string]int64{accountID: 0, successorID: 975, shopID: 37})
}

func TestReplayFundsADebitByALostForwardingTransfer(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	c := startRecordingCluster(t)
	accountID, successorID := c.openAccount(t, "us", 0), c.openAccount(t, "us", 0)
	c.waitForConvergence(t)
	c.applyRegionFault(t, "kill", "eu")
	c.sendAndRecord(t, "deposit", newPayment("us", accountID, "deposits", 100))
	c.sendAndRecord(t, "withdraw", newPayment("us", accountID, "withdrawals", 30))
	c.sendAndRecord(t, "close_account", newClosure("us", accountID, successorID))
	waitUntil(t, "the share has been forwarded", func() bool { return c.getJSON(t, "us", "/v1/accounts/"+successorID)["balance"] == "70" })
	c.sendAndRecord(t, "withdraw", newPayment("us", successorID, "withdrawals", 60))
	c.applyRegionFault(t, "kill", "us")
	c.removeDisks(t, "us-1", "us-2", "us-3")
	c.applyRegionFault(t, "start", "eu")
	c.requireSuccess(t, "restore", "us", "--accept-data-loss")

	require.JSONEq(t, `{"counts": {"applied": 4}, "problems": []}`, string(c.fetchAnswer(t, "replay "+c.writeRecord(t))))
	c.requireSuccess(t, "open", "us")
	c.requireRefused(t, newPayment("us", accountID, "withdrawals", 1), "account_closed")
	c.requireBalances(t, map[string]int64{accountID: 0, successorID: 10})
}
