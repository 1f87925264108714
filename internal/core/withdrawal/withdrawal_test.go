package withdrawal

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const period = 250 * time.Millisecond

// region divides work among the gateways that are not withdrawn. A host takes time only from a machine that has work.
type region struct {
	now          time.Duration
	planner      *Planner
	gateways     []*Gateway
	stolenShares []float64
	// work is the sum of the gateways' work shares.
	work float64
	// isDelivered, unless it is nil, decides whether a report reaches planner.
	isDelivered func(index int) bool
}

func newRegion(meanWork float64, stolenShares ...float64) *region {
	r := &region{planner: NewPlanner(period, 0), stolenShares: stolenShares, work: meanWork * float64(len(stolenShares))}
	for index := range stolenShares {
		r.gateways = append(r.gateways, NewGateway(period, uint64(index)))
	}
	return r
}

func (r *region) listWithdrawn() (indexes []int) {
	for index, gateway := range r.gateways {
		if gateway.IsWithdrawn(r.now) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (r *region) runFor(duration time.Duration) {
	for end := r.now + duration; r.now < end; {
		r.now += period
		servingCount := len(r.gateways) - len(r.listWithdrawn())
		for index, gateway := range r.gateways {
			sample := Sample{RequestCount: gateway.reportedRequestCount}
			if stolen := r.stolenShares[index]; !gateway.IsWithdrawn(r.now) {
				sample = Sample{Utilization: r.work/float64(servingCount) + stolen, StolenShare: stolen, RequestCount: uint64(r.now)}
			}
			if report := gateway.ObservePeriod(r.now, sample); report != nil && (r.isDelivered == nil || r.isDelivered(index)) {
				if lease := r.planner.ReceiveReport(r.now, config.NewNodeID(0, index), report); lease != nil {
					gateway.ReceiveLease(lease)
				}
			}
		}
	}
}

func TestWithdrawalSelectsOnlyClearlySlowGateways(t *testing.T) {
	for name, test := range map[string]struct {
		region   *region
		expected []int
	}{
		"one slow":                {newRegion(0.5, 0.02, 0.17, 0.04, 0.01, 0.03, 0.08), []int{1}},
		"the slowest quarter":     {newRegion(0.4, 0.27, 0, 0.56, 0, 0.36, 0, 0, 0), []int{2, 4}},
		"three gateways":          {newRegion(0.1, 0.5, 0, 0), nil},
		"all about as slow":       {newRegion(0.3, 0.2, 0.3, 0.25, 0.4, 0.2, 0.3), nil},
		"others lack the time":    {newRegion(0.7, 0.25, 0, 0, 0), nil},
		"time for only one":       {newRegion(0.62, 0.3, 0.2, 0, 0, 0, 0, 0, 0), []int{0}},
		"too little to be harmed": {newRegion(0.3, 0.08, 0, 0, 0), nil},
	} {
		t.Run(name, func(t *testing.T) {
			test.region.runFor(20 * time.Second)
			require.Equal(t, test.expected, test.region.listWithdrawn())
		})
	}
}

func TestWithdrawalIgnoresABurst(t *testing.T) {
	r := newRegion(0.3, 0, 0, 0, 0)
	for range 10 {
		r.runFor(10 * time.Second)
		r.stolenShares[0] = 0.7
		r.runFor(2 * time.Second)
		r.stolenShares[0] = 0
		require.Empty(t, r.listWithdrawn())
	}
}

func TestWithdrawalDoublesUntilTheMachineRecovers(t *testing.T) {
	r := newRegion(0.3, 0.4, 0, 0, 0)
	measureWithdrawal := func() (duration time.Duration) {
		r.runFor(5 * time.Second)
		for ; r.listWithdrawn() != nil; duration += period {
			r.runFor(period)
		}
		return duration
	}
	for _, expectedSeconds := range []float64{30, 60, 120, 240, 480, 480} {
		require.InDelta(t, expectedSeconds, measureWithdrawal().Seconds(), 3)
	}
	r.stolenShares[0] = 0
	r.runFor(3 * time.Minute)
	require.Empty(t, r.listWithdrawn())
	r.stolenShares[0] = 0.4
	require.InDelta(t, 30, measureWithdrawal().Seconds(), 3)
}

func TestWithdrawalEndsEarly(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(r *region)
		expected []int
	}{
		"overload":       {func(r *region) { r.work = 2.9 }, nil},
		"no leader":      {func(r *region) { r.isDelivered = func(int) bool { return false } }, nil},
		"a gateway dies": {func(r *region) { r.isDelivered = func(index int) bool { return index != 3 } }, nil},
		"a slower one":   {func(r *region) { r.stolenShares = []float64{0.2, 0.7, 0, 0} }, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(0.3, 0.2, 0, 0, 0)
			if test.expected != nil {
				r = newRegion(0.3, 0.2, 0, 0, 0, 0)
			}
			r.runFor(10 * time.Second)
			require.Equal(t, []int{0}, r.listWithdrawn())
			test.change(r)
			r.stolenShares = append(r.stolenShares, 0)
			r.runFor(8 * time.Second)
			require.Equal(t, test.expected, r.listWithdrawn())
		})
	}
}

func TestWithdrawalIgnoresTheLeaseOfAnEarlierProcess(t *testing.T) {
	gateway := NewGateway(period, 2)
	gateway.ReceiveLease(&wire.WithdrawalLease{Nonce: 1, ReportTime: int64(time.Hour)})
	require.False(t, gateway.IsWithdrawn(0))
}

func TestWithdrawalsNeverExceedAQuarter(t *testing.T) {
	fullCount := 0
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRegion(0.3, slices.Repeat([]float64{0}, 1+random.IntN(17))...)
		r.isDelivered = func(int) bool { return random.IntN(10) > 0 }
		for range 1000 {
			if random.IntN(8) == 0 {
				r.stolenShares[random.IntN(len(r.gateways))] = max(0, 1.5*random.Float64()-0.9)
			}
			if random.IntN(100) == 0 {
				r.planner = NewPlanner(period, r.now)
			}
			r.runFor(period)
			withdrawnCount := len(r.listWithdrawn())
			require.LessOrEqual(t, 4*withdrawnCount, len(r.gateways), "seed %d at %v", seed, r.now)
			if withdrawnCount > 0 && withdrawnCount == len(r.gateways)/4 {
				fullCount++
			}
		}
	}
	require.Greater(t, fullCount, 5000, "the runs must often reach the limit")
}
