package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// creditDebitRun repeats, on each of its accounts, a credit of 100 in one region and, at its confirmation, a withdrawal of 100 in another.
type creditDebitRun struct {
	*clockRun
	isStopped, allowsUnavailableRights   bool
	activeCount, debitCount, answerCount int
}

const (
	creditDebitAccountCount   = 40
	creditDebitRegionIndexSum = regionUS + regionEU + regionSA
)

// startCreditDebitRun needs a cluster of three regions and two shards.
func startCreditDebitRun(base *clockRun) *creditDebitRun {
	r := &creditDebitRun{clockRun: base}
	for shard := range 2 {
		require.Equal(r.t, "none", r.getOutcome(regionUS, formatOpening(findAccountOnShard(shard, 2), 1e9)))
	}
	r.runFor(time.Second)
	r.network.observe, r.activeCount = r.countAccountAnswers, creditDebitAccountCount
	for range creditDebitAccountCount {
		r.startNewAccount()
	}
	return r
}

func formatOpening(accountID string, balance int) string {
	return fmt.Sprintf(`{"create_account": {"id": %q, "currency": "USD", "opening_balance": %d}}`, accountID, balance)
}

func (r *creditDebitRun) startNewAccount() {
	region := r.random.IntN(len(r.regions))
	accountID := r.newID(region)
	r.sendWrites(region, []string{formatOpening(accountID, 0)}, 0, func() { r.startCycle(accountID) })
}

func (r *creditDebitRun) countAccountAnswers(sent message) {
	if envelope := new(wire.Envelope); sent.from.id.Region() != sent.to.id.Region() && envelope.UnmarshalVTUnsafe(sent.payload) == nil {
		for _, part := range envelope.RegionMessages {
			r.answerCount += len(part.AccountAnswers)
		}
	}
}

// sendUntilDecided retries the operation in text after each retryable error.
func (r *creditDebitRun) sendUntilDecided(region int, text string, handle func(outcome string)) {
	r.startOperation(region, text, func(outcome string) {
		if outcome == "Unavailable" || outcome == "DeadlineExceeded" {
			r.scheduleAfter(20*time.Millisecond, func() { r.sendUntilDecided(region, text, handle) })
		} else {
			handle(outcome)
		}
	})
}

// drawCredit returns writes of which the last leaves 100 more available on accountID than before the first.
func (r *creditDebitRun) drawCredit(region int, accountID string) []string {
	payerID, holdID, lastID := findAccountOnShard(r.random.IntN(2), 2), r.newID(region), r.newID(region)
	const holdFormat = `{"create_hold": {"account_id": %q, "id": %q, "to": %q, "amount": 100, "timeout": "600s"}}`
	deposit := fmt.Sprintf(`{"deposit": {"account_id": %q, "id": %q, "amount": 100}}`, accountID, r.newID(region))
	credits := [][]string{
		{deposit},
		{fmt.Sprintf(`{"transfer": {"account_id": %q, "id": %q, "to": %q, "amount": 100}}`, payerID, lastID, accountID)},
		{
			deposit, fmt.Sprintf(holdFormat, accountID, holdID, payerID),
			fmt.Sprintf(`{"void_hold": {"account_id": %q, "hold_id": %q, "id": %q}}`, accountID, holdID, lastID),
		},
		{
			fmt.Sprintf(holdFormat, payerID, holdID, accountID),
			fmt.Sprintf(`{"capture_hold": {"account_id": %q, "hold_id": %q, "id": %q, "amount": 100}}`, payerID, holdID, lastID),
		},
	}
	if r.cluster.ClusterVersion != version.V5 {
		credits = append(credits, []string{fmt.Sprintf(
			`{"create_transaction": {"id": %q, "legs": [{"from": %q, "to": %q, "amount": 50}, {"from": %q, "to": %[3]q, "amount": 50}]}}`,
			lastID, findAccountOnShard(0, 2), accountID, findAccountOnShard(1, 2))})
	}
	return credits[r.random.IntN(len(credits))]
}

// sendWrites requires the confirmation of each of texts in order, with delay between two of them, and then calls finish.
func (r *creditDebitRun) sendWrites(region int, texts []string, delay time.Duration, finish func()) {
	r.sendUntilDecided(region, texts[0], func(outcome string) {
		if outcome == "rights_unavailable" && r.allowsUnavailableRights {
			r.startNewAccount() // A cycle needs a balance of 0.
			return
		}
		require.Equal(r.t, "none", outcome, "region %d at %v: %s", region, r.now, texts[0])
		if len(texts) == 1 {
			finish()
		} else {
			r.scheduleAfter(delay, func() { r.sendWrites(region, texts[1:], delay, finish) })
		}
	})
}

func (r *creditDebitRun) startCycle(accountID string) {
	if r.isStopped {
		r.activeCount--
		return
	}
	creditRegion := r.random.IntN(len(r.regions))
	debitRegion := (creditRegion + 1 + r.random.IntN(len(r.regions)-1)) % len(r.regions)
	formatWithdrawal := func(region, amount int) string {
		return fmt.Sprintf(`{"withdraw": {"account_id": %q, "id": %q, "amount": %d}}`, accountID, r.newID(region), amount)
	}
	if r.random.IntN(2) == 0 { // The answers to this debit's check are outdated for the covered one.
		r.sendUntilDecided(debitRegion, formatWithdrawal(debitRegion, 1000), func(outcome string) { require.NotEqual(r.t, "none", outcome) })
	}
	withdraw := func(region, amount int, finish func()) {
		r.sendWrites(region, []string{formatWithdrawal(region, amount)}, 0, finish)
	}
	finishCycle := func() {
		r.debitCount++
		r.scheduleAfter(400*time.Millisecond, func() { r.startCycle(accountID) })
	}
	r.scheduleAfter(time.Duration(r.random.IntN(250))*time.Millisecond, func() {
		r.sendWrites(creditRegion, r.drawCredit(creditRegion, accountID), 400*time.Millisecond, func() {
			if r.random.IntN(3) > 0 {
				withdraw(debitRegion, 100, finishCycle)
				return
			}
			// The first half causes a grant between the two regions other than debitRegion.
			withdraw(creditDebitRegionIndexSum-creditRegion-debitRegion, 50, func() { withdraw(debitRegion, 50, finishCycle) })
		})
	})
}

// injectNodeFaults applies inject to a random node of each region in turn, six times in all.
func (r *creditDebitRun) injectNodeFaults(inject func(target *node)) {
	for index := range 6 {
		home := r.regions[index%len(r.regions)]
		inject(home.nodes[home.placement[r.random.IntN(2)][0].Index()])
		r.runFor(700 * time.Millisecond)
	}
}

// blockCreditLinks blocks the links between the replicas of shard 0 and those of shard 1 in region for duration.
func (r *creditDebitRun) blockCreditLinks(region int, duration time.Duration) {
	home := r.regions[region]
	setBlockedCount := func(count int) {
		for _, firstID := range home.placement[0][:config.ReplicaCount] {
			for _, secondID := range home.placement[1][:config.ReplicaCount] {
				first, second := home.nodes[firstID.Index()].index, home.nodes[secondID.Index()].index
				r.network.links[first][second].blocked, r.network.links[second][first].blocked = count, count
			}
		}
	}
	setBlockedCount(1)
	r.runFor(duration)
	setBlockedCount(0)
}

func (r *creditDebitRun) finishCycles() {
	r.isStopped = true
	r.runUntil(time.Minute, func() bool { return r.activeCount == 0 })
	require.Zero(r.t, r.activeCount)
	require.Greater(r.t, r.debitCount, creditDebitAccountCount)
	require.Positive(r.t, r.answerCount)
	r.t.Logf("%d covered debits, %d answers to account checks", r.debitCount, r.answerCount)
}

func TestDebitIsCoveredByACreditThatAnotherRegionHasJustConfirmed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		modify       func(*scenario)
		injectFaults func(*creditDebitRun)
	}{
		"undelivered credits": {injectFaults: func(r *creditDebitRun) {
			for index := range 6 {
				r.blockCreditLinks(index%len(r.regions), 700*time.Millisecond)
				r.runFor(300 * time.Millisecond)
			}
		}},
		"paused leaders": {injectFaults: func(r *creditDebitRun) {
			r.injectNodeFaults(func(target *node) {
				target.pausedUntil = r.now + time.Duration(100+r.random.IntN(400))*time.Millisecond
			})
		}},
		"restarted leaders": {injectFaults: func(r *creditDebitRun) {
			r.injectNodeFaults(func(target *node) {
				target.cutPower()
				r.runFor(400 * time.Millisecond)
				target.startProcess()
			})
		}},
		"net changes": {
			modify: func(s *scenario) { s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 64, time.Nanosecond },
			injectFaults: func(r *creditDebitRun) {
				r.allowsUnavailableRights = true
				for region := range r.regions {
					r.setBlockedCount(region, 1)
					r.runFor(2 * time.Second)
					r.setBlockedCount(region, 0)
					r.runFor(2 * time.Second)
				}
				require.Positive(r.t, r.sumCounter("nets_applied"))
			},
		},
		"upgrade from version 5": {
			modify: func(s *scenario) { s.cluster.ClusterVersion = version.V5 },
			injectFaults: func(r *creditDebitRun) {
				require.Zero(r.t, r.answerCount)
				r.operator.raiseClusterVersion()
				r.runFor(3 * time.Second)
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "undelivered credits" {
				skipUnlessLongTestsFit(t)
			}
			base := newClockRun(t, 3, func(s *scenario) {
				if s.cluster = newCluster(s.topology.Regions, 2, func() int { return 6 }); test.modify != nil {
					test.modify(s)
				}
			})
			base.waitUntilRecovered()
			r := startCreditDebitRun(base)
			r.runFor(time.Second)
			test.injectFaults(r)
			r.finishCycles()
		})
	}
}

func TestDebitIsCoveredByAConfirmedCreditDuringASplit(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	scripted := startScriptedRun(t, Options{
		Seed: 1, Workload: spec, AccountCount: 30, Rate: 10, RegionCount: 3, NodeCount: 3, ShardCount: 2, SplitsShards: true,
	}, func(*scenario) {})
	split := scripted.operator.split
	split.addNodes()
	split.prepareSplit()
	r := startCreditDebitRun(&clockRun{simulation: scripted.simulation, t: t})
	r.allowsUnavailableRights = true // Regions with different shard counts are partitioned.
	r.runFor(time.Second)
	split.commitSplit()
	split.waitUntilFinished()
	r.runFor(2 * time.Second)
	r.finishCycles()
}

// The hold's region is otherwise idle, and the debit arrives at several delays after the hold's deadline.
func TestDebitIsCoveredByAHoldThatHasJustExpiredInAnotherRegion(t *testing.T) {
	r := startClockRun(t, 3)
	for delay := time.Duration(0); delay <= 100*time.Millisecond; delay += 20 * time.Millisecond {
		r.requireWrite(regionEU, pb.Reason_none,
			`{"create_hold": {"account_id": "us.payer", "id": %q, "to": "us.shop", "amount": 1000, "timeout": "2s"}}`, r.newID(regionEU))
		r.runFor(2*time.Second + delay)
		require.Equal(t, "none", r.getOutcome(regionUS, r.formatPayment("withdraw", regionUS, 1000)), "delay %v", delay)
		require.Equal(t, "none", r.getOutcome(regionEU, r.formatPayment("deposit", regionEU, 1000)))
	}
}
