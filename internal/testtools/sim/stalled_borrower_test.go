package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// A region with a shard down makes no cut, so it cannot apply the grants that its other shards ask for.
func TestStalledBorrowerDoesNotDrainItsLenders(t *testing.T) {
	t.Parallel()
	const balance, amount = 1_000_000, 150_000
	for name, restartsLenders := range map[string]bool{"one leader": false, "changing leaders": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, err := workload.Parse([]byte(`{name: idle, accounts: 1, rate: 1,
  populations: [{name: all, weight: 1, balance: 1000000, homes: {us: 1}}],
  classes: [{name: unused, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
			require.NoError(t, err)
			r := startScriptedRun(t, Options{Seed: 1, Workload: spec}, func(s *scenario) {
				s.topology.Regions = s.topology.Regions[:2]
				s.cluster = newCluster(s.topology.Regions, 2, func() int { return 9 })
				s.tuning.RightsPolicy = "shortfall"
			})
			r.runFor(2 * time.Second)
			shard, borrower := ids.GetShard(r.traffic.getAccountID(0), 2), r.regions[regionEU]
			for _, id := range borrower.placement[1-shard] {
				require.NotContains(t, borrower.placement[shard], id)
				borrower.nodes[id.Index()].killProcess()
			}
			borrower.servers = slices.DeleteFunc(borrower.servers, func(target *node) bool { return target.process == nil })
			for index := range 15 {
				r.sendPayment(pb.PaymentKind_withdrawal, 0, regionEU, amount)
				r.client.waitForCalls()
				if leader := r.regions[regionUS].nodes[r.regions[regionUS].placement[shard][0].Index()]; restartsLenders && index%3 == 0 {
					leader.stopGracefully(leader.startProcess)
				}
			}
			require.Equal(t, []int64{balance - amount, amount}, r.getSettledShares(0))
		})
	}
}
