package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/servertiming"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// nodeAvoidanceTime is how long a node gets no requests from a client after a write to it had an unknown outcome. A node
// that refuses connections would otherwise always have the fewest requests in flight.
const nodeAvoidanceTime = time.Second

// unaryClient sends each operation as its own request. That goes to the gateway of its route or, failing that, to the node of its subset
// that has the fewest of its requests in flight.
type unaryClient struct {
	clock clock
	nodes []*unaryNode
	// follower has no gateways unless followsRoutes, or in a region that has none.
	follower routeFollower
	// warmPoolSize is the number of concurrent probes per node.
	warmPoolSize int
}

type unaryNode struct {
	connection    unaryConnection
	inFlightCount atomic.Int64
	// avoidUntil is a time.Duration on the run's clock.
	avoidUntil atomic.Int64
	// isUnhealthy returns the result of the node's health check. It is nil with IgnoreHealth.
	isUnhealthy func() bool
	// pool is nil unless connection has a boundedPool.
	pool *boundedPool
}

// unaryConnection calls one node through one Interface.
type unaryConnection interface {
	// startOperation does not block. It calls done once, on another goroutine, within attemptTimeout plus responseGrace.
	startOperation(operation *pb.Operation, consistencyToken string, done func(*pb.Result))
	// fetchRoutes blocks for at most as long.
	fetchRoutes(clientID uint64) (*pb.GatewayRoutes, error)
	closeConnection()
}

// listEntryNodes returns the gateways of region or, if it has none, all its nodes.
func listEntryNodes(region client.RegionEndpoints) []client.NodeEndpoint {
	gateways := slices.DeleteFunc(slices.Clone(region.Nodes), func(node client.NodeEndpoint) bool { return !node.Gateway })
	if len(gateways) == 0 {
		return region.Nodes
	}
	return gateways
}

// selectSubset returns the indexes of the nodes of the client clientIndex. Over the clients from 0 to any index, the
// nodes' client counts differ by at most 1. Each nodeCount clients use another permutation, so that the clients of a
// slow node move to many others.
func selectSubset(clientIndex, nodeCount, subsetSize int) []int {
	permutation := rand.New(rand.NewPCG(uint64(clientIndex/nodeCount), 0)).Perm(nodeCount)
	subsetSize = min(subsetSize, nodeCount)
	return slices.Concat(permutation, permutation)[clientIndex*subsetSize%nodeCount:][:subsetSize]
}

// followsRoutes is false for unbounded HTTP/1.1 pools, in which a change of a route makes each request wait for a handshake.
func (r *run) followsRoutes() bool {
	return !r.IgnoreRoutes && (r.Interface != InterfaceJSON || r.HTTPVersion == HTTP2 || r.PoolSize > 0)
}

func (r *run) newUnaryClient(region string, clientIndex int) (*unaryClient, error) {
	tlsConfig, err := r.Endpoints.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	dial := dialGRPC
	if r.Interface == InterfaceJSON {
		dial = r.dialJSON
	}
	nodes := listEntryNodes(r.Endpoints.Regions[region])
	subset := selectSubset(clientIndex, len(nodes), cmp.Or(r.NodesPerClient, DefaultNodesPerClient))
	created := &unaryClient{clock: r.clock, warmPoolSize: r.computeWarmPoolSize(len(subset))}
	created.follower.clientID, created.follower.gateways = rand.Uint64(), map[string]*unaryNode{}
	for index := range nodes {
		isInSubset, isRouted := slices.Contains(subset, index), nodes[index].Gateway && r.followsRoutes()
		if !isInSubset && !isRouted {
			continue
		}
		connection, err := dial(nodes[index], r.Endpoints.Token, tlsConfig.Clone())
		if err != nil {
			created.closeConnections()
			return nil, fmt.Errorf("node %s: %w", nodes[index].Name, err)
		}
		node := &unaryNode{connection: connection}
		if pooled, isHTTP1 := connection.(*jsonConnection); isHTTP1 {
			node.pool, _ = pooled.client.(*boundedPool)
		}
		if isRouted {
			created.follower.gateways[nodes[index].Name] = node
		}
		switch {
		case !isInSubset:
			continue
		case r.IgnoreHealth:
		case r.Interface == InterfaceJSON:
			node.isUnhealthy = r.getReadinessPoller(nodes[index], tlsConfig.Clone()).hasFailed.Load
		default:
			watching := connection.(*http2Connection)
			watching.watchesHealth, node.isUnhealthy = true, watching.isUnhealthy
		}
		created.nodes = append(created.nodes, node)
	}
	if len(created.follower.gateways) > 0 {
		ctx, cancel := context.WithCancel(context.Background())
		created.follower.stopFollowing = cancel
		go created.follower.followRoutes(ctx, created.nodes, rand.N(time.Second))
	}
	return created, nil
}

func (c *unaryClient) openConnections(probe *pb.Operation) (err error) {
	// A request waits only briefly for a connection, and the nodes admit a fleet's first handshakes more slowly.
	c.fillPools(c.nodes)
	results := make(chan *pb.Result, len(c.nodes)*c.warmPoolSize)
	for _, node := range slices.Repeat(c.nodes, c.warmPoolSize) {
		node.connection.startOperation(probe, "", func(result *pb.Result) { results <- result })
	}
	for index := range len(c.nodes) * c.warmPoolSize {
		if probeErr := getProbeError(<-results); index == 0 || probeErr == nil {
			err = probeErr
		}
	}
	if len(c.follower.gateways) > 0 {
		c.follower.refreshRoutes(c.chooseNode())
	}
	c.fillPools(c.follower.getRoutes())
	return err
}

func (c *unaryClient) fillPools(nodes []*unaryNode) {
	for _, node := range nodes {
		if node != nil && node.pool != nil {
			node.pool.fillPool(c.warmPoolSize)
		}
	}
}

func (c *unaryClient) closeConnections() {
	if c.follower.stopFollowing != nil {
		c.follower.stopFollowing()
	}
	for _, node := range c.nodes {
		node.connection.closeConnection()
	}
	for _, gateway := range c.follower.gateways {
		if !slices.Contains(c.nodes, gateway) {
			gateway.connection.closeConnection()
		}
	}
}

// chooseNode breaks ties at random, and chooses an unhealthy or avoided node only if it has no other. An unhealthy one may still answer, so it
// precedes an avoided one.
func (c *unaryClient) chooseNode() (chosen *unaryNode) {
	first, now, lowestCost := rand.IntN(len(c.nodes)), int64(c.clock.Now()), int64(math.MaxInt64)
	for offset := range c.nodes {
		node := c.nodes[(first+offset)%len(c.nodes)]
		cost := node.inFlightCount.Load()
		if node.avoidUntil.Load() > now {
			cost = math.MaxInt32
		} else if node.isUnhealthy != nil && node.isUnhealthy() {
			cost += math.MaxInt32 / 2
		}
		if cost < lowestCost {
			chosen, lowestCost = node, cost
		}
	}
	return chosen
}

func (c *unaryClient) sendOperations(operations []*pb.Operation, consistencyToken string, done func(int, *pb.Result)) {
	for index, operation := range operations {
		node := c.follower.findGateway(operation)
		if node == nil || node.avoidUntil.Load() > int64(c.clock.Now()) {
			node = c.chooseNode()
		}
		node.inFlightCount.Add(1)
		node.connection.startOperation(operation, cmp.Or(consistencyToken, operation.GetConsistencyToken()), func(result *pb.Result) {
			if operation.GetGetAccount() == nil && checker.ParseResult(result) == checker.Unknown {
				node.avoidUntil.Store(int64(c.clock.Now() + nodeAvoidanceTime))
			}
			node.inFlightCount.Add(-1)
			done(index, result)
		})
	}
}

// addTiming sets the timing of result from the Server-Timing header, if there is one. sendDelay is the request's time in the client.
func addTiming(result *pb.Result, header string, sendDelay time.Duration) *pb.Result {
	if result.Timing = servertiming.Parse(header); result.Timing != nil {
		result.Timing.ClientUs = convertToMicroseconds(sendDelay)
	}
	return result
}

type responseMessage interface {
	proto.Message
	UnmarshalVT(content []byte) error
}

// newEmptyResult returns the result of a read or a write, and the message in it.
func newEmptyResult(isRead bool) (*pb.Result, responseMessage) {
	if isRead {
		account := &pb.Account{}
		return &pb.Result{Response: &pb.Result_Account{Account: account}}, account
	}
	write := &pb.WriteResponse{}
	return &pb.Result{Response: &pb.Result_Write{Write: write}}, write
}
