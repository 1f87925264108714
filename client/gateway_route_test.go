package client_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// fleetStreamCount makes a gateway look as if it had many clients.
const fleetStreamCount = 40

// gatewayRegion has a leader and its gateways. Each confirms a write with its own name as the ID.
type gatewayRegion struct {
	t           *testing.T
	leader      *clienttest.Node
	gateways    []*clienttest.Node
	endpoints   *client.Endpoints
	statusCount atomic.Int64
	// addresses is the list of nodes in each status.
	addresses atomic.Pointer[[]*pb.NodeAddress]
	routes    atomic.Pointer[pb.GatewayRoutes]
}

func startGatewayRegion(t *testing.T, gatewayCount int, advice *pb.ResultBatch) *gatewayRegion {
	r := &gatewayRegion{t: t}
	nodes := make([]*clienttest.Node, 1+gatewayCount)
	for index := range nodes {
		name := fmt.Sprintf("us-%d", index+1)
		nodes[index] = &clienttest.Node{Name: name, IsGateway: index > 0}
		nodes[index].HandleOperation = func(_ *batch, request *operation) *result {
			if request.GetDeposit().GetAccountId() == "us.slow" {
				return nil
			}
			return clienttest.NewWriteResult(&pb.WriteResponse{Id: name, Status: client.Confirmed})
		}
		nodes[index].HandleUnary = func(_ context.Context, request any) (any, error) {
			if _, isRoutes := request.(*pb.GetGatewayRoutesRequest); isRoutes {
				return cmp.Or(r.routes.Load(), new(pb.GatewayRoutes)), nil
			}
			r.statusCount.Add(1)
			return &pb.NodeStatus{ShardLeaders: []string{"us-1"}, Nodes: *r.addresses.Load()}, nil
		}
		if index > 0 {
			nodes[index].Advice.Store(advice)
		}
	}
	r.leader, r.gateways, r.endpoints = nodes[0], nodes[1:], clienttest.StartNodes(t, "us", nodes...)
	var listed []*pb.NodeAddress
	for _, node := range r.endpoints.Regions["us"].Nodes {
		listed = append(listed, &pb.NodeAddress{Name: node.Name, GrpcAddress: node.GRPC, Gateway: node.Gateway})
	}
	r.addresses.Store(&listed)
	return r
}

func (r *gatewayRegion) openClient(options client.Options) *client.Client {
	options.Timeout = testTimeout
	ledger, err := client.New(r.endpoints, options)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { require.NoError(r.t, ledger.Close()) })
	return ledger
}

// findServingNode returns the node that confirms a write of ledger.
func (r *gatewayRegion) findServingNode(ledger *client.Client) *clienttest.Node {
	response, err := ledger.Deposit(r.t.Context(), "us.a", 1)
	require.NoError(r.t, err)
	nodes := append([]*clienttest.Node{r.leader}, r.gateways...)
	return nodes[slices.IndexFunc(nodes, func(node *clienttest.Node) bool { return node.Name == response.GetId() })]
}

// waitForGatewayPair waits until the only client has streams to two gateways and no other node, and returns its primary.
func (r *gatewayRegion) waitForGatewayPair(ledger *client.Client) (primary *clienttest.Node) {
	waitUntil(r.t, func() bool {
		streamCount, probeCount := 0, 0
		for _, gateway := range r.gateways {
			streamCount, probeCount = streamCount+gateway.GetStreamCount(), probeCount+int(min(gateway.GetProbeCount(), 1))
		}
		primary = r.findServingNode(ledger)
		return primary.IsGateway && streamCount == 2 && probeCount >= 2 && r.leader.GetStreamCount() == 0
	})
	return primary
}

func TestSingleClientGoesToTheLeaderUntilThatAsksForGateways(t *testing.T) {
	t.Parallel()
	r := startGatewayRegion(t, 4, nil)
	ledger := r.openClient(client.Options{})
	waitUntil(t, func() bool { return r.findServingNode(ledger) == r.leader })
	r.leader.Advice.Store(&pb.ResultBatch{PrefersGateways: true})
	r.waitForGatewayPair(ledger)

	r.leader.Advice.Store(nil)
	require.Never(t, func() bool { return r.leader.GetStreamCount() > 0 }, 300*time.Millisecond, 10*time.Millisecond,
		"the leader's relief must not bring the client back")
}

func TestClientDiscoversGatewaysThatItsEndpointsLack(t *testing.T) {
	t.Parallel()
	r := startGatewayRegion(t, 3, nil)
	r.leader.Advice.Store(&pb.ResultBatch{PrefersGateways: true})
	leader := r.endpoints.Regions["us"].Nodes[0]
	r.endpoints.Regions["us"] = client.RegionEndpoints{Nodes: []client.NodeEndpoint{leader, {Name: "us-down", GRPC: leader.GRPC}}}
	r.waitForGatewayPair(r.openClient(client.Options{}))
}

func TestClientOfAFleetNeverConnectsToALeader(t *testing.T) {
	t.Parallel()
	r := startGatewayRegion(t, 4, &pb.ResultBatch{StreamCount: fleetStreamCount})
	ledger := r.openClient(client.Options{SilenceTimeout: testTimeout})
	r.waitForGatewayPair(ledger)
	require.Zero(t, r.leader.GetProbeCount())
}

func TestClientOfAFleetFollowsTheReplacementOfAGateway(t *testing.T) {
	t.Parallel()
	r := startGatewayRegion(t, 2, &pb.ResultBatch{StreamCount: fleetStreamCount, SettingsDigest: 1})
	listed := *r.addresses.Load()
	r.addresses.Store(new(listed[:2]))
	r.endpoints.Regions["us"] = client.RegionEndpoints{Nodes: r.endpoints.Regions["us"].Nodes[:2]}
	ledger := r.openClient(client.Options{})
	waitUntil(t, func() bool { return r.findServingNode(ledger) == r.gateways[0] && r.statusCount.Load() > 0 })

	r.addresses.Store(&listed)
	r.gateways[0].Advice.Store(&pb.ResultBatch{StreamCount: fleetStreamCount, SettingsDigest: 2})
	r.waitForGatewayPair(ledger)
	r.addresses.Store(&[]*pb.NodeAddress{listed[0], listed[2]})
	r.gateways[0].Stop()
	waitUntil(t, func() bool { return len(ledger.GetStatus(t.Context())) == 2 })
	require.Same(t, r.gateways[1], r.findServingNode(ledger))
}

func TestHeavyClientLeavesTheGatewaysDespiteTheAdvice(t *testing.T) {
	t.Parallel()
	r := startGatewayRegion(t, 2, &pb.ResultBatch{StreamCount: fleetStreamCount})
	r.leader.Advice.Store(&pb.ResultBatch{PrefersGateways: true})
	ledger := r.openClient(client.Options{})
	r.waitForGatewayPair(ledger)
	waitUntil(t, func() bool {
		results, _ := submitAndWait(t.Context(), ledger, newDeposits(6000), client.SubmitOptions{})
		return results[0].GetWrite().GetId() == r.leader.Name
	})
}

func TestClientLeavesAGatewayThatIsLostOrDraining(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(gateway *clienttest.Node){
		"lost":     (*clienttest.Node).Stop,
		"draining": func(gateway *clienttest.Node) { gateway.Advice.Store(&pb.ResultBatch{NotServing: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startGatewayRegion(t, 3, &pb.ResultBatch{StreamCount: fleetStreamCount})
			ledger := r.openClient(client.Options{})
			primary := r.waitForGatewayPair(ledger)
			disturb(primary)
			waitUntil(t, func() bool { next := r.findServingNode(ledger); return next != primary && next.IsGateway })
		})
	}
}

func TestClientFollowsItsRoutesWhileTheirGatewaysWork(t *testing.T) {
	t.Parallel()
	const shardCount = 3
	r := startGatewayRegion(t, 6, &pb.ResultBatch{StreamCount: fleetStreamCount})
	var accountIDs [shardCount]string
	for number := range 100 {
		accountIDs[ids.GetShard(fmt.Sprint("us.", number), shardCount)] = fmt.Sprint("us.", number)
	}
	ledger := r.openClient(client.Options{})
	listServingNodes := func() (names []string) {
		for _, accountID := range accountIDs {
			response, err := ledger.Deposit(t.Context(), accountID, 1)
			require.NoError(t, err)
			names = append(names, response.GetId())
		}
		return names
	}
	for _, names := range [][]string{{"us-2", "us-3", "us-4"}, {"us-5", "us-6", "us-5"}} {
		r.routes.Store(&pb.GatewayRoutes{Gateways: names})
		waitUntil(t, func() bool {
			hasOtherStream := slices.ContainsFunc(r.gateways, func(node *clienttest.Node) bool {
				return node.GetStreamCount() > 0 && !slices.Contains(names, node.Name)
			})
			return slices.Equal(listServingNodes(), names) && !hasOtherStream
		})
	}

	r.gateways[4].Stop()
	waitUntil(t, func() bool { return slices.Equal(listServingNodes(), []string{"us-5", "us-5", "us-5"}) })
	r.routes.Store(&pb.GatewayRoutes{Gateways: []string{"us-7", "us-unknown", "us-1"}})
	waitUntil(t, func() bool { return slices.Equal(listServingNodes(), []string{"us-7", "us-7", "us-7"}) })
}

func TestClientUsesTheLeaderWithoutAnyGateway(t *testing.T) {
	t.Parallel()
	r := startGatewayRegion(t, 2, &pb.ResultBatch{StreamCount: fleetStreamCount})
	ledger := r.openClient(client.Options{})
	r.waitForGatewayPair(ledger)
	for _, gateway := range r.gateways {
		gateway.Stop()
	}
	require.Same(t, r.leader, r.findServingNode(ledger))
}

func TestWriteIsRepeatedEarlyOnlyIfItsGatewayIsStalled(t *testing.T) {
	t.Parallel()
	r := startGatewayRegion(t, 2, &pb.ResultBatch{StreamCount: fleetStreamCount})
	// Neither timeout can cause the repetition.
	ledger := r.openClient(client.Options{SilenceTimeout: time.Hour, AttemptTimeout: time.Hour})
	r.waitForGatewayPair(ledger)
	countProbes := func() int64 { return r.gateways[0].GetProbeCount() + r.gateways[1].GetProbeCount() }
	probeCount := countProbes()
	// A late answer to an earlier probe ends the silence after a write, so one write need not cause a probe.
	waitUntil(t, func() bool {
		go func() { _, _ = ledger.Deposit(t.Context(), "us.slow", 1) }()
		return countProbes() > probeCount
	})

	primary := r.findServingNode(ledger)
	defer primary.Pause()()
	require.Same(t, r.findStandby(primary), r.findServingNode(ledger))
}

func (r *gatewayRegion) findStandby(primary *clienttest.Node) *clienttest.Node {
	return r.gateways[1-slices.Index(r.gateways, primary)]
}
