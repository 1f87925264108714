package rights

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// nearestRegions is that of the default topology.
var nearestRegions = []int{1, 0, 0, 1, 1}

// measureOutage gives each account one debit of retail in the region nearest to its home, which is down. It returns the parts of the
// funded debits that are local, and that are refused.
func (m *model) measureOutage() (localShare, refusedShare float64) {
	random, fundedCount := rand.New(rand.NewPCG(1, 1)), 0.0
	for _, account := range slices.Sorted(maps.Keys(m.shares)) {
		shares := m.shares[account]
		home, amount, reachable := account.GetOwner(), int64(2500*math.Exp(1.3*random.NormFloat64()))+1, int64(0)
		for _, share := range shares {
			reachable += share
		}
		if amount > reachable {
			continue
		}
		if fundedCount++; amount <= shares[nearestRegions[home]] {
			localShare++
		} else if amount > reachable-shares[home] {
			refusedShare++
		}
	}
	return localShare / fundedCount, refusedShare / fundedCount
}

func TestFailoverRegionsTradeBorrowsForRefusals(t *testing.T) {
	var localShares, refusedShares []float64
	for _, failoverRegions := range [][]int{nil, nearestRegions} {
		m := newModel("", failoverRegions...)
		localShare := m.runWorkload(t, "retail", workload.Options{Seed: 5, AccountCount: 100_000, Rate: 2000}, time.Minute)
		outageLocalShare, refusedShare := m.measureOutage()
		t.Logf("failover=%v local=%.4f grants_per_payment=%.3f outage_local=%.3f outage_refused=%.3f",
			failoverRegions, localShare, float64(m.grantCount)/float64(m.paymentCount), outageLocalShare, refusedShare)
		localShares, refusedShares = append(localShares, localShare), append(refusedShares, refusedShare)
	}
	require.Less(t, refusedShares[1], 0.7*refusedShares[0])
	require.InDelta(t, localShares[0], localShares[1], 0.004)
}

func TestFailoverRegionOutsideTheRightsRegionsGetsNothing(t *testing.T) {
	m := newModel("", nearestRegions...)
	require.Zero(t, m.shares[m.openAccount(0, 1_000_000, 0, 2)][1])
	shares := m.shares[m.openAccount(0, math.MaxInt64)]
	require.Greater(t, shares[1], shares[2])
	require.EqualValues(t, math.MaxInt64, shares[0]+shares[1]+shares[2]+shares[3]+shares[4])
}
