package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxAnswerLatency is the limit on any answer while the links are healthy.
const maxAnswerLatency = 1200 * time.Millisecond

func startOneShard(t *testing.T, seed uint64, workloadText string, adjustments ...func(*scenario)) *scriptedRun {
	t.Parallel()
	spec, err := workload.Parse([]byte(workloadText))
	require.NoError(t, err)
	return startScriptedRun(t, Options{Seed: seed, Workload: spec}, func(s *scenario) {
		useOneShard(s)
		for _, adjust := range adjustments {
			adjust(s)
		}
	})
}

// startIdleAccounts opens accounts in us, for scripted payments.
func startIdleAccounts(t *testing.T, seed uint64, accountCount int, balance int64) *scriptedRun {
	return startOneShard(t, seed, fmt.Sprintf(`{name: idle, accounts: %d, rate: 1,
  populations: [{name: all, weight: 1, balance: %d, homes: {us: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`, accountCount, balance))
}

// hotAccount is the index of the account that formatHotWorkload debits.
const hotAccount = 1

func formatHotWorkload(rate int, fields string) string {
	return fmt.Sprintf(`{name: hot, accounts: 2, rate: %d, populations: [{name: unused, weight: 1, balance: 0}],
  hot_accounts: [{name: hot, rate_share: 1, homes: {us: 1}, amount: "lognormal(120000, 0.6)", %s}]}`, rate, fields)
}

func (r *scriptedRun) countClass(class checker.Class) (count int) {
	for _, sample := range r.samples {
		if sample.class == class {
			count++
		}
	}
	return count
}

func (r *scriptedRun) getMaxLatency() (latency time.Duration) {
	for _, sample := range r.samples {
		latency = max(latency, sample.latency)
	}
	return latency
}

func TestRegionsRaceForOneBalance(t *testing.T) {
	t.Parallel()
	const balance = 1_000_000
	for seed, race := range []struct{ amount, debitsPerRegion int }{
		{balance, 1}, {600_000, 1}, {500_000, 1}, {300_000, 2}, {200_000, 1}, {70_000, 5}, {10_000, 40},
		{500_000, 1}, {balance, 1}, {balance, 1},
	} {
		t.Run(fmt.Sprint(race), func(t *testing.T) {
			run := startIdleAccounts(t, uint64(seed), 1, balance)
			for index := range race.debitsPerRegion * defaultRegionCount {
				run.sendPayment(pb.PaymentKind_withdrawal, 0, (index+seed)%defaultRegionCount, int64(race.amount))
			}
			require.Zero(t, run.finishRun().FalseRefusalShare)
			require.Equal(t, balance/race.amount, run.countClass(checker.ClassConfirmed))
			require.LessOrEqual(t, run.getMaxLatency(), maxAnswerLatency)
		})
	}
}

func TestUncontendedBorrowTakesOneRoundTrip(t *testing.T) {
	run := startIdleAccounts(t, 1, 4*defaultRegionCount, 1_000_000)
	for account := range 4 * defaultRegionCount {
		run.sendPayment(pb.PaymentKind_withdrawal, account, account%defaultRegionCount, 1_000_000)
		run.runFor(137 * time.Millisecond)
	}
	run.finishRun()
	for _, sample := range run.samples {
		var roundTrip time.Duration
		for donor := range defaultRegionCount {
			roundTrip = max(roundTrip, 2*run.scenario.topology.GetLink(sample.region, donor).GetOneWayDelay())
		}
		require.Equal(t, checker.ClassConfirmed, sample.class)
		require.LessOrEqual(t, sample.latency, roundTrip+100*time.Millisecond, "region %d", sample.region)
	}
	require.LessOrEqual(t, run.getBusiestLinkCount(), 4, "a borrow is one message per donor, without a barrier")
}

func TestDepositIsSpentElsewhereAtOnce(t *testing.T) {
	run := startIdleAccounts(t, 1, 1, 0)
	run.sendPayment(pb.PaymentKind_deposit, 0, regionAP, 5000)
	run.client.waitForCalls()
	run.sendPayment(pb.PaymentKind_withdrawal, 0, regionSA, 5000)
	run.finishRun()
	require.Equal(t, 2, run.countClass(checker.ClassConfirmed))
	require.LessOrEqual(t, run.getMaxLatency(), maxAnswerLatency)
}

func TestHotAccountIsSpentToItsLastCent(t *testing.T) {
	run := startOneShard(t, 1, formatHotWorkload(1000, "opening_demand: 2s"))
	run.runLoad(1500 * time.Millisecond)
	run.wanTraffic = wanTraffic{}
	run.runLoad(3 * time.Second)
	require.LessOrEqual(t, run.getBusiestLinkCount(), 3*20, "messages on one link while the account runs dry and stays empty")
	require.LessOrEqual(t, run.getRightsByteShare(), 0.05)

	var remainder int64
	for _, share := range run.getSettledShares(hotAccount) {
		remainder += share
	}
	require.Positive(t, remainder)
	run.sendPayment(pb.PaymentKind_withdrawal, hotAccount, regionAF, remainder)
	require.Equal(t, make([]int64, defaultRegionCount), run.getSettledShares(hotAccount))
	require.Zero(t, run.finishRun().FalseRefusalShare)
	require.LessOrEqual(t, run.getMaxLatency(), maxAnswerLatency)
}

func TestLargeDebitIsNotStarvedBySmallOnes(t *testing.T) {
	run := startOneShard(t, 1, formatHotWorkload(500, "opening_demand: 20s"))
	run.runLoad(time.Second)
	index := len(run.samples)
	run.sendPayment(pb.PaymentKind_withdrawal, hotAccount, regionSA, run.traffic.workload.GetAccount(hotAccount).OpeningBalance*3/4)
	run.runLoad(1500 * time.Millisecond)
	require.Zero(t, run.finishRun().FalseRefusalShare)
	require.Equal(t, checker.ClassConfirmed, run.samples[index].class)
	require.LessOrEqual(t, run.getMaxLatency(), maxAnswerLatency)
}

func TestRightsFollowDemand(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	const period = 2 * time.Second
	run := startOneShard(t, 1, formatHotWorkload(500, fmt.Sprintf("opening_demand: 12s, drift: {period: %v, sigma: 4}", period)))
	run.runLoad(5 * period)
	run.finishRun()
	require.InDelta(t, 1, run.getOnTimeShare(func(sample *paymentSample) bool { return sample.sentAt%period >= time.Second }), 0.001)
}

func TestRightsDoNotBounceUnderSteadyDemand(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	run := startOneShard(t, 1, formatHotWorkload(500, "opening_demand: 60s, regions: {us: 1, eu: 8, sa: 2, ap: 5, af: 3}"))
	// The first grants correct an estimate from few debits.
	run.runLoad(10 * time.Second)
	run.wanTraffic = wanTraffic{}
	run.runLoad(10 * time.Second)
	require.InDelta(t, 1, run.finishRun().OnTimeShare, 0.001)
	require.Less(t, run.grantedAmount, run.traffic.workload.GetAccount(hotAccount).OpeningBalance/20)
	require.Less(t, run.grantCount, 10)
	require.Zero(t, run.getBusiestLinkCount())
}

func TestHotAccountLastsThroughPartition(t *testing.T) {
	skipUnlessLongTestsFit(t)
	const warmUp, partition = 30 * time.Second, 10 * time.Minute
	fields := fmt.Sprintf("opening_demand: %v, regions: {us: 1, eu: 8, sa: 2, ap: 5, af: 3}", warmUp+partition*12/10)
	run := startOneShard(t, 1, formatHotWorkload(100, fields), func(s *scenario) {
		// Coarse timers make ten simulated minutes affordable.
		s.tickInterval, s.batchDelay, s.tuning.CutInterval = 40*time.Millisecond, 40*time.Millisecond, 200*time.Millisecond
	})
	run.runLoad(warmUp)
	for region := range defaultRegionCount - 1 {
		run.blockLinks(region, []int{regionEU, regionSA, regionAP, regionAF}[region:]...)
	}
	run.runLoad(partition)
	run.client.waitForCalls()
	refusalCount := len(slices.DeleteFunc(slices.Clone(run.samples), func(sample paymentSample) bool {
		return run.checker.GetOutcome(sample.index) == checker.Confirmed
	}))
	t.Logf("%d of %d debits were not confirmed", refusalCount, len(run.samples))
	require.Less(t, float64(refusalCount), 0.005*float64(len(run.samples)))
}

// The account becomes busy before the first dated cut of some regions has arrived.
func TestSharesOfAHotAccountInANewClusterCoverAPartition(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	const warmUp, partition = 30 * time.Second, 10 * time.Minute
	weights := []float64{regionUS: 1, regionEU: 8, regionSA: 2, regionAP: 5, regionAF: 3}
	fields := fmt.Sprintf("opening_demand: %v, regions: {us: 1, eu: 8, sa: 2, ap: 5, af: 3}", warmUp+partition*12/10)
	for seed := uint64(2); seed <= 9; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run := startOneShard(t, seed, formatHotWorkload(100, fields), func(s *scenario) {
				s.tickInterval, s.batchDelay, s.tuning.CutInterval = 40*time.Millisecond, 40*time.Millisecond, 200*time.Millisecond
			})
			run.runLoad(warmUp)
			partitionDemand := float64(run.traffic.workload.GetAccount(hotAccount).OpeningBalance) * float64(partition) / float64(warmUp+partition*12/10)
			for region, share := range run.getSettledShares(hotAccount) {
				require.Greater(t, float64(share), partitionDemand*weights[region]/19, "region %d", region)
			}
		})
	}
}

func TestBorrowingThroughThirdRegion(t *testing.T) {
	run := startIdleAccounts(t, 1, 2, 1_000_000)
	run.blockLinks(regionUS, regionAP)
	run.runFor(2 * time.Second)
	run.sendPayment(pb.PaymentKind_withdrawal, 0, regionAP, 1_000_000)
	run.sendPayment(pb.PaymentKind_withdrawal, 1, regionAP, 1_000_001)
	run.finishRun()
	require.Equal(t, checker.Confirmed, run.checker.GetOutcome(run.samples[0].index))
	require.Equal(t, checker.InsufficientFunds, run.checker.GetOutcome(run.samples[1].index))
}

func TestConnectedRegionsBorrowDuringPartition(t *testing.T) {
	run := startIdleAccounts(t, 1, 2, 1_000_000)
	run.blockLinks(regionAF, regionUS, regionEU, regionSA, regionAP)
	run.runFor(2 * time.Second)
	reachable := 1_000_000 - run.getSettledShares(0)[regionAF]
	run.sendPayment(pb.PaymentKind_withdrawal, 0, regionEU, reachable)
	run.sendPayment(pb.PaymentKind_withdrawal, 1, regionEU, reachable+1)
	run.finishRun()
	require.Equal(t, checker.Confirmed, run.checker.GetOutcome(run.samples[0].index))
	require.Equal(t, checker.RightsUnavailable, run.checker.GetOutcome(run.samples[1].index))
}

func TestHintMovesRightsUntilItExpires(t *testing.T) {
	run := startIdleAccounts(t, 1, 1, 1_000_000)
	request := new(wire.Request)
	hint := &pb.PlacementHint{AccountId: run.traffic.getAccountID(0), Region: "ap", Amount: 900_000, DurationSeconds: 3}
	require.NoError(t, run.regions[regionEU].converter.ConvertPlacementHint(hint, request))
	require.NoError(t, server.ConvertError(run.callNode(run.drawServer(regionEU), request)))
	require.GreaterOrEqual(t, run.getSettledShares(0)[regionAP], hint.Amount)

	run.runFor(10 * time.Second)
	require.Greater(t, run.getSettledShares(0)[regionUS], int64(500_000))
	request.Account = "us.unknown"
	require.Equal(t, wire.Code_NOT_FOUND, run.callNode(run.drawServer(regionEU), request).Code)
}
