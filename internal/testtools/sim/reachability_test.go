package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

const wholeBalance = 1_000_000

// The stall stands for the transfer of a net change on this shard or another, during which no cut covers the peer.
func TestCatchUpAfterAHealCausesNoRefusal(t *testing.T) {
	const debitCount = 2 * defaultRegionCount
	run := startIdleAccounts(t, 1, debitCount, wholeBalance)
	run.isolateRegion(regionAP)
	run.runFor(20 * time.Second)
	run.unblockLinks()
	run.stallBulkTraffic(regionAP, 8*time.Second)
	run.runFor(300 * time.Millisecond)
	for account := range debitCount {
		run.sendPayment(pb.PaymentKind_withdrawal, account, account%defaultRegionCount, wholeBalance)
		run.runFor(400 * time.Millisecond)
	}
	run.runFor(10 * time.Second)
	run.requireNoRefusal()
}

// reconnectLinks heals the links between region and peers, on which only probes pass for the time that the transport takes to dial.
func (r *scriptedRun) reconnectLinks(delay time.Duration, region int, peers ...int) {
	for _, peer := range peers {
		for _, path := range r.listLinksBetween(r.regions[region], r.regions[peer]) {
			path.isReconnecting = true
			r.scheduleAfter(delay, func() { path.blocked, path.isReconnecting = 0, false })
		}
	}
}

func TestDebitRightAfterAHealIsNotRefused(t *testing.T) {
	t.Parallel()
	const debitCount = 2 * defaultRegionCount
	for name, variant := range map[string]struct {
		seed  uint64
		delay time.Duration
		peers []int
	}{
		"all links":              {1, 850 * time.Millisecond, []int{regionUS, regionEU, regionSA, regionAF}},
		"UDP is blocked":         {5, 850 * time.Millisecond, []int{regionUS, regionEU, regionSA, regionAF}},
		"through a third region": {1, 450 * time.Millisecond, []int{regionEU}},
	} {
		t.Run(name, func(t *testing.T) {
			run := startIdleAccounts(t, variant.seed, debitCount, wholeBalance)
			run.isolateRegion(regionAP)
			run.runFor(6 * time.Second)
			run.reconnectLinks(variant.delay, regionAP, variant.peers...)
			for account := range debitCount {
				run.sendPayment(pb.PaymentKind_withdrawal, account, account%defaultRegionCount, wholeBalance)
				run.runFor(100 * time.Millisecond)
			}
			run.requireNoRefusal()
		})
	}
}

func TestDebitThatNeedsASilentRegionIsRefusedWithin600Milliseconds(t *testing.T) {
	const debitCount = 4 * (defaultRegionCount - 1)
	run := startIdleAccounts(t, 1, debitCount, wholeBalance)
	run.isolateRegion(regionUS)
	run.runFor(5 * time.Second)
	for account := range debitCount {
		run.sendPayment(pb.PaymentKind_withdrawal, account, 1+account%(defaultRegionCount-1), wholeBalance)
		run.runFor(37 * time.Millisecond)
	}
	run.finishRun()
	for _, sample := range run.samples {
		require.Equal(t, checker.RightsUnavailable, run.checker.GetOutcome(sample.index))
		require.Less(t, sample.latency, 600*time.Millisecond)
	}
}

// requireNoRefusal retries the payments that timed out, and requires that all are confirmed.
func (r *scriptedRun) requireNoRefusal() {
	r.client.waitForCalls()
	for _, sample := range r.samples {
		r.client.sendPayment(sample.payment, sample.region, 5*time.Second, func(checker.Outcome) {})
	}
	r.finishRun()
	require.Equal(r.t, len(r.samples), r.countClass(checker.ClassConfirmed))
}

// preventElections blocks the links inside region.
func (r *scriptedRun) preventElections(region int) {
	for _, from := range r.regions[region].nodes {
		for _, to := range r.regions[region].nodes {
			r.network.links[from.index][to.index].blocked++
		}
	}
}

func TestSlowElectionAtAPeerCausesNoRefusal(t *testing.T) {
	run := startIdleAccounts(t, 1, 6, wholeBalance)
	run.preventElections(regionUS)
	for account := range 6 {
		run.runFor(550 * time.Millisecond)
		run.sendPayment(pb.PaymentKind_withdrawal, account, regionAP, wholeBalance)
	}
	run.unblockLinks()
	run.requireNoRefusal()
}

func TestPeerWithoutALeaderCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for name, blockLinks := range map[string]func(run *scriptedRun){
		"direct link":            func(*scriptedRun) {},
		"through a third region": func(run *scriptedRun) { run.blockLinks(regionAP, regionUS) },
		"beside a silent peer":   func(run *scriptedRun) { run.isolateRegion(regionAF) },
	} {
		t.Run(name, func(t *testing.T) {
			run := startIdleAccounts(t, 1, 1, wholeBalance)
			blockLinks(run)
			run.preventElections(regionUS)
			run.runFor(20 * time.Second)
			run.sendPayment(pb.PaymentKind_withdrawal, 0, regionAP, wholeBalance)
			run.runFor(10 * time.Second)
			require.Equal(t, checker.Unknown, run.checker.GetOutcome(run.samples[0].index))
			run.unblockLinks()
			run.runFor(convergenceLimit)
			run.requireNoRefusal()
		})
	}
}

func TestPeerWithStalledDisksCausesNoRefusal(t *testing.T) {
	const stallDuration = 8 * time.Second
	run := startIdleAccounts(t, 1, 1, wholeBalance)
	for _, target := range run.regions[regionUS].nodes {
		target.slowDiskDelay, target.slowDiskUntil = stallDuration, run.now+stallDuration
	}
	run.sendPayment(pb.PaymentKind_deposit, 0, regionUS, 1)
	run.runFor(4 * time.Second)
	run.sendPayment(pb.PaymentKind_withdrawal, 0, regionAP, wholeBalance)
	run.runFor(stallDuration + convergenceLimit)
	run.requireNoRefusal()
}

func TestPeerWithoutAnyReplicaOfTheShardCausesNoRefusal(t *testing.T) {
	run := startOneShard(t, 1, `{name: idle, accounts: 1, rate: 1, populations: [{name: all, weight: 1, balance: 1000000, homes: {us: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`, func(s *scenario) {
		s.topology.Regions = s.topology.Regions[:2]
		s.cluster = newCluster(s.topology.Regions, 1, func() int { return 6 })
	})
	home := run.regions[regionUS]
	for _, id := range home.placement[0] {
		home.nodes[id.Index()].killProcess()
	}
	run.runFor(7 * time.Second)
	run.sendPayment(pb.PaymentKind_withdrawal, 0, regionEU, wholeBalance)
	run.runFor(10 * time.Second)
	require.Equal(t, checker.Unknown, run.checker.GetOutcome(run.samples[0].index))

	for _, target := range home.nodes {
		target.killProcess()
	}
	run.runFor(2 * time.Second)
	run.sendPayment(pb.PaymentKind_withdrawal, 0, regionEU, wholeBalance)
	run.client.waitForCalls()
	require.Equal(t, checker.RightsUnavailable, run.checker.GetOutcome(run.samples[1].index), "a wholly silent region is a partition")
}
