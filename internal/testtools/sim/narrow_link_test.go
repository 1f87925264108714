package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// narrowLinkRate is about half of the stream of startNarrowLink.
const narrowLinkRate = 12 << 10

// startNarrowLink limits the link from us to the last region, while us takes deposits. The accounts from 20 on are idle.
func startNarrowLink(t *testing.T, regionCount int) *scriptedRun {
	t.Parallel()
	spec, err := workload.Parse([]byte(`{name: deposits, accounts: 60, rate: 500,
  populations: [{name: busy, weight: 1, balance: 0, homes: {us: 1}}, {name: idle, weight: 2, balance: 1000, homes: {eu: 1}}],
  classes: [{name: deposit, kind: deposit, weight: 1, payee: {population: busy}, amount: 1}]}`))
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, RegionCount: regionCount}, func(s *scenario) {
		useOneShard(s)
		s.tuning.NetChangeThreshold = 32 << 10
	})
	r.network.observe = nil
	r.limitBandwidth(r.regions[regionUS], r.regions[regionCount-1], narrowLinkRate)
	return r
}

// measureWorstLag runs the load, and calls step twice per second.
func (r *scriptedRun) measureWorstLag(duration time.Duration, step func()) (worstLag time.Duration) {
	for end := r.now + duration; r.now < end; step() {
		r.runLoad(500 * time.Millisecond)
		lag, _ := r.getWorstLag()
		worstLag = max(worstLag, lag)
	}
	r.t.Logf("the worst lag is %v", worstLag)
	return worstLag
}

func TestNarrowLinkIsBypassedThroughARelay(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	r := startNarrowLink(t, 3)
	r.runLoad(3 * time.Second)
	account := r.getLastAccount()
	worstLag := r.measureWorstLag(12*time.Second, func() {
		r.sendPayment(pb.PaymentKind_withdrawal, account, regionSA, 1000)
		account--
	})
	require.Less(t, worstLag, 1500*time.Millisecond)
	r.finishRun()
	require.Equal(t, len(r.samples), r.countClass(checker.ClassConfirmed))
	t.Logf("the slowest borrow from eu took %v", r.getMaxLatency())
	require.Less(t, r.getMaxLatency(), 600*time.Millisecond)
	require.Zero(t, r.sumCounter("nets_sent"))

	r.network.links[r.regions[regionUS].nodes[0].index][r.regions[regionSA].nodes[0].index].bottleneck.removeLimit()
	r.runFor(50 * time.Second)
	relayedCount := r.sumCounter("stream_batches_relayed")
	r.runFor(2 * time.Second)
	require.Equal(t, relayedCount, r.sumCounter("stream_batches_relayed"), "the stream has returned to its origin")
}

func TestNarrowLinkWithoutARelayCarriesNetChanges(t *testing.T) {
	r := startNarrowLink(t, 2)
	require.Less(t, r.measureWorstLag(25*time.Second, func() {}), convergenceLimit)
	require.Greater(t, r.sumCounter("nets_applied"), uint64(1))
	r.network.links[r.regions[regionUS].nodes[0].index][r.regions[regionEU].nodes[0].index].bottleneck.removeLimit()
	r.finishRun()
	r.client.isLoading = false
	r.verifyCluster()
}

// After a stall of either leader or a lost packet, statuses can overtake the batches that they announce.
func TestShortStallIsNoNarrowLink(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	r := startNarrowLink(t, 3)
	limited := r.network.links[r.regions[regionUS].nodes[0].index][r.regions[regionSA].nodes[0].index].bottleneck
	for range 16 {
		limited.bytesPerSecond = 100 * narrowLinkRate
		r.runLoad(680 * time.Millisecond)
		limited.bytesPerSecond = narrowLinkRate / 2
		r.runLoad(550 * time.Millisecond)
	}
	require.Zero(t, r.sumCounter("narrow_link_bypasses")+r.sumCounter("narrow_link_drains"))
}

// Both links from us are narrow, so nothing can relay its stream. The borrows are between the other two regions.
func TestNarrowLinksWithoutARelayDelayNoOtherBorrow(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	r := startNarrowLink(t, 3)
	secondLink := r.limitBandwidth(r.regions[regionUS], r.regions[regionEU], 1.3*narrowLinkRate)
	r.runLoad(3 * time.Second)
	account := r.getLastAccount()
	r.measureWorstLag(5*time.Second, func() {
		r.sendPayment(pb.PaymentKind_withdrawal, account, regionSA, 1000)
		account--
	})
	secondLink.removeLimit()
	r.network.links[r.regions[regionUS].nodes[0].index][r.regions[regionSA].nodes[0].index].bottleneck.removeLimit()
	r.runLoad(2 * time.Second)
	r.finishRun()
	require.Equal(t, len(r.samples), r.countClass(checker.ClassConfirmed))
	knownbugs.ExpectFailure(t, "narrow-links-delay-other-borrows", func(t require.TestingT) { require.Less(t, r.getMaxLatency(), time.Second) })
}
