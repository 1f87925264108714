package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/node/server"
)

func (r *clockRun) sumHostCounters(name string) (sum uint64) {
	for _, target := range r.nodes {
		if target.process != nil {
			sum += target.process.host.GetCounters()[name]
		}
	}
	return sum
}

func (r *clockRun) getPreferredLeader(shard int) *node {
	home := r.regions[regionUS]
	return home.nodes[home.placement[shard][0].Index()]
}

// formatJointPayment returns a transaction in which both accounts pay amount to each other.
func (r *clockRun) formatJointPayment(firstID, secondID string, amount int64) string {
	return fmt.Sprintf(`{"create_transaction": {"id": %q, "legs": [{"from": %[2]q, "to": %[3]q, "amount": 1}, {"from": %[3]q, "to": %[2]q, "amount": %[4]d}]}}`,
		r.newID(regionUS), firstID, secondID, amount)
}

// startTwoShardRun returns one region, and an account with 100 on each of its shards, whose replicas share no node.
func startTwoShardRun(t *testing.T) (r *clockRun, firstID, secondID string) {
	r = newClockRun(t, 1, func(s *scenario) { s.cluster = newCluster(s.topology.Regions, 2, func() int { return 6 }) })
	r.openAccounts()
	firstID, secondID = findAccountOnShard(0, 2), findAccountOnShard(1, 2)
	for _, accountID := range []string{firstID, secondID} {
		r.executeOperation(regionUS, `{"create_account": {"id": %q, "currency": "USD", "opening_balance": 100}}`, accountID)
	}
	require.Equal(t, "none", r.getOutcome(regionUS, r.formatJointPayment(firstID, secondID, 1))) // The decider caches the accounts.
	r.runFor(5 * time.Second)
	return r, firstID, secondID
}

// The reply to the second payer's reservation is lost, and a withdrawal of that money arrives before the repeated request.
func TestRepeatedReservationPassesTheWriteThatItBlocks(t *testing.T) {
	r, firstID, secondID := startTwoShardRun(t)
	decider, participant := r.getPreferredLeader(0), r.getPreferredLeader(1)
	replyPath := &r.network.links[participant.index][decider.index]
	replyPath.blocked, r.regions[regionUS].servers = 1, []*node{decider}
	transaction := r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatJointPayment(firstID, secondID, 100))
	r.runFor(60 * time.Millisecond)
	replyPath.blocked, r.regions[regionUS].servers = 0, []*node{participant}
	withdrawal := r.sendText(regionUS, server.DefaultTimeout, `{"withdraw": {"account_id": %q, "id": "us.cash", "amount": 100}}`, secondID)
	require.Equal(t, "none", r.awaitWrite(transaction).Reason.String())
	require.Equal(t, "insufficient_funds", r.awaitWrite(withdrawal).Reason.String())
	require.Positive(t, r.sumHostCounters("writes_blocked"))
}

func TestAbandonedReservationIsReleasedDuringAnotherShardsOutage(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(r *clockRun, accountIDs []string) {
		require.Equal(t, "none", r.getOutcome(regionUS, r.formatJointPayment(accountIDs[0], accountIDs[1], 1)))
	})
	r.runFor(time.Second)
	transaction, reservations := r.formatJointPayment(accountIDs[0], accountIDs[1], 1), &r.getPreferredLeader(1).process.host.GetLedger(1).Reservations
	r.sendText(regionUS, server.DefaultTimeout, "%s", transaction)
	r.runUntil(time.Second, func() bool { return !reservations.IsEmpty() })
	r.getPreferredLeader(0).killProcess()
	r.runFor(2 * time.Second)
	require.Equal(t, "none", r.getOutcome(regionUS, transaction))
	require.Positive(t, r.sumHostCounters("reservations_abandoned"))
}

func TestPendingCreditsReadOfAReservedAccountNeedsNoOtherShard(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(r *clockRun, accountIDs []string) {
		require.Equal(t, "none", r.getOutcome(regionUS, r.formatJointPayment(accountIDs[0], accountIDs[1], 1)))
	})
	r.runFor(time.Second)
	transaction := r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatJointPayment(accountIDs[0], accountIDs[1], 1))
	var reads []*pendingResult
	for ; transaction.Result == nil; r.runFor(time.Millisecond) {
		reads = append(reads, r.sendText(regionUS, server.DefaultTimeout, `{"get_account": {"id": %q, "allow_pending_credits": true}}`, accountIDs[1]))
	}
	for _, read := range reads {
		require.Nil(t, r.awaitResult(read).GetError())
	}
}
