//go:build faultsuite

package faultsuite

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/bench"
)

var (
	failoverRate     = flag.Float64("failover-rate", 0, "payments per second of TestMeasureFailover, which 0 skips")
	failoverAccounts = flag.Int("failover-accounts", 100_000, "account count of TestMeasureFailover")
)

const (
	// failoverLimit is the time within which a shard must confirm again.
	failoverLimit = 500 * time.Millisecond
	outageLength  = 2 * time.Second
	// roundLength leaves time for the node to catch up and to get its leadership back.
	roundLength = 8 * time.Second
	// failoverWindow is the period after a fault whose payments are summarised.
	failoverWindow = time.Second
	// measurementThreadCount is the sum of the thread limits of `escrowdb bench` and `escrowdb dev`, whose work this
	// process does.
	measurementThreadCount = 12
)

// outage is the loss of one node of the region us.
type outage struct {
	action, node string
	start        time.Time
	// leaders maps each group to its leader before the outage.
	leaders map[string]string
}

func (o *outage) getAffectedShards() (affected shardSet) {
	for shard := range shardCount {
		if o.leaders[fmt.Sprintf("shard-%d", shard)] == o.node {
			affected |= 1 << shard
		}
	}
	return affected
}

// TestMeasureFailover is a measurement on five regions; scripts/failover.sh runs it.
func TestMeasureFailover(t *testing.T) {
	if *failoverRate == 0 {
		t.Skip("needs -failover-rate")
	}
	c := startCluster(t, 5)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), measurementThreadCount)))
	defer runtime.KeepAlive(bench.ConfigureGC())
	rounds := slices.Repeat([][2]string{{"kill", "start"}, {"pause", "resume"}}, 3)
	options := bench.Options{
		Interface: bench.InterfaceSDK, AccountCount: *failoverAccounts, Rate: *failoverRate,
		Duration: time.Duration(len(rounds)) * roundLength,
	}
	var outages []outage
	c.runLoad("peak", options, func() {
		for round, actions := range rounds {
			roundEnd := time.Now().Add(roundLength)
			time.Sleep(2 * failoverWindow)
			leaders := c.waitForLeaders("us")
			node := leaders[fmt.Sprintf("shard-%d", round/2)]
			outages = append(outages, outage{action: actions[0], node: node, start: time.Now(), leaders: leaders})
			c.applyToNodes(actions[0], node)
			time.Sleep(outageLength)
			c.applyToNodes(actions[1], node)
			time.Sleep(time.Until(roundEnd))
		}
	})
	var slowestRecovery time.Duration
	for _, outage := range outages {
		recovery := outage.measureRecovery(&c.confirmationLog)
		slowestRecovery = max(slowestRecovery, recovery)
		t.Logf("%-5s %s: confirms again after %v; local payments on other shards: %s (before the fault: %s; in eu: %s)",
			outage.action, outage.node, recovery.Round(time.Millisecond),
			outage.describeUnaffectedPayments(&c.confirmationLog, "us", outage.start),
			outage.describeUnaffectedPayments(&c.confirmationLog, "us", outage.start.Add(-2*failoverWindow)),
			outage.describeUnaffectedPayments(&c.confirmationLog, "eu", outage.start))
	}
	require.LessOrEqual(t, slowestRecovery, failoverLimit)
}

// measureRecovery returns the time until each affected shard has confirmed a payment that started after the fault.
func (o *outage) measureRecovery(log *confirmationLog) (slowest time.Duration) {
	// A signal takes a moment to stop the process.
	const signalDelay = 20 * time.Millisecond
	for shard := range shardCount {
		if o.leaders[fmt.Sprintf("shard-%d", shard)] != o.node {
			continue
		}
		recovery := roundLength
		for payment := range log.iterateConfirmations("us", o.start) {
			if payment.scheduledAt > signalDelay && payment.accountShard == 1<<shard && !payment.isCrossRegion {
				recovery = min(recovery, payment.answeredAt)
			}
		}
		slowest = max(slowest, recovery)
	}
	return slowest
}

// describeUnaffectedPayments summarises the local payments of region that touch no affected shard, in the window from start.
func (o *outage) describeUnaffectedPayments(log *confirmationLog, region string, start time.Time) string {
	var latencies []time.Duration
	affectedShards := o.getAffectedShards()
	for payment := range log.iterateConfirmations(region, start) {
		if payment.scheduledAt < failoverWindow && !payment.isCrossRegion && (payment.accountShard|payment.payeeShard)&affectedShards == 0 {
			latencies = append(latencies, (payment.answeredAt - payment.scheduledAt).Round(100*time.Microsecond))
		}
	}
	if len(latencies) == 0 {
		return "none"
	}
	slices.Sort(latencies)
	count := len(latencies)
	return fmt.Sprintf("count %d, p50 %v, p99 %v, max %v", count, latencies[count/2], latencies[count*99/100], latencies[count-1])
}
