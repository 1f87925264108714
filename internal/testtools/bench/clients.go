package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/progress"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const (
	maxClientCount = 10_000
	// DefaultNodesPerClient is the default of ClientOptions.NodesPerClient.
	DefaultNodesPerClient = 3
	// connectConcurrency is the number of clients that connect at once before the load.
	connectConcurrency = 32
	// An HTTP/1.1 pool starts with a connection for each payment that it expects in warmPoolTime, and with at most maxWarmPoolSize.
	warmPoolTime    = 200 * time.Millisecond
	maxWarmPoolSize = 64
)

// The values of ClientOptions.HTTPVersion.
const (
	HTTP1 = "1.1"
	HTTP2 = "2"
)

// ClientOptions describes the application instances that send the load.
type ClientOptions struct {
	// ClientCount is the number of clients per region, over all parts. 0 selects 1.
	ClientCount int
	// NodesPerClient is the number of nodes to which a gRPC or JSON client connects. 0 selects DefaultNodesPerClient.
	NodesPerClient int
	// HTTPVersion applies to InterfaceJSON. Empty selects HTTP1.
	HTTPVersion string
	// PoolSize, unless it is 0, limits a client's HTTP/1.1 connections to one node. Further requests wait for a connection.
	PoolSize int
	// ColdStart makes each client connect at its first request, instead of before the load.
	ColdStart bool
	// IgnoreHealth makes gRPC and JSON clients also use the nodes that fail their health checks.
	IgnoreHealth bool
	// IgnoreRoutes makes gRPC and JSON clients use only their NodesPerClient nodes, as behind a load balancer.
	IgnoreRoutes bool
}

func (o *ClientOptions) validate(api Interface) error {
	switch {
	case o.ClientCount < 0 || o.ClientCount > maxClientCount:
		return fmt.Errorf("clients is %d, expected 1 to %d", o.ClientCount, maxClientCount)
	case o.NodesPerClient < 0:
		return fmt.Errorf("nodes-per-client is %d, expected at least 1", o.NodesPerClient)
	case o.NodesPerClient > 0 && api == InterfaceSDK:
		return errors.New("nodes-per-client is set with interface sdk, but applies only to grpc and json")
	case o.IgnoreHealth && api == InterfaceSDK:
		return errors.New("ignore-health is set with interface sdk, but applies only to grpc and json")
	case o.IgnoreRoutes && api == InterfaceSDK:
		return errors.New("ignore-routes is set with interface sdk, but applies only to grpc and json")
	case !slices.Contains([]string{"", HTTP1, HTTP2}, o.HTTPVersion):
		return fmt.Errorf("http is %q, expected %s or %s", o.HTTPVersion, HTTP1, HTTP2)
	case o.HTTPVersion != "" && api != InterfaceJSON:
		return fmt.Errorf("http is set with interface %s, but applies only to json", api)
	case o.PoolSize < 0 || o.PoolSize > maxConnectionsPerNode:
		return fmt.Errorf("pool-size is %d, expected 0 to %d", o.PoolSize, maxConnectionsPerNode)
	case o.PoolSize > 0 && (api != InterfaceJSON || o.HTTPVersion == HTTP2):
		return fmt.Errorf("pool-size is %d, but applies only to interface json with HTTP %s", o.PoolSize, HTTP1)
	}
	return nil
}

// loadClient is one application instance. It shares no connection and no state with another.
type loadClient interface {
	// sendOperations is that of sender, in the client's region.
	sendOperations(operations []*pb.Operation, consistencyToken string, done func(index int, result *pb.Result))
	// openConnections sends probe over each connection, and returns an error if no node has answered it.
	openConnections(probe *pb.Operation) error
	closeConnections()
}

// fleet holds this process's clients by region. It sends each operation through a random one, as a load balancer in
// front of application servers does.
type fleet [][]loadClient

func (f fleet) sendOperations(region int, operations []*pb.Operation, consistencyToken string, done func(int, *pb.Result)) {
	clients := f[region]
	chunkSize := max(len(operations)/len(clients), 1)
	for first := 0; first < len(operations); first += chunkSize {
		chunk := operations[first:min(first+chunkSize, len(operations))]
		clients[rand.IntN(len(clients))].sendOperations(chunk, consistencyToken, func(index int, result *pb.Result) { done(first+index, result) })
	}
}

func (f fleet) closeConnections() {
	for _, member := range slices.Concat(f...) {
		member.closeConnections()
	}
}

// getClientRange returns the indexes, from first and below end, of the clients of region that part runs. A part has at
// least one client in every region, since some of its reads and retries go to the others.
func getClientRange(part workload.Part, region string, clientCount int) (first, end int) {
	partCount := max(part.Count, 1)
	if clientCount < partCount || part.Region != "" && part.Region != region {
		return part.Index, part.Index + 1
	}
	return clientCount * part.Index / partCount, clientCount * (part.Index + 1) / partCount
}

// startFleet sets r.fleet, and connects its clients unless ColdStart is set.
func (r *run) startFleet(ctx context.Context) error {
	if r.Part.CollectOnly {
		return nil
	}
	r.progress.StartPhase("connecting the clients", progress.UnknownTotal)
	r.fleet, r.readinessPollers = make(fleet, len(r.regions)), map[string]*readinessPoller{}
	for region, name := range r.regions {
		first, end := getClientRange(r.part, name, max(r.ClientCount, 1))
		for index := first; index < end; index++ {
			member, err := r.newLoadClient(ctx, region, index, end-first == 1)
			if err != nil {
				return fmt.Errorf("region %s: %w", name, err)
			}
			r.fleet[region] = append(r.fleet[region], member)
		}
	}
	if r.ColdStart {
		return nil
	}
	// The single clients in other regions go first, since the handshakes of those regions' own generators would make them time out.
	for _, isSingle := range []bool{true, false} {
		for region, name := range r.regions {
			if (len(r.fleet[region]) == 1) != isSingle {
				continue
			}
			if err := r.connectClients(r.fleet[region]); err != nil {
				return fmt.Errorf("no client has connected to region %s: %w", name, cmp.Or(ctx.Err(), err))
			}
		}
	}
	return nil
}

func (r *run) newLoadClient(ctx context.Context, region, index int, isOnlyClient bool) (loadClient, error) {
	switch {
	case r.Interface != InterfaceSDK:
		return r.newUnaryClient(r.regions[region], index)
	case isOnlyClient && !r.ColdStart: // A second client would count toward the nodes' pace.
		return newSharedSDKClient(ctx, r.cluster.clients[region]), nil
	default:
		return newSDKClient(ctx, &r.Options, r.regions[region]), nil
	}
}

// connectClients fails only if every client does, since a run may start while some nodes are down.
func (r *run) connectClients(clients []loadClient) error {
	probe := &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: r.workload.GetAccountID(0)}}}
	var group errgroup.Group
	var connectedCount atomic.Int64
	group.SetLimit(connectConcurrency)
	for _, member := range clients {
		group.Go(func() error {
			err := member.openConnections(probe)
			if err == nil {
				connectedCount.Add(1)
			}
			return err
		})
	}
	if err := group.Wait(); connectedCount.Load() == 0 {
		return err
	}
	return nil
}

// computeWarmPoolSize returns the number of connections that a client with nodeCount nodes opens to each before the load.
func (r *run) computeWarmPoolSize(nodeCount int) int {
	if r.Interface != InterfaceJSON || r.HTTPVersion == HTTP2 {
		return 1
	}
	poolRate := r.workload.GetOptions().Rate / float64(len(r.regions)*max(r.ClientCount, 1)*nodeCount)
	return min(max(int(math.Ceil(poolRate*warmPoolTime.Seconds())), 1), cmp.Or(r.PoolSize, maxWarmPoolSize))
}

// getProbeError returns the error in the result of a read, or nil.
func getProbeError(result *pb.Result) error {
	if result.GetAccount() == nil {
		return errors.New(result.GetError().GetMessage())
	}
	return nil
}
