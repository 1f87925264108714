package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// verbatimLimit stands for the 65,536 openings that one net change can carry.
const verbatimLimit = 256

// measureLagAfterHeal returns the lag of the balances convergenceLimit after a partition with openingCount openings, whose
// postings take the link longer than that.
func measureLagAfterHeal(t *testing.T, openingCount int) time.Duration {
	spec, err := workload.Parse([]byte(`{name: deposits, accounts: 200, rate: 5000,
  populations: [{name: all, weight: 1, balance: 0, homes: {us: 1}}],
  classes: [{name: deposit, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, RegionCount: 2}, func(s *scenario) {
		useOneShard(s)
		s.tuning.NetChangeThreshold, s.tuning.NetChangeBatchSize = 2<<10, verbatimLimit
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
	r.limitBandwidth(r.regions[regionUS], r.regions[regionEU], 64<<10)
	r.unblockLinks()
	r.runFor(convergenceLimit)
	lag, _ := r.getWorstLag()
	return lag
}

func TestBacklogWithManyOpeningsConvergesInTime(t *testing.T) {
	t.Parallel()
	require.Less(t, measureLagAfterHeal(t, verbatimLimit-10), convergenceLimit)
	lag := measureLagAfterHeal(t, verbatimLimit+10)
	knownbugs.ExpectFailure(t, "k28-convergence-exceeds-5s", func(t require.TestingT) { require.Less(t, lag, convergenceLimit) })
}
