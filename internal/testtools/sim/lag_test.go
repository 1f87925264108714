package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// An overloaded cluster lags in the same way: every stream keeps moving, but a barrier takes seconds.
func TestLaggingPeerCausesNoRefusal(t *testing.T) {
	const balance = 1_000_000
	run := startIdleAccounts(t, 1, 1, balance)
	for range 10 {
		for _, other := range run.regions {
			for _, path := range run.listLinksBetween(run.regions[regionEU], other) {
				path.delay += 100 * time.Millisecond
			}
		}
		run.runFor(300 * time.Millisecond)
	}
	run.sendPayment(pb.PaymentKind_withdrawal, 0, regionEU, balance)
	run.runFor(8 * time.Second)
	run.finishRun()
	require.Equal(t, checker.ClassConfirmed, run.samples[0].class)
	require.Greater(t, run.samples[0].latency, 2*time.Second)
}

// stallBulkTraffic delays the replication batches between region and all others until duration has passed.
func (r *scriptedRun) stallBulkTraffic(region int, duration time.Duration) {
	for _, other := range r.regions {
		for _, path := range r.listLinksBetween(r.regions[region], other) {
			path.lastArrivals[1] = r.now + duration
		}
	}
}

// Packet loss stalls one TCP connection for seconds, while the statuses on another keep arriving.
func TestStalledReplicationConnectionCausesNoRefusal(t *testing.T) {
	const balance, stallDuration = 1_000_000, 3800 * time.Millisecond
	run := startIdleAccounts(t, 1, 1, balance)
	run.stallBulkTraffic(regionEU, stallDuration)
	run.sendPayment(pb.PaymentKind_withdrawal, 0, regionEU, balance)
	run.runFor(2 * stallDuration)
	run.finishRun()
	require.Equal(t, checker.ClassConfirmed, run.samples[0].class)
	require.Greater(t, run.samples[0].latency, stallDuration)
}

// The router repeats the call twice during the stall.
func TestRepeatedCallBorrowsOnce(t *testing.T) {
	const balance, amount = 1_000_000, 300_000
	run := startIdleAccounts(t, 1, 1, balance)
	run.stallBulkTraffic(regionEU, 1600*time.Millisecond)
	run.sendPayment(pb.PaymentKind_withdrawal, 0, regionEU, amount)
	run.runFor(3 * time.Second)
	run.finishRun()
	require.Equal(t, checker.ClassConfirmed, run.samples[0].class)
	require.EqualValues(t, 1, run.sumCounter("debits_queued"))
}
