package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// Each request follows the confirmation of a transfer whose credit is delayed for longer than a round trip between regions.
func TestRequestsThatOvertakeACredit(t *testing.T) {
	t.Parallel()
	const creditDelay, shardCount = 700 * time.Millisecond, 2
	withdrawal := func(paymentID string, localOnly bool) *wire.Request {
		return &wire.Request{Operation: wire.Operation_WITHDRAW, PaymentId: paymentID, Amount: 100, LocalOnly: localOnly}
	}
	for name, test := range map[string]struct {
		region          int
		request         *wire.Request
		expectedBalance string
	}{
		"read":                  {regionUS, &wire.Request{Operation: wire.Operation_GET_ACCOUNT}, "100"},
		"allow_pending_credits": {regionUS, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, AllowPendingCredits: true}, "0"},
		"list_of_accounts": {regionUS, &wire.Request{
			Operation: wire.Operation_LIST_ACCOUNTS, PageSize: 1000,
			AccountListing: &wire.AccountListing{CutOff: &wire.CutOff{Timestamp: math.MaxInt64}, Partition: &wire.Partition{Index: 1, Count: shardCount}},
		}, "100"},
		"withdrawal":        {regionUS, withdrawal("us.w", false), ""},
		"local_only":        {regionUS, withdrawal("us.w", true), ""},
		"remote_withdrawal": {regionEU, withdrawal("eu.w", false), ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, err := workload.Load("circular")
			require.NoError(t, err)
			// Without a hub, the delay of one link holds the credit. A leader would leave a delayed hub.
			r := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 10, Rate: 1, NodeCount: 6, ShardCount: shardCount},
				func(s *scenario) { s.tuning.MaxDirectNodeCount = 6 })
			home := r.regions[regionUS]
			var accountIDs [shardCount]string
			var leaders [shardCount]*node
			for shard := range accountIDs {
				for index := 0; accountIDs[shard] == "" || ids.GetShard(accountIDs[shard], shardCount) != shard; index++ {
					accountIDs[shard] = fmt.Sprintf("us.pending%d", index)
				}
				leaders[shard] = home.nodes[home.placement[shard][0].Index()]
				requireConfirmed(t, r.callNode(leaders[shard], &wire.Request{Operation: wire.Operation_OPEN, Account: accountIDs[shard], Currency: "USD"}), false)
			}
			transfer := func(paymentID string, amount int64) {
				requireConfirmed(t, r.callNode(leaders[0], &wire.Request{
					Operation: wire.Operation_DEPOSIT, Account: accountIDs[0], PaymentId: paymentID + "-funding", Amount: amount,
				}), false)
				requireConfirmed(t, r.callNode(leaders[0], &wire.Request{
					Operation: wire.Operation_TRANSFER, Account: accountIDs[0], PaymentId: paymentID, Amount: amount,
					Payees: []*pb.Payee{{To: accountIDs[1], Amount: amount}},
				}), false)
			}
			// The first transfer makes the payee's key known to the payer's leader.
			transfer("us.first", 100)
			first := withdrawal("us.first-withdrawal", true)
			first.Account = accountIDs[1]
			requireConfirmed(t, r.callNode(leaders[1], first), false)
			r.runFor(3 * time.Second)

			r.network.links[leaders[0].index][leaders[1].index].addDelay(creditDelay)
			startTime := r.now
			transfer("us.second", 100)
			require.Less(t, r.now-startTime, onTimeLimit)

			target := leaders[1]
			if test.request.Account = accountIDs[1]; test.region != regionUS {
				target = r.drawServer(test.region)
			}
			response := r.callNode(target, test.request)
			require.Equal(t, wire.Code_OK, response.Code, response.Message)
			require.Equal(t, pb.Reason_none, response.Reason)
			if listed := response.AccountPage.DecodeAccounts(); response.AccountPage != nil {
				index := slices.IndexFunc(listed, func(account *pb.AccountBalance) bool { return account.Id == accountIDs[1] })
				require.Equal(t, test.expectedBalance, listed[index].Balance)
			} else if test.expectedBalance != "" {
				require.Equal(t, test.expectedBalance, response.Accounts[0].Shares[regionUS])
			}
		})
	}
}
