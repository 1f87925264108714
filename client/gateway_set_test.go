package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/gatewayset"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/pace"
)

const fleetStep = 100 * time.Millisecond

// modelFleet runs the routes of many clients against gateways whose loads follow from those routes.
type modelFleet struct {
	now     time.Time
	clients []*Client
	layout  gatewayset.Layout
	// accountIDs has an account of each shard, and shardLoads the load in percent that all clients' operations on it cause.
	accountIDs []string
	shardLoads []float64
	// These are indexed by gateway.
	stallPercents, streamCounts, handshakeCounts, probeCounts []int
	isDown                                                    []bool
	loads                                                     []float64
	// gatewaysByShard has the gateways that got operations in the last step.
	gatewaysByShard []map[int]bool
}

// newModelFleet returns a fleet that has run for 2 s, with four shards and gateways that are 55% busy on average.
func newModelFleet(gatewayCount, clientCount int) *modelFleet {
	const shardCount = 4
	f := &modelFleet{
		now: time.Now(), layout: gatewayset.Layout{GatewayCount: gatewayCount, ShardCount: shardCount},
		shardLoads: slices.Repeat([]float64{55 * float64(gatewayCount) / shardCount}, shardCount), accountIDs: make([]string, shardCount),
		stallPercents: make([]int, gatewayCount), streamCounts: make([]int, gatewayCount), handshakeCounts: make([]int, gatewayCount),
		probeCounts: make([]int, gatewayCount), isDown: make([]bool, gatewayCount), loads: make([]float64, gatewayCount),
	}
	for number := 0; slices.Contains(f.accountIDs, ""); number++ {
		accountID := fmt.Sprint("us.", number)
		f.accountIDs[ids.GetShard(accountID, shardCount)] = accountID
	}
	for seed := range clientCount {
		c, status := newSeededGatewayClient(gatewayCount, seed, f.now), &pb.NodeStatus{ShardLeaders: make([]string, shardCount)}
		for index, gateway := range c.getNodes() {
			gateway.name = fmt.Sprintf("us-gateway-%02d", index)
			status.Nodes = slices.Insert(status.Nodes, 0, &pb.NodeAddress{Name: gateway.name, Gateway: true})
		}
		c.route.adoptStatus(status)
		f.clients = append(f.clients, c)
	}
	f.runFor(2 * time.Second)
	return f
}

func (f *modelFleet) runFor(duration time.Duration) {
	for range duration / fleetStep {
		f.now = f.now.Add(fleetStep)
		for _, c := range f.clients {
			f.answerClient(c)
			c.route.update(f.now)
		}
		f.measureLoads()
	}
}

// answerClient sends the advice of the client's primaries, and of the gateways that it has probed or connected to.
func (f *modelFleet) answerClient(c *Client) {
	for index, gateway := range c.getNodes() {
		isPrimary := slices.ContainsFunc(f.accountIDs, func(accountID string) bool { return c.route.selectGateway(accountID, nil, 0) == gateway })
		switch {
		case !gateway.isSelected.Load():
			continue
		case f.isDown[index]:
			gateway.failure.Store(&attemptError{message: "connection refused"})
			continue
		case !gateway.isResponsive():
			f.handshakeCounts[index]++
		case gateway.IsProbing():
			f.probeCounts[index]++
		case !isPrimary:
			continue
		}
		stallShare := float64(f.stallPercents[index]) / 100
		advice := pace.Advice{NodeState: pace.NodeState{Utilization: f.loads[index]/100 + stallShare, StallShare: stallShare}}
		gateway.adoptAdvice(&pb.ResultBatch{
			LoadPercent: advice.GetLoadPercent(), StallPercent: advice.GetStallPercent(), StreamCount: uint32(f.streamCounts[index]),
		})
		gateway.takeAnswered(nil, nil)
	}
}

// measureLoads smooths the loads as a gateway does.
func (f *modelFleet) measureLoads() {
	const smoothingFactor = 0.2
	clear(f.streamCounts)
	for index := range f.loads {
		f.loads[index] *= 1 - smoothingFactor
	}
	f.gatewaysByShard = []map[int]bool{{}, {}, {}, {}}
	for _, c := range f.clients {
		for shard, accountID := range f.accountIDs {
			if gateway := c.route.selectGateway(accountID, nil, 0); gateway != nil {
				f.loads[gateway.index] += smoothingFactor * f.shardLoads[shard] / float64(len(f.clients))
				f.gatewaysByShard[shard][gateway.index] = true
			}
		}
		for index, gateway := range c.getNodes() {
			if gateway.isSelected.Load() {
				f.streamCounts[index]++
			}
		}
	}
}

func (f *modelFleet) requireOnlyMembers(t *testing.T) {
	t.Helper()
	for shard, gateways := range f.gatewaysByShard {
		for gateway := range gateways {
			require.Positive(t, f.layout.GetOverlap(f.layout.GetSet(shard), gateway), "shard %d, gateway %d", shard, gateway)
		}
	}
}

func TestClientsUseOnlyTheSetOfAShardWithEqualLoads(t *testing.T) {
	for _, gatewayCount := range []int{5, 6, 8, 17} {
		f := newModelFleet(gatewayCount, 200)
		f.runFor(15 * time.Second)
		f.requireOnlyMembers(t)
		require.Less(t, slices.Max(f.loads), 68.0, "loads %.0f", f.loads)
	}
}

func TestClientsLeaveASlowGatewayAndReturnAfterItsRecovery(t *testing.T) {
	const slowIndex = 6
	f := newModelFleet(17, 200)
	f.stallPercents[slowIndex] = 30
	f.runFor(2 * time.Second)
	for range 45 {
		f.runFor(time.Second)
		require.Less(t, f.loads[slowIndex], 15.0)
	}
	require.Less(t, slices.Max(f.loads), 80.0, "loads %.0f", f.loads)
	f.stallPercents[slowIndex] = 0
	f.runFor(45 * time.Second)
	require.Greater(t, f.loads[slowIndex], 40.0)
}

func TestClientsKeepTheirSetsIfAllGatewaysAreSlow(t *testing.T) {
	f := newModelFleet(17, 100)
	for index := range f.stallPercents {
		f.stallPercents[index] = 15
	}
	f.shardLoads = []float64{100, 100, 100, 100}
	f.runFor(50 * time.Second)
	f.requireOnlyMembers(t)
}

func TestClientsLeaveASetThatIsLostOrSlow(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		f := newModelFleet(12, 100)
		for index := range 3 {
			f.isDown[index], f.stallPercents[index] = isDown, 30
		}
		f.shardLoads = []float64{120, 120, 120, 120}
		f.runFor(5 * time.Second)
		require.NotEmpty(t, f.gatewaysByShard[0])
		require.Less(t, slices.Max(f.loads[:3]), 10.0, "loads %.0f", f.loads)
		require.Less(t, slices.Max(f.loads), 80.0, "loads %.0f", f.loads)
	}
}

func TestClientsReturnToSlowGatewaysBeforeTheOthersAreSaturated(t *testing.T) {
	f := newModelFleet(16, 100)
	for index := 0; index < len(f.stallPercents); index += 2 {
		f.stallPercents[index] = 25
	}
	f.shardLoads = []float64{80, 80, 80, 80}
	f.runFor(5 * time.Second)
	require.Less(t, f.loads[0], 10.0, "loads %.0f", f.loads)
	f.shardLoads = []float64{210, 210, 210, 210} // The healthy gateways alone would have 105%.
	f.runFor(8 * time.Second)
	require.Less(t, slices.Max(f.loads), 92.0, "loads %.0f", f.loads)
}

func TestBusyShardOverflowsToOtherSets(t *testing.T) {
	f := newModelFleet(12, 100)
	f.shardLoads = []float64{450, 50, 50, 50}
	f.runFor(15 * time.Second)
	require.Less(t, slices.Max(f.loads), 85.0, "loads %.0f", f.loads)
}

func TestLargeFleetHasBoundedStreamsAndProbes(t *testing.T) {
	const clientCount, seconds = 2000, 3
	f := newModelFleet(17, clientCount)
	clear(f.probeCounts)
	f.runFor(seconds * time.Second)
	require.Less(t, slices.Max(f.streamCounts), clientCount*6/10, "streams %v", f.streamCounts)
	require.Less(t, slices.Max(f.handshakeCounts), clientCount*7/10, "handshakes %v", f.handshakeCounts)
	require.Less(t, slices.Max(f.probeCounts), 60*seconds, "probes %v", f.probeCounts)
}
