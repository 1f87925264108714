package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// pendingResult is that of an operation that was sent once. Result is nil until the answer.
type pendingResult struct{ *pb.Result }

func (r *clockRun) sendText(region int, timeout time.Duration, format string, arguments ...any) *pendingResult {
	operation, pending := new(pb.Operation), new(pendingResult)
	require.NoError(r.t, protojson.Unmarshal(fmt.Appendf(nil, format, arguments...), operation))
	r.sendOperation(region, operation, "", timeout, func(_ checker.Attempt, result *pb.Result) { pending.Result = result })
	return pending
}

func (r *clockRun) awaitResult(pending *pendingResult) *pb.Result {
	r.runUntil(time.Minute, func() bool { return pending.Result != nil })
	return pending.Result
}

// awaitWrite requires an outcome.
func (r *clockRun) awaitWrite(pending *pendingResult) *pb.WriteResponse {
	r.t.Helper()
	require.Nil(r.t, r.awaitResult(pending).GetError())
	return pending.GetWrite()
}

// openPlacedAccount returns the ID of a new account whose rights stay in region.
func (r *clockRun) openPlacedAccount(region int, balance int64) string {
	accountID := r.newID(region)
	r.requireWrite(region, pb.Reason_none, `{"create_account": {"id": %q, "currency": "USD", "opening_balance": %d, "rights_regions": [%q]}}`,
		accountID, balance, r.cluster.Regions[region].Name)
	return accountID
}

func (r *clockRun) formatSweep(payerID string) string {
	return fmt.Sprintf(`{"create_transaction": {"id": %q, "legs": [{"from": %q, "to": "us.shop", "amount": %d, "up_to": true}]}}`, r.newID(regionUS), payerID, sweepAmount)
}

func (r *clockRun) formatOverdraft(payerID, creditID string, amount int64) string {
	return fmt.Sprintf(`{"create_transaction": {"id": %q, "legs": [{"from": %q, "to": "us.shop", "amount": %d, "up_to": true}, `+
		`{"from": %q, "to": "us.shop", "remainder_of": 0}]}}`, r.newID(regionUS), payerID, amount, creditID)
}

// repeatWhilePending sends the operation of format, with a new ID each time, until pending has its result.
func (r *clockRun) repeatWhilePending(pending *pendingResult, region int, format, accountID string) {
	for pending.Result == nil {
		r.sendText(region, server.DefaultTimeout, format, accountID, r.newID(region))
		r.runFor(10 * time.Millisecond)
	}
}

// The region eu passes the barrier of the sweep long before ap. A deposit there then precedes a withdrawal here.
func TestSweepMovesNoLessThanTheLowestBalance(t *testing.T) {
	r := startClockRun(t, 4)
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 40 * time.Millisecond {
		payerID := r.openPlacedAccount(regionUS, 100)
		r.runFor(500 * time.Millisecond)
		sweep := r.sendText(regionUS, 5*time.Second, "%s", r.formatSweep(payerID))
		r.runFor(delay)
		r.requireWrite(regionAP, pb.Reason_none, `{"deposit": {"account_id": %q, "id": "ap.deposit", "amount": 100}}`, payerID)
		withdrawal := r.sendText(regionUS, 5*time.Second, `{"withdraw": {"account_id": %q, "id": "us.withdrawal", "amount": 100}}`, payerID)
		require.GreaterOrEqual(t, r.awaitWrite(sweep).Transaction.Legs[0].Amount, int64(100), "delay %v", delay)
		r.awaitWrite(withdrawal)
	}
}

// Each barrier of the sweep has a withdrawal, unless those wait for it.
func TestSweepEmptiesAnAccountDuringAStreamOfDebits(t *testing.T) {
	r := startClockRun(t, 2)
	for _, localOnly := range []bool{false, true} {
		payerID := r.openPlacedAccount(regionUS, 100_000)
		r.runFor(500 * time.Millisecond)
		sweep := r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatSweep(payerID))
		r.repeatWhilePending(sweep, regionUS, `{"withdraw": {"account_id": %q, "id": %q, "amount": 1, "local_only": `+fmt.Sprint(localOnly)+`}}`, payerID)
		require.Greater(t, r.awaitWrite(sweep).Transaction.Legs[0].Amount, int64(99_000))
		require.Equal(t, "0", r.executeOperation(regionUS, `{"get_account": {"id": %q}}`, payerID).GetAccount().GetBalance())
	}
}

// The two payers always have 100 together. It moves to the first one, and with returnDelay back again.
func TestOverdraftIsNotRefusedWhileItsMoneyMovesBetweenThePayers(t *testing.T) {
	r := startClockRun(t, 2)
	for _, returnDelay := range []time.Duration{0, 200 * time.Millisecond, 280 * time.Millisecond} {
		for delay := 60 * time.Millisecond; delay < 300*time.Millisecond; delay += 40 * time.Millisecond {
			payerID, creditID := r.openPlacedAccount(regionEU, 0), r.openPlacedAccount(regionEU, 100)
			r.runFor(500 * time.Millisecond)
			overdraft := r.sendText(regionUS, 5*time.Second, "%s", r.formatOverdraft(payerID, creditID, 100))
			r.runFor(delay)
			const transfer = `{"transfer": {"account_id": %q, "id": "eu.move", "payees": [{"to": %q, "amount": 100}]}}`
			if r.sendText(regionEU, 5*time.Second, transfer, creditID, payerID); returnDelay > 0 {
				r.runFor(returnDelay)
				r.sendText(regionEU, 5*time.Second, transfer, payerID, creditID)
			}
			require.Equal(t, "none", r.awaitWrite(overdraft).Reason.String(), "delays %v and %v", delay, returnDelay)
		}
	}
}

func TestUncoveredOverdraftIsRefusedDuringAStreamOfSmallCredits(t *testing.T) {
	r := startClockRun(t, 2)
	payerID, creditID := r.openPlacedAccount(regionUS, 0), r.openPlacedAccount(regionUS, 100)
	overdraft := r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatOverdraft(payerID, creditID, 100_000))
	r.repeatWhilePending(overdraft, regionUS, `{"deposit": {"account_id": %q, "id": %q, "amount": 1}}`, payerID)
	require.Equal(t, "insufficient_funds", r.awaitWrite(overdraft).Reason.String())
}

func TestShortfallInAPartitionLeavesNoKnownMoney(t *testing.T) {
	r := startClockRun(t, 2)
	creditID, localID := r.openPlacedAccount(regionUS, 500), r.openPlacedAccount(regionUS, 30)
	splitID := r.openPlacedAccount(regionEU, 600)
	r.runFor(2 * time.Second)
	r.setBlockedCount(regionEU, 1)
	r.runFor(2 * time.Second)
	r.requireWrite(regionUS, pb.Reason_none, `{"deposit": {"account_id": %q, "id": "us.deposit", "amount": 400}}`, splitID)

	require.Equal(t, "rights_unavailable", r.getOutcome(regionUS, r.formatOverdraft(splitID, creditID, 800)))
	sweep := r.formatSweep(splitID)
	require.Equal(t, codes.Unavailable.String(), r.getOutcome(regionUS, sweep))
	covered := r.executeOperation(regionUS, "%s", r.formatOverdraft(localID, creditID, 100)).GetWrite().GetTransaction()
	require.EqualValues(t, 70, covered.Legs[1].Amount)
	require.True(t, covered.RightsUnreachable)

	r.setBlockedCount(regionEU, 0)
	r.runFor(convergenceLimit)
	require.EqualValues(t, 1000, r.executeOperation(regionUS, "%s", sweep).GetWrite().GetTransaction().Legs[0].Amount)
}

// startRefusedOverdraft returns a payer with all its rights in eu, and a transaction in us that borrows them and is then refused.
func startRefusedOverdraft(t *testing.T) (r *clockRun, overdraft *pendingResult) {
	r = startClockRun(t, 2)
	r.executeOperation(regionEU, `{"create_account": {"id": "eu.alice", "currency": "USD", "opening_balance": 1000}}`)
	creditID := r.openPlacedAccount(regionUS, 50)
	r.runFor(2 * time.Second)
	require.Equal(t, "1000", r.getRightsOfEU("eu.alice"))
	overdraft = r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatOverdraft("eu.alice", creditID, 2000))
	r.runUntil(time.Second, func() bool { return r.getRightsOfEU("eu.alice") == "0" })
	return r, overdraft
}

// getRightsOfEU returns the share of eu, as that region knows it.
func (r *clockRun) getRightsOfEU(accountID string) string {
	return r.awaitResult(r.sendText(regionEU, server.DefaultTimeout, `{"get_account": {"id": %q}}`, accountID)).GetAccount().GetRights()["eu"]
}

func TestRefusedTransactionReturnsItsRights(t *testing.T) {
	r, overdraft := startRefusedOverdraft(t)
	require.Equal(t, "insufficient_funds", r.awaitWrite(overdraft).Reason.String())
	r.runFor(300 * time.Millisecond)
	require.Equal(t, "none", r.getOutcome(regionEU, `{"withdraw": {"account_id": "eu.alice", "id": "eu.cash", "amount": 1000, "local_only": true}}`))
}

// The region eu cannot know whether us spends the rights that it has granted, so no fix can confirm this withdrawal.
func TestPartitionKeepsTheRightsOfARefusedTransaction(t *testing.T) {
	r, overdraft := startRefusedOverdraft(t)
	r.runFor(100 * time.Millisecond)
	r.setBlockedCount(regionEU, 1)
	require.Equal(t, "rights_unavailable", r.getOutcome(regionEU, `{"withdraw": {"account_id": "eu.alice", "id": "eu.cash", "amount": 100}}`))
	require.NotEqual(t, pb.Status_confirmed, r.awaitResult(overdraft).GetWrite().GetStatus())
}

// The payers never have more than 1,700 together, but the turnover of one of them during a barrier exceeds the shortfall.
func TestUncoveredOverdraftIsRefusedDespiteAHighTurnover(t *testing.T) {
	for _, test := range []struct {
		region                  int
		usesTransfers, isSecond bool
	}{{regionUS, false, false}, {regionUS, true, false}, {regionUS, true, true}, {regionEU, false, false}, {regionEU, true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			r := startClockRun(t, 2)
			payerID, creditID, sourceID := r.openPlacedAccount(regionUS, 1000), r.openPlacedAccount(regionUS, 500), r.openPlacedAccount(test.region, 1_000_000)
			busyID := payerID
			if r.runFor(time.Second); test.isSecond {
				busyID = creditID
			}
			overdraft := r.sendText(regionUS, 5*time.Second, "%s", r.formatOverdraft(payerID, creditID, 2000))
			for overdraft.Result == nil {
				if test.usesTransfers {
					r.awaitWrite(r.sendText(test.region, 5*time.Second, `{"transfer": {"account_id": %q, "id": %q, "payees": [{"to": %q, "amount": 200}]}}`,
						sourceID, r.newID(test.region), busyID))
				} else {
					r.awaitWrite(r.sendText(test.region, 5*time.Second, `{"deposit": {"account_id": %q, "id": %q, "amount": 200}}`, busyID, r.newID(test.region)))
				}
				withdrawal := r.sendText(test.region, 5*time.Second, `{"withdraw": {"account_id": %q, "id": %q, "amount": 200}}`, busyID, r.newID(test.region))
				require.Equal(t, "none", r.awaitWrite(withdrawal).Reason.String())
				r.runFor(10 * time.Millisecond)
			}
			require.Equal(t, "insufficient_funds", r.awaitWrite(overdraft).Reason.String())
			require.Zero(t, r.sumHostCounters("transaction_restarts"))
		})
	}
}

// The payers never have more than 1,600 together. In eu, one of them takes 50 transfers per second, and pays each out.
func TestUncoveredOverdraftIsRefusedDespiteRemoteTransfers(t *testing.T) {
	r := startClockRun(t, 2)
	payerID, creditID, sourceID := r.openPlacedAccount(regionEU, 1000), r.openPlacedAccount(regionEU, 500), r.openPlacedAccount(regionEU, 1_000_000)
	r.runFor(time.Second)
	overdraft := r.sendText(regionUS, 10*time.Second, "%s", r.formatOverdraft(payerID, creditID, 2000))
	for overdraft.Result == nil {
		r.sendText(regionEU, 5*time.Second, `{"transfer": {"account_id": %q, "id": %q, "payees": [{"to": %q, "amount": 100}]}}`, sourceID, r.newID(regionEU), payerID)
		r.runFor(10 * time.Millisecond)
		r.sendText(regionEU, 5*time.Second, `{"withdraw": {"account_id": %q, "id": %q, "amount": 100}}`, payerID, r.newID(regionEU))
		r.runFor(10 * time.Millisecond)
	}
	knownbugs.ExpectFailure(t, "remote-transfers-starve-overdraft", func(t require.TestingT) {
		require.Equal(t, "insufficient_funds", overdraft.GetWrite().GetReason().String())
	})
}

func TestSweepEmptiesAnAccountDuringAStreamOfLocalTransactions(t *testing.T) {
	r := startClockRun(t, 2)
	payerID := r.openPlacedAccount(regionUS, 100_000)
	r.runFor(500 * time.Millisecond)
	sweep := r.sendText(regionUS, server.DefaultTimeout, "%s", r.formatSweep(payerID))
	r.repeatWhilePending(sweep, regionUS, `{"create_transaction": {"legs": [{"from": %q, "to": "us.shop", "amount": 1}], "id": %q, "local_only": true}}`, payerID)
	require.Greater(t, r.awaitWrite(sweep).Transaction.Legs[0].Amount, int64(99_000))
}

// startExpiredOverdraft returns an uncovered transaction whose call has timed out after its request for the rights of eu.alice.
func startExpiredOverdraft(t *testing.T) (r *clockRun, overdraft string) {
	r = startClockRun(t, 2)
	r.executeOperation(regionEU, `{"create_account": {"id": "eu.alice", "currency": "USD", "opening_balance": 1000}}`)
	overdraft = r.formatOverdraft("eu.alice", r.openPlacedAccount(regionUS, 50), 2000)
	r.runFor(2 * time.Second)
	require.NotNil(t, r.awaitResult(r.sendText(regionUS, 180*time.Millisecond, "%s", overdraft)).GetError())
	r.runFor(500 * time.Millisecond)
	require.Equal(t, "0", r.getRightsOfEU("eu.alice"))
	return r, overdraft
}

func TestRefusedRetryReturnsTheRightsOfAnExpiredAttempt(t *testing.T) {
	for _, retryDelay := range []time.Duration{0, 10 * time.Second} {
		t.Run(retryDelay.String(), func(t *testing.T) {
			r, overdraft := startExpiredOverdraft(t)
			r.runFor(retryDelay)
			require.Equal(t, "insufficient_funds", r.getOutcome(regionUS, overdraft))
			r.runFor(300 * time.Millisecond)
			require.Equal(t, "1000", r.getRightsOfEU("eu.alice"))
		})
	}
}

func TestRefusedTransactionReturnsItsRightsAfterAPartition(t *testing.T) {
	r, overdraft := startExpiredOverdraft(t)
	r.setBlockedCount(regionEU, 1)
	r.runFor(3 * time.Second)
	require.Equal(t, "rights_unavailable", r.getOutcome(regionUS, overdraft))
	r.setBlockedCount(regionEU, 0)
	r.runFor(convergenceLimit)
	require.Equal(t, "1000", r.getRightsOfEU("eu.alice"))
}

func TestRefusedTransactionReturnsItsRightsAfterALeaderChange(t *testing.T) {
	r, overdraft := startExpiredOverdraft(t)
	for _, target := range r.regions[regionUS].nodes {
		target.killProcess()
		target.startProcess()
	}
	r.waitUntilRecovered()
	require.Equal(t, "insufficient_funds", r.getOutcome(regionUS, overdraft))
	r.runFor(2 * time.Second)
	require.Equal(t, "1000", r.getRightsOfEU("eu.alice"))
}

func TestTransactionWithoutARetryReturnsItsRights(t *testing.T) {
	r, _ := startExpiredOverdraft(t)
	r.runFor(62 * time.Second)
	require.Equal(t, "1000", r.getRightsOfEU("eu.alice"))
}

func TestConfirmedTransactionReturnsNoRights(t *testing.T) {
	r := startClockRun(t, 2)
	r.requireWrite(regionEU, pb.Reason_none, `{"deposit": {"account_id": "us.payer", "id": "eu.deposit", "amount": 1000}}`)
	r.runFor(300 * time.Millisecond)
	require.Equal(t, "1000", r.getRightsOfEU("us.payer"))
	require.Equal(t, "none", r.getOutcome(regionUS, r.formatSweep("us.payer")))
	r.requireWrite(regionUS, pb.Reason_none, `{"deposit": {"account_id": "us.payer", "id": "us.deposit", "amount": 500}}`)
	for range 130 {
		r.runFor(500 * time.Millisecond)
		require.Equal(t, "0", r.getRightsOfEU("us.payer"))
	}
}

// The second payer has 500 in us and borrows 1,000. Each message from the decider to its shard arrives twice.
func TestRepeatedReleaseReturnsTheRightsOnce(t *testing.T) {
	r := newClockRun(t, 2, func(s *scenario) { s.cluster = newCluster(s.topology.Regions, 2, func() int { return 6 }) })
	r.openAccounts()
	firstID, secondID := findAccountOnShard(0, 2), findAccountOnShard(1, 2)
	r.executeOperation(regionUS, `{"create_account": {"id": %q, "currency": "USD"}}`, firstID)
	r.executeOperation(regionUS, `{"create_account": {"id": %q, "currency": "USD", "opening_balance": 500}}`, secondID)
	r.runFor(5 * time.Second)
	r.requireWrite(regionEU, pb.Reason_none, `{"deposit": {"account_id": %q, "id": "eu.deposit", "amount": 1000}}`, secondID)
	r.runFor(time.Second)
	require.Equal(t, "1000", r.getRightsOfEU(secondID))
	path := &r.network.links[r.getPreferredLeader(0).index][r.getPreferredLeader(1).index]
	path.duplicating, path.probability = 1, 1
	transaction := r.sendText(regionUS, server.DefaultTimeout, `{"create_transaction": {"id": "us.t", "legs": [{"from": %q, "to": "us.payer", "amount": 5, "up_to": true}, `+
		`{"from": "us.shop", "to": "us.payer", "remainder_of": 0}, {"from": %q, "to": "us.payer", "amount": 1500}]}}`, firstID, secondID)
	r.runUntil(time.Second, func() bool { return r.getRightsOfEU(secondID) == "0" })
	require.Equal(t, "insufficient_funds", r.awaitWrite(transaction).Reason.String())
	r.runFor(time.Second)
	require.Equal(t, "1000", r.getRightsOfEU(secondID))
}
