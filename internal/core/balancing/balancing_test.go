package balancing

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const period = 250 * time.Millisecond

func newGateways(count int) (nodes []config.Node) {
	for index := range count {
		nodes = append(nodes, config.Node{Name: fmt.Sprint("gateway-", index), Gateway: true})
	}
	return nodes
}

func listRoutes(nodes []config.Node, weights []uint32, shardCount, clientCount int) (routes [][]string) {
	var advisor Advisor
	advisor.SetWeights(nodes, &wire.GatewayWeights{Gateways: weights}, shardCount)
	for clientID := range clientCount {
		routes = append(routes, advisor.GetGatewayRoutes(uint64(clientID), 0).GetGateways())
	}
	return routes
}

func reportCost(planner *Planner, now time.Duration, gateway config.NodeID, cost float64) []uint32 {
	return planner.ReceiveReport(now, gateway, &wire.GatewayReport{Cost: float32(cost)}, 1).GetGateways()
}

func computeShares(routes [][]string) map[string]float64 {
	shares := map[string]float64{}
	for _, names := range routes {
		for _, name := range names {
			shares[name] += 1 / float64(len(names)*len(routes))
		}
	}
	return shares
}

func TestLoadsFollowTheWeightsAndEachShardHasFewGateways(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {1, 4}, {3, 4}, {17, 1}, {17, 4}, {5, 64}, {100, 32}} {
		nodes, shardCount, weights, total := newGateways(size[0]), size[1], []uint32(nil), 0.0
		for index := range nodes {
			weights = append(weights, uint32(500+index%3*500))
			total += float64(weights[index])
		}
		routes := listRoutes(nodes, weights, shardCount, 10_000)
		shares := computeShares(routes)
		require.Len(t, shares, len(nodes))
		for index, node := range nodes {
			require.InEpsilon(t, float64(weights[index])/total, shares[node.Name], 0.15, "%v, %s", size, node.Name)
		}
		for shard := range shardCount {
			gateways := map[string]bool{}
			for _, names := range routes {
				gateways[names[shard]] = true
			}
			require.LessOrEqual(t, len(gateways), len(nodes)/shardCount+2, "%v, shard %d", size, shard)
		}
	}
}

func TestSmallChangeOfAWeightMovesFewClients(t *testing.T) {
	nodes, weights := newGateways(17), slices.Repeat([]uint32{1000}, 17)
	before := slices.Concat(listRoutes(nodes, weights, 4, 2000)...)
	weights[0] = 900
	movedCount := 0
	for index, name := range slices.Concat(listRoutes(nodes, weights, 4, 2000)...) {
		if name != before[index] {
			movedCount++
		}
	}
	require.Positive(t, movedCount)
	require.Less(t, movedCount, len(before)/50)
}

func TestOnlyActiveGatewaysWithAWeightAreNamed(t *testing.T) {
	nodes := append(newGateways(4), config.Node{Name: "replica"})
	nodes[0].State = config.NodeDraining
	listNames := func(weights ...uint32) []string {
		return slices.Sorted(maps.Keys(computeShares(listRoutes(nodes, weights, 2, 100))))
	}
	require.Equal(t, []string{"gateway-2"}, listNames(9, 0, 9))
	require.Equal(t, []string{"gateway-1", "gateway-2", "gateway-3"}, listNames())
	require.Equal(t, []string{"gateway-1", "gateway-2", "gateway-3"}, listNames(9, 0, 0, 0, 9))
	require.Empty(t, listRoutes(nodes[4:], nil, 2, 1)[0])
	require.Empty(t, new(Advisor).GetGatewayRoutes(1, 0).GetGateways())
}

func TestManyClientsRefreshLessOften(t *testing.T) {
	for clientCount, expectedRate := range map[int]float64{12: 12, 120: 40, 1000: 100} {
		var advisor Advisor
		dueTimes, callCount := make([]time.Duration, clientCount), 0
		for now := time.Duration(0); now < 200*time.Second; now += 5 * time.Millisecond {
			for client, dueTime := range dueTimes {
				if now >= dueTime {
					dueTimes[client] = now + time.Duration(advisor.GetGatewayRoutes(0, now).GetRefreshMs())*time.Millisecond
					callCount++
				}
			}
		}
		require.InEpsilon(t, expectedRate, float64(callCount)/200, 0.1, "%d clients", clientCount)
	}
}

func TestPlannerWaitsForAllReportsAndDropsASilentGateway(t *testing.T) {
	planner, first, second := NewPlanner(time.Second, 0), config.NewNodeID(0, 1), config.NewNodeID(0, 2)
	require.Nil(t, reportCost(planner, 900*time.Millisecond, second, 0.5))
	require.Equal(t, []uint32{0, medianWeight, medianWeight}, reportCost(planner, time.Second, first, 0.5))
	require.Equal(t, []uint32{0, minWeight, medianWeight}, reportCost(planner, time.Second, first, 6))
	require.Equal(t, []uint32{0, medianWeight, 0}, reportCost(planner, 2*time.Second, first, 6))
}

// modelRegion has 17 gateways whose work follows their weights after a delay.
type modelRegion struct {
	now        time.Duration
	planner    *Planner
	meters     [17]CostMeter
	lostShares [17]float64
	// costFactors is the work of a request on each machine, over that on a typical one.
	costFactors, workShares [17]float64
	pendingWeights          [][]uint32
}

func newModelRegion() *modelRegion {
	const delayPeriodCount = 6
	r := &modelRegion{planner: NewPlanner(time.Second, -time.Second)}
	r.pendingWeights = slices.Repeat([][]uint32{slices.Repeat([]uint32{1}, len(r.meters))}, delayPeriodCount)
	copy(r.costFactors[:], slices.Repeat([]float64{1}, len(r.meters)))
	return r
}

// runFor returns the highest work share of any gateway in any period.
func (r *modelRegion) runFor(duration time.Duration) (maxWorkShare float64) {
	for range duration / period {
		r.now += period
		total, weights := 0.0, []uint32(nil)
		for _, weight := range r.pendingWeights[0] {
			total += float64(weight)
		}
		for index := range r.meters {
			r.workShares[index] = 0.1 + 0.4*r.costFactors[index]*float64(len(r.meters))*float64(r.pendingWeights[0][index])/total
			r.meters[index].ObservePeriod(r.workShares[index], r.lostShares[index])
			weights = reportCost(r.planner, r.now, config.NewNodeID(0, index), r.meters[index].GetCost())
		}
		r.pendingWeights, maxWorkShare = append(r.pendingWeights[1:], weights), max(maxWorkShare, slices.Max(r.workShares[:]))
	}
	return maxWorkShare
}

func TestWeightsSettleAndEvenOutSlowerProcessors(t *testing.T) {
	r := newModelRegion()
	r.costFactors[3] = 1.5
	require.Greater(t, r.runFor(15*time.Second), 0.69)
	require.Less(t, r.runFor(time.Minute), 0.55)
}

func TestStallingGatewayLosesItsClientsAndRegainsThemGradually(t *testing.T) {
	r := newModelRegion()
	r.runFor(30 * time.Second)
	r.lostShares[5] = 0.3
	r.runFor(4 * time.Second)
	require.Less(t, r.workShares[5], 0.15)
	r.runFor(30 * time.Second)
	r.lostShares[5] = 0
	require.Less(t, r.runFor(30*time.Second), 0.62)
	require.InDelta(t, 0.5, r.workShares[5], 0.02)
}

func TestRestartedGatewayIsNotOverloaded(t *testing.T) {
	r := newModelRegion()
	r.runFor(30 * time.Second)
	r.meters[5] = CostMeter{}
	require.Less(t, r.runFor(20*time.Second), 0.62)
	require.InDelta(t, 0.5, r.workShares[5], 0.02)
}
