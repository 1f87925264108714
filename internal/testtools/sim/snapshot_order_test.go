package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

func newSnapshotRequest(accountIDs ...string) *wire.Request {
	return &wire.Request{Operation: wire.Operation_GET_SNAPSHOT, Accounts: accountIDs}
}

func findAccountOnShard(shard, shardCount int) string {
	for number := 0; ; number++ {
		if accountID := fmt.Sprint("us.payee-", number); ids.GetShard(accountID, shardCount) == shard {
			return accountID
		}
	}
}

func TestSnapshotHasATransferThatWasReadOnAnotherShard(t *testing.T) {
	f := startAPIFixture(t, "us", "eu", func(s *scenario) {
		s.cluster, s.tuning = newCluster(s.topology.Regions, 2, func() int { return 9 }), turn.Tuning{}
		s.tickInterval, s.batchDelay, s.localDelay, s.diskDelay = 5*time.Millisecond, time.Millisecond, time.Millisecond, time.Millisecond
	})
	payeeIDs := []string{findAccountOnShard(0, 2), findAccountOnShard(1, 2)}
	f.confirmWrites(regionUS, `create_account {id: "us.payer" currency: "USD" opening_balance: 2}`,
		fmt.Sprintf(`create_account {id: %q currency: "USD"}`, payeeIDs[0]), fmt.Sprintf(`create_account {id: %q currency: "USD"}`, payeeIDs[1]))
	f.runFor(5 * time.Second)
	home := f.regions[regionEU]
	leaders := home.servers[0].process.host.Leaders
	coordinator, lagging := home.nodes[leaders[2].Node.Index()], home.nodes[leaders[1].Node.Index()]
	require.NotContains(t, []config.NodeID{leaders[0].Node, leaders[1].Node}, coordinator.id)

	f.network.links[coordinator.index][lagging.index].delay = 250 * time.Millisecond
	f.confirmWrites(regionUS, fmt.Sprintf(`transfer {account_id: "us.payer" id: "us.t" payees {to: %q amount: 1} payees {to: %q amount: 1}}`,
		payeeIDs[0], payeeIDs[1]))
	readBalance := func(accountID string) string {
		response := f.callNode(home.nodes[leaders[ids.GetShard(accountID, 2)].Node.Index()], newSnapshotRequest(accountID))
		require.NoError(t, server.ConvertError(response))
		return response.Accounts[0].Balance
	}
	for readBalance(payeeIDs[0]) == "0" {
		f.runFor(time.Millisecond)
	}
	require.Equal(t, "1", readBalance(payeeIDs[1]))
}

// Each freeze follows a deposit, so a state with more freezes than deposits never exists.
func TestSnapshotHasTheFreezesOfItsCut(t *testing.T) {
	r := startClockRun(t, 1)
	var sendPair func()
	sendPair = func() {
		r.startOperation(regionUS, r.formatPayment("deposit", regionUS, 1), func(string) {})
		r.startOperation(regionUS, fmt.Sprintf(`{"freeze_account": {"account_id": "us.payer", "id": %q}}`, r.newID(regionUS)), func(string) {})
		r.scheduleAfter(150*time.Millisecond, sendPair)
	}
	r.options.RouteToLeaders = true // It keeps the order of a pair.
	sendPair()
	frozenCount := 0
	for range 1000 {
		r.sendRequest(r.drawServer(regionUS), newSnapshotRequest("us.payer"), server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
			require.NoError(t, server.ConvertError(response))
			var balance int
			_, err := fmt.Sscan(response.Accounts[0].Balance, &balance)
			require.NoError(t, err)
			require.LessOrEqual(t, len(response.Accounts[0].Freezes), balance-1000)
			frozenCount += min(1, len(response.Accounts[0].Freezes))
		})
		r.runFor(time.Millisecond)
	}
	require.Greater(t, frozenCount, 900)
}

// Hint n has the amount n and follows deposit n, so a state has the hint of its last deposit or of the one before.
func TestSnapshotHasTheHintsOfItsCut(t *testing.T) {
	r := startClockRun(t, 1)
	var amount int64
	var sendPair func()
	sendPair = func() {
		r.startOperation(regionUS, r.formatPayment("deposit", regionUS, 1), func(outcome string) {
			require.Equal(t, "none", outcome)
			amount++
			request := r.newRequest("")
			hint := &pb.PlacementHint{AccountId: "us.payer", Amount: amount, DurationSeconds: 60}
			require.NoError(t, r.regions[regionUS].converter.ConvertPlacementHint(hint, request))
			r.sendRequest(r.drawServer(regionUS), request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
				require.NoError(t, server.ConvertError(response))
				sendPair()
			})
		})
	}
	sendPair()
	hintedCount := 0
	for range 300 {
		r.sendRequest(r.drawServer(regionUS), newSnapshotRequest("us.payer"), server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
			require.NoError(t, server.ConvertError(response))
			var balance, hintAmount int64
			_, err := fmt.Sscan(response.Accounts[0].Balance, &balance)
			require.NoError(t, err)
			for _, hint := range response.Accounts[0].PlacementHints {
				hintAmount, hintedCount = hintAmount+hint.Amount, hintedCount+1
			}
			require.Contains(t, []int64{0, 1}, balance-1000-hintAmount)
		})
		r.runFor(3 * time.Millisecond)
	}
	require.Greater(t, hintedCount, 250)
}

func TestHintDoesNotWaitForItsToken(t *testing.T) {
	r := startClockRun(t, 2)
	r.setBlockedCount(regionEU, 1)
	deposit := r.executeOperation(regionUS, "%s", r.formatPayment("deposit", regionUS, 1))
	request := r.newRequest(deposit.GetWrite().GetConsistencyToken())
	require.NoError(t, r.regions[regionEU].converter.ConvertPlacementHint(&pb.PlacementHint{AccountId: "us.payer", Region: "eu", DurationSeconds: 60}, request))
	require.NotEmpty(t, request.ConsistencyToken)
	require.NoError(t, server.ConvertError(r.callNode(r.drawServer(regionEU), request)))
}
