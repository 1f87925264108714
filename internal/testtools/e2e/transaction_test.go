package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/testtools/bench"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// newOverdraft returns a transaction in which creditID pays what payerID lacks.
func newOverdraft(payerID, creditID, payeeID string, amount int64) httpRequest {
	return httpRequest{region: "us", path: "/v1/transactions", body: jsonObject{"id": newID("us"), "legs": []jsonObject{
		{"from": payerID, "to": payeeID, "amount": formatAmount(amount), "up_to": true}, {"from": creditID, "to": payeeID, "remainder_of": 0},
	}}}
}

// describeLegs returns the amounts in the JSON answer of a transaction, and its rights_unreachable.
func describeLegs(answer jsonObject) (description string) {
	transaction := answer["transaction"].(jsonObject)
	for _, leg := range transaction["legs"].([]any) {
		description += fmt.Sprint(leg.(jsonObject)["amount"], " ")
	}
	return fmt.Sprint(description, transaction["rights_unreachable"])
}

func TestTransactionIsATransferOfEachPayer(t *testing.T) {
	c, ctx := getSharedCluster(t), newContext(t)
	payerID, creditID, shopID, ledger := c.openAccount(t, "us", 60), c.openAccount(t, "eu", 500), c.openAccount(t, "us", 0), c.clients["us"]
	cursor := c.getJSON(t, "us", "/v1/changes?cursor=latest")["next_cursor"].(string)
	overdraft := newOverdraft(payerID, creditID, shopID, 100)
	transactionID, token := overdraft.body["id"].(string), c.requireConfirmed(t, overdraft)
	require.Equal(t, "460", c.sendHTTP(t, httpRequest{region: "af", path: "/v1/accounts/" + creditID + "?consistency=session", consistencyToken: token}).body["balance"])
	c.requireConfirmed(t, newPayment("us", payerID, "deposits", 1000))
	for _, region := range []string{"us", "ap"} {
		require.Equal(t, "60 40 false", describeLegs(c.sendHTTP(t, overdraft.withRegion(region)).body))
	}
	require.Equal(t, "60 40 false", describeLegs(c.getJSON(t, "us", "/v1/accounts/"+creditID+"/payments/"+transactionID)))
	c.waitForConvergence(t)
	require.Contains(t, c.getStatementCSV(t, "sa", creditID)[3], "-40")
	changes, _ := c.readFeed(t, cursor, 100)
	amounts := map[string]int64{}
	for _, change := range changes {
		if change.GetId() == transactionID {
			amounts[change.GetAccountId()] += change.GetAmount()
		}
	}
	require.Equal(t, map[string]int64{payerID: 60, creditID: 40}, amounts)

	_, err := ledger.Refund(ctx, shopID, creditID, transactionID, 41)
	require.ErrorContains(t, err, "amount_exceeds_payment")
	_, err = ledger.Refund(ctx, shopID, creditID, transactionID, 40)
	require.NoError(t, err)
	transfer := newTransfer("us", creditID, shopID, 40)
	transfer.body["id"] = transactionID
	require.Equal(t, http.StatusConflict, c.sendHTTP(t, transfer).statusCode)

	legs := []*pb.Leg{{From: payerID, To: shopID, Amount: 1}, {From: creditID, To: shopID, Amount: 2}}
	_, err = c.newScopedClient(t, "no-payments", "--scope funding").CreateTransaction(ctx, legs)
	require.ErrorContains(t, err, "requires scope payments")
	require.Regexp(t, `up-to:5 +5 +USD`, c.runCommandLine(t, fmt.Sprintf("transaction %s %s up-to:5 %s %[2]s remainder-of:0", payerID, shopID, creditID)))
	_, err = ledger.FreezeAccount(ctx, creditID)
	require.NoError(t, err)
	_, err = ledger.CreateTransaction(ctx, legs)
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, "account_frozen in leg 1")
	c.requireBalances(t, map[string]int64{payerID: 995, creditID: 500, shopID: 65})
}

func TestIsolatedRegionConfirmsTransactionsWithinItsShares(t *testing.T) {
	c := getSharedCluster(t)
	payerID, creditID, shopID := c.openAccount(t, "us", 0), c.openAccount(t, "us", 0), c.openAccount(t, "us", 0)
	c.waitForConvergence(t)
	c.applyFault(t, "isolate us")
	for _, deposit := range []httpRequest{newPayment("us", payerID, "deposits", 60), newPayment("us", creditID, "deposits", 50), newPayment("eu", payerID, "deposits", 1000)} {
		c.requireConfirmed(t, deposit)
	}
	refused := newOverdraft(payerID, creditID, shopID, 111)
	c.requireRefused(t, refused, "rights_unavailable")
	require.Equal(t, "60 40 true", describeLegs(c.sendHTTP(t, newOverdraft(payerID, creditID, shopID, 100)).body))
	localOverdraft := newOverdraft(payerID, creditID, shopID, 3)
	localOverdraft.body["local_only"] = true
	require.Equal(t, "0 3 true", describeLegs(c.sendHTTP(t, localOverdraft).body), "the payer has 1000 in eu, which us has not applied")
	c.applyFault(t, "heal")
	c.requireRefused(t, refused, "rights_unavailable")
	c.requireBalances(t, map[string]int64{payerID: 1000, creditID: 7, shopID: 103})
}

func TestBenchSendsTransactionsThroughEveryInterface(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	c := getSharedCluster(t)
	for _, name := range []bench.Interface{bench.InterfaceSDK, bench.InterfaceGRPC, bench.InterfaceJSON} {
		output, err := newCommand(t, "bench", "--workload", "transactions", "--accounts", "200", "--rate", "200", "--duration", "1s",
			"--interface", string(name), "--json", "--endpoints", devcluster.GetEndpointsPath(c.directory)).Output()
		require.NoError(t, err, "%s", output)
		var report bench.Report
		require.NoError(t, json.Unmarshal(output, &report))
		require.Positive(t, report.PerClass["transaction"].ConfirmedCount, name)
	}
}

func TestReplayOfTransactionsKeepsTheirAmounts(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	c := startRecordingCluster(t)
	var payerIDs [2]string
	for payerIDs[0] == "" || payerIDs[1] == "" {
		accountID := c.openAccount(t, "us", 100)
		payerIDs[ids.GetShard(accountID, len(payerIDs))] = accountID
	}
	shopID := c.openAccount(t, "us", 0)
	newLocalOverdraft := func(amount int64) httpRequest {
		request := newOverdraft(payerIDs[0], payerIDs[1], shopID, amount)
		request.body["local_only"] = true
		return request
	}
	c.sendAndRecord(t, "create_transaction", newLocalOverdraft(40))
	c.waitForConvergence(t)
	c.applyRegionFault(t, "kill", "eu")
	lost, refused := newLocalOverdraft(90), newLocalOverdraft(71)
	c.sendAndRecord(t, "create_transaction", lost)
	c.sendAndRecord(t, "create_transaction", refused)
	c.sendAndRecord(t, "create_transaction", newLocalOverdraft(5))
	c.applyRegionFault(t, "kill", "us")
	c.removeDisks(t, "us-1", "us-2", "us-3")
	c.applyRegionFault(t, "start", "eu")
	c.requireSuccess(t, "restore", "us", "--accept-data-loss")

	// With this deposit, the lost transactions would have other amounts if they were decided again.
	recordPath := c.writeRecord(t, `{"request": {"deposit": {"account_id": "`+payerIDs[0]+`", "id": "us.added", "amount": 500}},`+
		fmt.Sprintf(`"answer": {"status": "confirmed", "timestamp": %s}}`, c.parseTimestamp(t, 1)))
	require.JSONEq(t, `{"counts": {"applied": 3, "recorded": 1, "skipped": 1}, "problems": []}`, string(c.fetchAnswer(t, "replay "+recordPath)))
	require.JSONEq(t, `{"counts": {"skipped": 5}, "problems": []}`, string(c.fetchAnswer(t, "replay "+recordPath)))
	c.requireSuccess(t, "open", "us")
	require.Equal(t, "60 30 true", describeLegs(c.sendHTTP(t, lost).body))
	c.requireRefused(t, refused, "rights_unavailable")
	c.requireBalances(t, map[string]int64{payerIDs[0]: 500, payerIDs[1]: 65, shopID: 135})
}

// parseTimestamp returns that of the answer in the record's line with lineIndex.
func (c *recordingCluster) parseTimestamp(t *testing.T, lineIndex int) string {
	var line struct{ Answer struct{ Timestamp string } }
	require.NoError(t, json.Unmarshal([]byte(c.lines[lineIndex]), &line))
	return line.Answer.Timestamp
}
