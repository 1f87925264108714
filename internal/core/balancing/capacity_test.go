package balancing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// measurePeakDemand runs the weights and routes for two minutes, and returns the highest fraction of its time that any gateway needs in the
// last 30 s. lostShares has an element per gateway, and shardLoads the work of each shard's requests, in gateways.
func measurePeakDemand(lostShares, shardLoads []float64) (peakDemand float64) {
	const delayPeriodCount, requestsPerCore = 6, 4000
	nodes, meters, planner := newGateways(len(lostShares)), make([]CostMeter, len(lostShares)), NewPlanner(time.Second, -time.Second)
	pendingWeights := make([]*wire.GatewayWeights, delayPeriodCount)
	for now := time.Duration(0); now < 2*time.Minute; now += period {
		var weights *wire.GatewayWeights
		var advisor Advisor
		advisor.SetWeights(nodes, pendingWeights[0], len(shardLoads))
		for index, gateway := range advisor.line.segments {
			workShare, rates := 0.0, []float32(nil)
			for shard, load := range shardLoads {
				work := load * max(0, min(gateway.end, float64(shard+1))-max(gateway.start, float64(shard)))
				workShare, rates = workShare+work, append(rates, float32(work*requestsPerCore))
			}
			if workShare *= 1 + 0.01*float64(index%3); now >= 90*time.Second { // Equal machines would hide an oscillation.
				peakDemand = max(peakDemand, workShare+lostShares[index])
			}
			meters[index].ObservePeriod(min(workShare, 1-lostShares[index]), lostShares[index])
			weights = planner.ReceiveReport(now, config.NewNodeID(0, index), &wire.GatewayReport{
				Cost: float32(meters[index].GetCost()), WorkShare: float32(min(workShare, 1-lostShares[index])), ShardRates: rates,
			}, len(shardLoads))
		}
		pendingWeights = append(pendingWeights[1:], weights)
	}
	return peakDemand
}

func TestLoadsStayEvenIfAllGatewaysAreEquallySlow(t *testing.T) {
	require.Less(t, measurePeakDemand(make([]float64, 16), slices.Repeat([]float64{2.8}, 4)), 0.73)
	require.Less(t, measurePeakDemand(slices.Repeat([]float64{0.15}, 17), slices.Repeat([]float64{1}, 4)), 0.41)
}

func TestClientsLeaveAllSlowGatewaysOfAShard(t *testing.T) {
	lostShares := append(slices.Repeat([]float64{0.3}, 3), make([]float64, 9)...)
	require.Less(t, measurePeakDemand(lostShares, slices.Repeat([]float64{1.2}, 4)), 0.56)
}

func TestClientsReturnToSlowGatewaysBeforeTheOthersAreSaturated(t *testing.T) {
	// The healthy gateways alone would have 105%.
	require.Less(t, measurePeakDemand(slices.Repeat([]float64{0.25, 0}, 8), slices.Repeat([]float64{2.1}, 4)), 0.92)
}

func TestNoGatewayIsSaturatedWhileOthersHaveCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		lostShares, shardLoads []float64
		demandLimit            float64
	}{
		"one shard is busy":         {make([]float64, 12), []float64{4.5, 0.5, 0.5, 0.5}, 0.85},
		"all gateways are 90% busy": {make([]float64, 16), slices.Repeat([]float64{3.6}, 4), 0.95},
	} {
		t.Run(name, func(t *testing.T) {
			require.Less(t, measurePeakDemand(test.lostShares, test.shardLoads), test.demandLimit)
		})
	}
}
