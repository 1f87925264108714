package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// nodeAvoidanceTime is how long a node gets no requests from a client after a write to it had an unknown outcome. A node
// that refuses connections would otherwise always have the fewest requests in flight.
const nodeAvoidanceTime = time.Second

// unaryClient sends each operation as its own request, to the node of its subset that has the fewest of its requests in flight.
type unaryClient struct {
	ctx   context.Context
	clock clock
	nodes []*unaryNode
	// warmPoolSize is the number of concurrent probes per node.
	warmPoolSize int
}

type unaryNode struct {
	connection    unaryConnection
	inFlightCount atomic.Int64
	// avoidUntil is a time.Duration on the run's clock.
	avoidUntil atomic.Int64
}

// unaryConnection calls one node through one Interface.
type unaryConnection interface {
	executeOperation(ctx context.Context, operation *pb.Operation, consistencyToken string) *pb.Result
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

func (r *run) newUnaryClient(ctx context.Context, region string, clientIndex int) (*unaryClient, error) {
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
	created := &unaryClient{ctx: ctx, clock: r.clock, warmPoolSize: r.computeWarmPoolSize(len(subset))}
	for _, index := range subset {
		connection, err := dial(nodes[index], r.Endpoints.Token, tlsConfig.Clone())
		if err != nil {
			created.closeConnections()
			return nil, fmt.Errorf("node %s: %w", nodes[index].Name, err)
		}
		created.nodes = append(created.nodes, &unaryNode{connection: connection})
	}
	return created, nil
}

func (c *unaryClient) openConnections(probe *pb.Operation) (err error) {
	results := make(chan *pb.Result)
	for _, node := range slices.Repeat(c.nodes, c.warmPoolSize) {
		go func() { results <- c.executeOperation(node, probe, "") }()
	}
	for index := range len(c.nodes) * c.warmPoolSize {
		if probeErr := getProbeError(<-results); index == 0 || probeErr == nil {
			err = probeErr
		}
	}
	return err
}

func (c *unaryClient) closeConnections() {
	for _, node := range c.nodes {
		node.connection.closeConnection()
	}
}

// chooseNode breaks ties at random, and chooses an avoided node only if all are avoided.
func (c *unaryClient) chooseNode() (chosen *unaryNode) {
	first, now, lowestCost := rand.IntN(len(c.nodes)), int64(c.clock.Now()), int64(math.MaxInt64)
	for offset := range c.nodes {
		node := c.nodes[(first+offset)%len(c.nodes)]
		cost := node.inFlightCount.Load()
		if node.avoidUntil.Load() > now {
			cost = math.MaxInt32
		}
		if cost < lowestCost {
			chosen, lowestCost = node, cost
		}
	}
	return chosen
}

func (c *unaryClient) sendOperations(operations []*pb.Operation, consistencyToken string, done func(int, *pb.Result)) {
	for index, operation := range operations {
		node := c.chooseNode()
		node.inFlightCount.Add(1)
		go func() {
			result := c.executeOperation(node, operation, consistencyToken)
			if operation.GetGetAccount() == nil && checker.ParseResult(result) == checker.Unknown {
				node.avoidUntil.Store(int64(c.clock.Now() + nodeAvoidanceTime))
			}
			node.inFlightCount.Add(-1)
			done(index, result)
		}()
	}
}

func (c *unaryClient) executeOperation(node *unaryNode, operation *pb.Operation, consistencyToken string) *pb.Result {
	ctx, cancel := context.WithTimeout(c.ctx, attemptTimeout+responseGrace)
	defer cancel()
	return node.connection.executeOperation(ctx, operation, consistencyToken)
}

type grpcConnection struct {
	channel     *grpc.ClientConn
	api         pb.LedgerClient
	bearerToken string
}

// dialGRPC follows the SDK's rule: TLS for every address but a loopback address of a node without https.
func dialGRPC(node client.NodeEndpoint, bearerToken string, tlsConfig *tls.Config) (unaryConnection, error) {
	transport := credentials.NewTLS(tlsConfig)
	if host, _, _ := net.SplitHostPort(node.GRPC); (host == "localhost" || net.ParseIP(host).IsLoopback()) && !strings.HasPrefix(node.HTTP, "https:") {
		transport = insecure.NewCredentials()
	}
	reconnect := backoff.Config{BaseDelay: nodeAvoidanceTime / 10, Multiplier: 2, MaxDelay: nodeAvoidanceTime}
	channel, err := grpc.NewClient("passthrough:///"+node.GRPC, grpc.WithTransportCredentials(transport),
		// As in the SDK, static windows disable bandwidth estimation, whose ping follows every lone call.
		grpc.WithStaticStreamWindowSize(maxResponseSize), grpc.WithStaticConnWindowSize(maxResponseSize),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: attemptTimeout}))
	if err != nil {
		return nil, err
	}
	return &grpcConnection{channel: channel, api: pb.NewLedgerClient(channel), bearerToken: bearerToken}, nil
}

func (c *grpcConnection) closeConnection() { _ = c.channel.Close() }

func (c *grpcConnection) executeOperation(ctx context.Context, operation *pb.Operation, consistencyToken string) *pb.Result {
	// Without Request-Timeout, the node would take the deadline of ctx, which includes responseGrace.
	ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.bearerToken, "request-timeout", attemptTimeout.String())
	if consistencyToken != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "consistency-token", consistencyToken)
	}
	var write *pb.WriteResponse
	var account *pb.Account
	var err error
	switch request := operation.GetRequest().(type) {
	case *pb.Operation_Transfer:
		write, err = c.api.Transfer(ctx, request.Transfer)
	case *pb.Operation_Deposit:
		write, err = c.api.Deposit(ctx, request.Deposit)
	case *pb.Operation_Withdraw:
		write, err = c.api.Withdraw(ctx, request.Withdraw)
	case *pb.Operation_CreateHold:
		write, err = c.api.CreateHold(ctx, request.CreateHold)
	case *pb.Operation_CaptureHold:
		write, err = c.api.CaptureHold(ctx, request.CaptureHold)
	case *pb.Operation_VoidHold:
		write, err = c.api.VoidHold(ctx, request.VoidHold)
	case *pb.Operation_Refund:
		write, err = c.api.Refund(ctx, request.Refund)
	default:
		account, err = c.api.GetAccount(ctx, operation.GetGetAccount())
	}
	switch code := status.Code(err); {
	case code == codes.Internal || code == codes.Unknown: // gRPC also uses these for a stream that broke.
		return newErrorResult(codes.Unavailable, err)
	case err != nil:
		return newErrorResult(code, err)
	case account != nil:
		return &pb.Result{Response: &pb.Result_Account{Account: account}}
	default:
		return &pb.Result{Response: &pb.Result_Write{Write: write}}
	}
}
