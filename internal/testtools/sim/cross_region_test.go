package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

func (r *scriptedRun) newWithdrawal(paymentID string, amount int64) *wire.Request {
	return &wire.Request{Operation: wire.Operation_WITHDRAW, Account: r.traffic.getAccountID(0), PaymentId: paymentID, Amount: amount}
}

func requireConfirmed(t *testing.T, response *wire.Response, expectedCrossRegion bool) {
	t.Helper()
	require.Equal(t, wire.Code_OK, response.Code, response.Message)
	require.Equal(t, pb.Reason_none, response.Reason)
	require.Equal(t, expectedCrossRegion, response.CrossRegion)
}

// The delays put the leader's failure before, during and after the arrival of the rights.
func TestBorrowThatTheNextLeaderFinishesIsCrossRegion(t *testing.T) {
	t.Parallel()
	for delay := 20 * time.Millisecond; delay <= 200*time.Millisecond; delay += 30 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			run := startIdleAccounts(t, 1, 1, wholeBalance)
			run.runFor(3 * time.Second) // The preferred leader takes over.
			home := run.regions[regionEU]
			leader, follower := home.nodes[home.placement[0][0].Index()], home.nodes[home.placement[0][2].Index()]
			run.sendRequest(follower, run.newWithdrawal("eu.routed", wholeBalance/2), server.DefaultTimeout,
				func(_ checker.Attempt, response *wire.Response) { requireConfirmed(t, response, true) })
			run.sendRequest(leader, run.newWithdrawal("eu.retried", wholeBalance/2), server.DefaultTimeout,
				func(checker.Attempt, *wire.Response) {})
			run.runFor(delay)
			leader.killProcess()
			run.runFor(2 * time.Second)
			require.Zero(t, run.client.callCount)
			requireConfirmed(t, run.callNode(follower, run.newWithdrawal("eu.retried", wholeBalance/2)), true)
		})
	}
}

func TestLocalPaymentAfterABorrowIsNotCrossRegion(t *testing.T) {
	run := startIdleAccounts(t, 1, 1, wholeBalance)
	target, deposit := run.drawServer(regionEU), run.newWithdrawal("eu.deposit", 1)
	deposit.Operation = wire.Operation_DEPOSIT
	requireConfirmed(t, run.callNode(target, run.newWithdrawal("eu.borrowed", wholeBalance)), true)
	requireConfirmed(t, run.callNode(target, deposit), false)
	requireConfirmed(t, run.callNode(target, run.newWithdrawal("eu.local", 1)), false)
	run.runFor(time.Minute)
	requireConfirmed(t, run.callNode(target, run.newWithdrawal("eu.borrowed", wholeBalance)), true)
	requireConfirmed(t, run.callNode(target, run.newWithdrawal("eu.local", 1)), false)
}
