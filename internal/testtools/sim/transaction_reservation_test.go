package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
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

// The reply with the second payer's refusal is lost.
func TestRepeatedReservationIsRefusedAgain(t *testing.T) {
	r, firstID, secondID := startTwoShardRun(t)
	decider := r.getPreferredLeader(0)
	replyPath := &r.network.links[r.getPreferredLeader(1).index][decider.index]
	r.executeOperation(regionUS, `{"freeze_account": {"account_id": %q, "id": "us.freeze"}}`, secondID)
	replyPath.blocked, r.regions[regionUS].servers = 1, []*node{decider}
	transaction := r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatJointPayment(firstID, secondID, 1))
	r.runFor(60 * time.Millisecond)
	replyPath.blocked = 0
	require.Equal(t, "account_frozen", r.awaitWrite(transaction).Reason.String())
}

// The decider's shard loses its quorum between a confirmation and the delivery of the second payer's part.
func TestSessionReadHasEveryOldPartOrFails(t *testing.T) {
	r, firstID, secondID := startTwoShardRun(t)
	home, reservations := r.regions[regionUS], &r.getPreferredLeader(1).process.host.GetLedger(1).Reservations
	readSession := func() *pb.Result {
		return r.awaitResult(r.sendText(regionUS, server.DefaultTimeout, `{"get_account": {"id": %q, "consistency": "session"}}`, secondID))
	}
	home.servers = []*node{r.getPreferredLeader(0)}
	r.awaitWrite(r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatJointPayment(firstID, secondID, 51)))
	for _, id := range home.placement[0] {
		home.nodes[id.Index()].killProcess()
	}
	home.servers = []*node{r.getPreferredLeader(1)}
	require.NotNil(t, readSession().GetAccount(), "a recent reservation delays no read")
	r.runFor(timing.MaxSessionLag)
	require.False(t, reservations.IsEmpty())
	require.NotNil(t, readSession().GetError())

	for _, id := range home.placement[0] {
		home.nodes[id.Index()].startProcess()
	}
	r.waitUntilRecovered()
	require.Equal(t, "50", readSession().GetAccount().GetBalance())
}

// The first payer has to borrow, but the frozen one refuses before that.
func TestEveryAnswerOfARefusedTransactionHasOneCrossRegion(t *testing.T) {
	r := startClockRun(t, 2)
	farID := r.openPlacedAccount(regionEU, 100)
	r.freezeAccount(regionUS, "us.freeze")
	r.runFor(time.Second)
	transaction := r.formatJointPayment(farID, "us.payer", 1)
	for range 2 {
		answer := r.executeOperation(regionUS, "%s", transaction).GetWrite()
		require.Equal(t, "account_frozen", answer.Reason.String())
		require.False(t, answer.CrossRegion)
	}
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

func TestRetryOfATransactionNeedsNoShardOfAPayee(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(*clockRun, []string) {})
	transaction := fmt.Sprintf(`{"create_transaction": {"id": "us.t", "legs": [{"from": %q, "to": %[3]q, "amount": 1}, {"from": %[2]q, "to": %[3]q, "amount": 1}]}}`,
		accountIDs[0], accountIDs[1], accountIDs[2])
	for range 2 {
		require.Equal(t, "none", r.getOutcome(regionUS, transaction))
	}
}

func TestRefundToALaterPayerNeedsNoShardOfTheFirst(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(r *clockRun, accountIDs []string) {
		r.executeOperation(regionUS, `{"create_transaction": {"id": "us.t", "legs": [{"from": %[3]q, "to": %[1]q, "amount": 1}, {"from": %[2]q, "to": %[1]q, "amount": 1}]}}`,
			accountIDs[0], accountIDs[1], accountIDs[2])
		r.runFor(time.Second)
	})
	refund := fmt.Sprintf(`{"refund": {"account_id": %q, "id": "us.refund", "payer": %q, "payment_id": "us.t", "amount": 1}}`, accountIDs[0], accountIDs[1])
	require.Equal(t, "none", r.getOutcome(regionUS, refund))
}
