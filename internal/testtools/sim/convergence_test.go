package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// verbatimLimit stands for the 262,144 openings that one net change can carry.
const verbatimLimit = 1024

// measureLagAfterHeal returns the lag of the balances convergenceLimit after a partition with openingCount openings, whose
// postings take the link longer than that.
func measureLagAfterHeal(t *testing.T, openingCount int) time.Duration {
	r := healAfterOpenings(t, openingCount, 64<<10)
	r.runFor(convergenceLimit)
	lag, _ := r.getWorstLag()
	return lag
}

func healAfterOpenings(t *testing.T, openingCount int, bytesPerSecond float64) *scriptedRun {
	spec, err := workload.Parse([]byte(`{name: deposits, accounts: 200, rate: 5000,
  populations: [{name: all, weight: 1, balance: 0, homes: {us: 1}}],
  classes: [{name: deposit, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, RegionCount: 2}, func(s *scenario) {
		useOneShard(s)
		s.tuning.NetChangeThreshold, s.tuning.NetChangeBatchSize = 2<<10, verbatimLimit/4
	})
	r.network.observe = nil
	r.isolateRegion(regionEU)
	var openings []*pb.Operation
	for index := range openingCount {
		request := &pb.CreateAccountRequest{Id: fmt.Sprint("us.imported-", index), Currency: "USD"}
		openings = append(openings, &pb.Operation{Request: &pb.Operation_CreateAccount{CreateAccount: request}})
	}
	apiFixture{r.simulation, t}.confirmOperations(regionUS, openings...)
	r.runLoad(6 * time.Second)
	r.limitBandwidth(r.regions[regionUS], r.regions[regionEU], bytesPerSecond)
	r.unblockLinks()
	return r
}

func TestBacklogWithManyOpeningsConvergesInTime(t *testing.T) {
	t.Parallel()
	require.Less(t, measureLagAfterHeal(t, verbatimLimit-10), convergenceLimit)
	lag := measureLagAfterHeal(t, verbatimLimit+10)
	knownbugs.ExpectFailure(t, "k28-convergence-exceeds-5s", func(t require.TestingT) { require.Less(t, lag, convergenceLimit) })
}

func TestElectionOfTheSenderDuringANetChangeConvergesInTime(t *testing.T) {
	t.Parallel()
	measureLagAfterCrash := func(replica int) time.Duration {
		r := healAfterOpenings(t, verbatimLimit-10, 24<<10)
		r.runFor(convergenceLimit / 2)
		home := r.regions[regionUS]
		target := home.nodes[home.placement[0][replica].Index()]
		target.cutPower()
		// Its send buffers are lost, apart from the message in transmission.
		limited := r.network.links[target.index][r.regions[regionEU].nodes[0].index].bottleneck
		require.NotEmpty(t, limited.queue)
		limited.queue = append(limited.queue[:1], slices.DeleteFunc(limited.queue[1:], func(sent message) bool { return sent.from == target })...)
		target.startProcess()
		r.runFor(convergenceLimit / 2)
		lag, _ := r.getWorstLag()
		return lag
	}
	require.Less(t, measureLagAfterCrash(2), convergenceLimit)
	lag := measureLagAfterCrash(0)
	knownbugs.ExpectFailure(t, "k28-convergence-exceeds-5s", func(t require.TestingT) { require.Less(t, lag, convergenceLimit) })
}
