package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
)

// startShardOutage returns a cluster with one account on each of three shards, on separate nodes. Shard 2 of us has no leader.
func startShardOutage(t *testing.T, beforeOutage func(r *clockRun, accountIDs []string)) (r *clockRun, accountIDs []string) {
	t.Parallel()
	f := startAPIFixture(t, "us", "eu", func(s *scenario) {
		s.cluster, s.tuning = newCluster(s.topology.Regions, 3, func() int { return 9 }), turn.Tuning{}
		s.tickInterval, s.batchDelay, s.localDelay, s.diskDelay = 10*time.Millisecond, time.Millisecond, time.Millisecond, time.Millisecond
	})
	r = &clockRun{simulation: f.simulation, t: t}
	for shard := range 3 {
		accountIDs = append(accountIDs, findAccountOnShard(shard, 3))
		f.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD" opening_balance: 10000}`, accountIDs[shard]))
	}
	r.runFor(5 * time.Second)
	beforeOutage(r, accountIDs)
	home := r.regions[regionUS]
	for _, id := range home.placement[2][:2] {
		home.nodes[id.Index()].killProcess()
	}
	home.servers = []*node{home.nodes[home.placement[0][1].Index()]}
	return r, accountIDs
}

func (r *clockRun) formatTransfer(payerID, payeeID, reference string) string {
	return fmt.Sprintf(`{"transfer": {"account_id": %q, "id": %q, "reference": %q, "payees": [{"to": %q, "amount": 1}]}}`,
		payerID, r.newID(regionUS), reference, payeeID)
}

func (r *clockRun) killPreferredLeader(shard int) {
	home := r.regions[regionUS]
	home.nodes[home.placement[shard][0].Index()].killProcess()
	r.runFor(2 * time.Second)
}

func TestNewLeaderConfirmsTransfersToAShardWithoutALeader(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(*clockRun, []string) {})
	r.killPreferredLeader(0)
	require.Equal(t, "none", r.getOutcome(regionUS, r.formatTransfer(accountIDs[0], accountIDs[2], "")))
}

func TestShardWithoutALeaderBlocksNoOtherShard(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(*clockRun, []string) {})
	r.runFor(time.Second)
	require.Equal(t, "none", r.getOutcome(regionUS, fmt.Sprintf(`{"deposit": {"account_id": %q, "id": "us.deposit", "amount": 1}}`, accountIDs[0])))
	require.Equal(t, "none", r.getOutcome(regionUS, fmt.Sprintf(`{"get_account": {"id": %q, "allow_pending_credits": true}}`, accountIDs[0])))
	r.runFor(convergenceLimit)
	remoteBalance := r.executeOperation(regionEU, `{"get_account": {"id": %q}}`, accountIDs[0]).GetAccount().GetBalance()
	readOutcome := r.getOutcome(regionUS, fmt.Sprintf(`{"get_account": {"id": %q}}`, accountIDs[0]))
	debitOutcome := r.getOutcome(regionUS, fmt.Sprintf(`{"withdraw": {"account_id": %q, "id": "us.large", "amount": 20000}}`, accountIDs[0]))
	knownbugs.ExpectFailure(t, "k31-leaderless-shard-blocks-its-region", func(t require.TestingT) { require.Equal(t, "10001", fmt.Sprint(remoteBalance)) })
	knownbugs.ExpectFailure(t, "k31-leaderless-shard-blocks-its-region", func(t require.TestingT) { require.Equal(t, "none", readOutcome) })
	knownbugs.ExpectFailure(t, "k31-leaderless-shard-blocks-its-region", func(t require.TestingT) { require.Equal(t, "insufficient_funds", debitOutcome) })
}

func TestNewLeaderInheritsTheWatchesOfAnotherShard(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(r *clockRun, accountIDs []string) {
		// This debit watches its account until the barrier has passed.
		r.setBlockedCount(regionEU, 1)
		r.startOperation(regionUS, fmt.Sprintf(`{"withdraw": {"account_id": %q, "id": "us.large", "amount": 20000}}`, accountIDs[2]), func(string) {})
		r.runFor(100 * time.Millisecond)
	})
	r.killPreferredLeader(0)
	require.Equal(t, "DeadlineExceeded", r.getOutcome(regionUS, r.formatTransfer(accountIDs[0], accountIDs[2], "")))
}

func TestSourceStoresOnlyTheNewKeysOfALongWatchList(t *testing.T) {
	const debitCount = 3000
	r := startOneShard(t, 1, fmt.Sprintf(`{name: idle, accounts: %d, rate: 1, populations: [{name: all, weight: 1, balance: 100, homes: {eu: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`, debitCount), func(s *scenario) {
		s.topology.Regions = s.topology.Regions[:2]
		s.cluster = newCluster(s.topology.Regions, 2, func() int { return 3 })
	})
	r.isolateRegion(regionUS)
	startBytes := r.sumCounter("entry_bytes_applied")
	for account := range debitCount {
		r.sendPayment(pb.PaymentKind_withdrawal, account, regionUS, 200)
		r.runFor(400 * time.Microsecond)
	}
	r.runFor(100 * time.Millisecond)
	state := r.regions[regionUS].servers[0].process.host
	require.Equal(t, debitCount, len(state.GetLedger(0).GetWatchList(1).GetKeys())+len(state.GetLedger(1).GetWatchList(0).GetKeys()))
	require.Less(t, (r.sumCounter("entry_bytes_applied")-startBytes)/debitCount, uint64(400))
}

func TestCreditsAreTrimmedWithoutCuts(t *testing.T) {
	r, accountIDs := startShardOutage(t, func(*clockRun, []string) {})
	r.runFor(10 * time.Second)
	for range 4000 {
		r.startOperation(regionUS, r.formatTransfer(accountIDs[0], accountIDs[1], strings.Repeat("r", 250)), func(outcome string) { require.Equal(t, "none", outcome) })
		r.runFor(200 * time.Microsecond)
	}
	r.runFor(time.Second)
	backlog := r.regions[regionUS].servers[0].process.host.GetLedger(0).GetCreditBacklog(1)
	require.Greater(t, backlog.GetEnd().Offset, uint64(1<<20))
	require.Less(t, len(backlog.Records), 300<<10)
}
