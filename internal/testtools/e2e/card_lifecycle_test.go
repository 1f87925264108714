package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// requireWrite returns a function that takes the results of an SDK write, and requires its reason.
func requireWrite(t *testing.T, expected pb.Reason) func(*pb.WriteResponse, error) *pb.WriteResponse {
	return func(response *pb.WriteResponse, err error) *pb.WriteResponse {
		t.Helper()
		if expected == pb.Reason_none {
			require.NoError(t, err)
		}
		require.Equal(t, expected, response.GetReason(), "%v", err)
		return response
	}
}

func TestCardLifecycle(t *testing.T) {
	c := getSharedCluster(t)
	_, cursor := c.readFeed(t, client.LatestCursor, 1)
	guest, hotel, fees := c.openAccount(t, "us", 0), c.openAccount(t, "eu", 0), c.openAccount(t, "us", 0)
	ctx, ledger, requireConfirmed := newContext(t), c.clients["us"], requireWrite(t, pb.Reason_none)
	requireConfirmed(ledger.Deposit(ctx, guest, 1000))
	requireHold := func(holdID string, expected jsonObject) {
		t.Helper()
		require.Subset(t, c.getJSON(t, "us", "/v1/accounts/"+guest+"/holds/"+holdID), expected)
	}

	stay := requireConfirmed(ledger.CreateHold(ctx, guest, hotel, 300, time.Hour))
	extension := requireConfirmed(ledger.AdjustHold(ctx, guest, stay.GetId(), 500, client.WithHoldTimeout(48*time.Hour)))
	require.False(t, extension.GetCrossRegion())
	require.Equal(t, extension.GetTimestamp()+uint64(48*time.Hour), extension.GetHoldDeadline())
	requireWrite(t, pb.Reason_insufficient_funds)(ledger.AdjustHold(ctx, guest, stay.GetId(), 1001))
	freeze := requireConfirmed(ledger.FreezeAccount(ctx, guest))
	requireWrite(t, pb.Reason_account_frozen)(ledger.CaptureHold(ctx, guest, stay.GetId(), 501, client.WithAllowExcess()))
	// eu forwards it to the hold's region.
	requireConfirmed(c.clients["eu"].AdjustHold(ctx, guest, stay.GetId(), 400))
	requireConfirmed(ledger.UnfreezeAccount(ctx, guest, client.WithFreezeID(freeze.GetId())))

	payees := []*pb.Payee{{To: hotel, Amount: 440}, {To: fees, Amount: 10}}
	requireWrite(t, pb.Reason_payee_mismatch)(ledger.CaptureHoldToPayees(ctx, guest, stay.GetId(), payees[1:]))
	checkout := requireConfirmed(c.clients["eu"].CaptureHoldToPayees(ctx, guest, stay.GetId(), payees, client.WithAllowExcess()))
	require.Equal(t, "440", c.getJSON(t, "eu", "/v1/accounts/"+hotel)["balance"])
	requireHold(stay.GetId(), jsonObject{"state": "captured", "amount": "400", "captured": "450", "excess": "50", "released": "0"})
	requireWrite(t, pb.Reason_amount_exceeds_payment)(ledger.Refund(ctx, fees, guest, checkout.GetId(), 11))
	requireConfirmed(ledger.Refund(ctx, fees, guest, checkout.GetId(), 10))

	// The late presentment needs the rights of a deposit in another region.
	fuel := requireConfirmed(ledger.CreateHold(ctx, guest, hotel, 100, time.Millisecond))
	waitUntil(t, "the hold has expired", func() bool { return c.getJSON(t, "us", "/v1/accounts/"+guest)["held"] == "0" })
	requireConfirmed(c.clients["eu"].Deposit(ctx, guest, 40))
	requireWrite(t, pb.Reason_hold_expired)(ledger.CaptureHold(ctx, guest, fuel.GetId(), 100))
	requireConfirmed(ledger.CaptureHold(ctx, guest, fuel.GetId(), 600, client.WithAllowExcess()))
	requireHold(fuel.GetId(), jsonObject{"state": "captured", "amount": "100", "captured": "600", "excess": "600", "released": "100"})

	requireConfirmed(ledger.VoidHold(ctx, guest, "us.reversed", client.WithAllowMissing()))
	c.waitForConvergence(t)
	lookup := httpRequest{region: "eu", path: "/v1/accounts/" + guest + "/payments/us.reversed"}
	require.Equal(t, http.StatusNotFound, c.sendHTTP(t, lookup).statusCode)
	requireWrite(t, pb.Reason_hold_closed)(c.clients["eu"].CreateHold(ctx, guest, hotel, 7, time.Hour, client.WithID("us.reversed")))
	require.Subset(t, c.sendHTTP(t, lookup).body, jsonObject{"kind": "hold", "amount": "7", "reason": "hold_closed"})

	c.requireBalances(t, map[string]int64{guest: 0, hotel: 1040, fees: 0})
	statement, err := ledger.GetStatement(ctx, &pb.GetStatementRequest{AccountId: guest})
	require.NoError(t, err)
	var amounts []int64
	for _, entry := range statement.GetEntries() {
		amounts = append(amounts, entry.GetAmount())
	}
	require.Equal(t, []int64{0, 1000, -450, 10, 40, -600}, amounts)
	changes, _ := c.readFeed(t, cursor, 100)
	consumer := checker.NewFeedConsumer(regions)
	consumer.ApplyChanges(changes)
	for _, accountID := range []string{guest, hotel, fees} {
		account, err := ledger.GetAccount(ctx, accountID)
		require.NoError(t, err)
		require.NoError(t, consumer.CompareAccount(account))
	}
}
