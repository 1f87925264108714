package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func TestFaultOfALeaderDelaysNoOtherShard(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for name, inject := range map[string]func(*node){
		"kill":  (*node).killProcess,
		"pause": func(target *node) { target.pausedUntil = target.s.now + time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			_, otherLatency := measureLeaderFault(t, "{extends: peak, name: failover}", inject)
			require.LessOrEqual(t, otherLatency, onTimeLimit)
		})
	}
}

func TestStalledDiskOfALeaderDelaysNoShard(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	// No payment of fundedTransfers borrows.
	const fundedTransfers = `{name: funded, accounts: 2, rate: 1,
  populations: [{name: all, weight: 1, balance: 1000000, homes: {us: 1}}],
  classes: [{name: transfer, kind: transfer, weight: 1, payer: {population: all}, payee: {population: all}, amount: 1}]}`
	for name, workloadText := range map[string]string{"funded": fundedTransfers, "peak": "{extends: peak, name: failover}"} {
		t.Run(name, func(t *testing.T) {
			ledLatency, otherLatency := measureLeaderFault(t, workloadText, func(target *node) {
				target.slowDiskDelay, target.slowDiskUntil = time.Hour, target.s.now+900*time.Millisecond
			})
			require.LessOrEqual(t, max(ledLatency, otherLatency), onTimeLimit)
		})
	}
}

// measureLeaderFault injects a fault into a leading node of us under a workload. It returns the longest latency of
// that region's local payments in the next second: of those that touch a shard which the node led, and of the others.
func measureLeaderFault(t *testing.T, workloadText string, inject func(*node)) (ledLatency, otherLatency time.Duration) {
	t.Parallel()
	spec, err := workload.Parse([]byte(workloadText))
	require.NoError(t, err)
	run := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 10_000, Rate: 20_000, RouteToLeaders: true}, func(*scenario) {})
	run.network.observe = nil
	run.runFor(3 * time.Second) // The preferred leaders take over.
	run.loadStart = run.now
	run.runLoad(300 * time.Millisecond)
	target := run.regions[regionUS].servers[1]
	run.samples = nil
	inject(target)
	run.runLoad(time.Second)
	target.startProcess()
	run.client.waitForCalls()
	run.resolveOutcomes()
	run.finishRun()

	isLed := func(account checker.AccountIndex) bool {
		return run.selectServer(regionUS, run.traffic.getAccountID(account)) == target
	}
	for _, sample := range run.samples {
		switch {
		case sample.region != regionUS || sample.isCrossRegion:
		case slices.ContainsFunc([]checker.AccountIndex{sample.Account, sample.Payee}, isLed):
			ledLatency = max(ledLatency, sample.latency)
		default:
			otherLatency = max(otherLatency, sample.latency)
		}
	}
	require.Positive(t, otherLatency)
	t.Logf("longest local latency: %v on the node's shards, %v on the others", ledLatency, otherLatency)
	return ledLatency, otherLatency
}
