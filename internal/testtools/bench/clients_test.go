package bench

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// connectionObserver records the number of connections at the start of the load.
type connectionObserver struct {
	ledger          *fakeLedger
	connectionCount int
}

func (o *connectionObserver) ObserveLoadStart() {
	o.connectionCount = int(o.ledger.connectionCount.Load())
}
func (o *connectionObserver) ObserveConfirmation(Confirmation) {}
func (o *connectionObserver) ObserveStall(string)              {}

func TestEveryClientHasItsOwnConnection(t *testing.T) {
	const clientCount = 4
	for name, test := range map[string]struct {
		api     Interface
		clients ClientOptions
	}{
		"sdk": {api: InterfaceSDK}, "cold sdk": {InterfaceSDK, ClientOptions{ColdStart: true}},
		"grpc": {api: InterfaceGRPC}, "cold grpc": {InterfaceGRPC, ClientOptions{ColdStart: true}},
		"http2":        {InterfaceJSON, ClientOptions{HTTPVersion: HTTP2}},
		"cold http2":   {InterfaceJSON, ClientOptions{HTTPVersion: HTTP2, ColdStart: true}},
		"bounded pool": {InterfaceJSON, ClientOptions{PoolSize: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			observer := &connectionObserver{ledger: &fakeLedger{lostAnswerInterval: 13}}
			if test.clients.PoolSize > 0 {
				observer.ledger.lostAnswerInterval = 0 // Only a timeout then leaves an attempt without an outcome.
			}
			options := newTestOptions(t, observer.ledger, "peak")
			options.Interface, options.ClientOptions, options.Observer = test.api, test.clients, observer
			options.ClientCount, options.Exclusive = clientCount, true
			options.IgnoreHealth = test.api == InterfaceJSON // A readinessPoller has a connection too.
			// At this timeout the SDK opens a second connection, since a fakeNode lists no address, like a node behind a load balancer.
			options.SilenceTimeout = time.Minute
			report, err := Run(t.Context(), options)
			require.NoError(t, err)
			require.Empty(t, report.Violations)
			require.Equal(t, report.PaymentCount, report.ConfirmedCount+report.JustifiedRefusalCount)
			expectedCount := len(fakeRegions) * (clientCount + 1) // One more client opens and verifies the accounts.
			maxCount := expectedCount
			if options.PoolSize > 0 { // A request can time out behind the others, and HTTP/1.1 then replaces its connection.
				maxCount += report.UnknownAttemptCount
			}
			require.GreaterOrEqual(t, int(observer.ledger.connectionCount.Load()), expectedCount)
			require.LessOrEqual(t, int(observer.ledger.connectionCount.Load()), maxCount)
			if options.ColdStart {
				expectedCount = len(fakeRegions)
			}
			require.Equal(t, expectedCount, observer.connectionCount)
		})
	}
}

func TestSubsetsOfAllPartsCoverTheNodesEvenly(t *testing.T) {
	for _, test := range []struct{ clientCount, nodeCount, partCount int }{{200, 12, 3}, {4, 12, 2}, {2000, 7, 6}, {5, 2, 1}, {31, 4, 5}} {
		clientCounts, subsetSize := make([]int, test.nodeCount), min(test.nodeCount, 3)
		nextClient := 0
		for index := range test.partCount {
			first, end := getClientRange(workload.Part{Index: index, Count: test.partCount, Region: "us"}, "us", test.clientCount)
			require.Equal(t, nextClient, first)
			for ; nextClient < end; nextClient++ {
				subset := selectSubset(nextClient, test.nodeCount, 3)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(subset))), subsetSize)
				for _, node := range subset {
					clientCounts[node]++
				}
			}
		}
		require.Equal(t, test.clientCount, nextClient)
		require.LessOrEqual(t, slices.Max(clientCounts)-slices.Min(clientCounts), 1, "%+v", test)
	}
	first, end := getClientRange(workload.Part{Count: 1, Region: "us"}, "eu", 200)
	require.Equal(t, 1, end-first)
}

func TestPlainClientsUseOnlyTheGateways(t *testing.T) {
	nodes := []client.NodeEndpoint{{Name: "us-1"}, {Name: "us-2", Gateway: true}, {Name: "us-3"}}
	require.Equal(t, nodes[1:2], listEntryNodes(client.RegionEndpoints{Nodes: nodes}))
	require.Equal(t, nodes[:1], listEntryNodes(client.RegionEndpoints{Nodes: nodes[:1]}))
}

// channelConnection answers each request with the next result of its channel.
type channelConnection chan *pb.Result

func (c channelConnection) startOperation(_ *pb.Operation, _ string, done func(*pb.Result)) {
	go func() { done(<-c) }()
}
func (c channelConnection) fetchRoutes(uint64) (*pb.GatewayRoutes, error) {
	return nil, errors.ErrUnsupported
}
func (c channelConnection) closeConnection() { close(c) }

func TestClientChoosesTheFewestRequestsInFlightAndAvoidsAFailedNode(t *testing.T) {
	first, second := make(channelConnection), make(channelConnection)
	member := &unaryClient{clock: clock{time.Now()}, nodes: []*unaryNode{{connection: first}, {connection: second}}}
	defer member.closeConnections()
	answered := make(chan struct{}, 6)
	deposit := &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{}}}
	member.sendOperations(slices.Repeat([]*pb.Operation{deposit}, 6), "", func(int, *pb.Result) { answered <- struct{}{} })
	require.EqualValues(t, 3, member.nodes[0].inFlightCount.Load())
	second <- &pb.Result{Response: &pb.Result_Write{Write: &pb.WriteResponse{Status: pb.Status_confirmed}}}
	<-answered
	require.Same(t, member.nodes[1], member.chooseNode())
	second <- newErrorResult(codes.Unavailable, context.Canceled)
	<-answered
	member.clock = clock{time.Now()} // The avoidance cannot have ended.
	require.Same(t, member.nodes[0], member.chooseNode())
}

type countingClient struct {
	loadClient
	operationCount int
}

func (c *countingClient) sendOperations(operations []*pb.Operation, _ string, done func(int, *pb.Result)) {
	for index, operation := range operations {
		c.operationCount++
		done(index, &pb.Result{Tag: operation.GetTag()})
	}
}

func TestFleetUsesEveryClientAndKeepsIndexes(t *testing.T) {
	first, second, operations := &countingClient{}, &countingClient{}, []*pb.Operation{{Tag: 0}, {Tag: 1}, {Tag: 2}, {Tag: 3}, {Tag: 4}}
	for range 20 {
		fleet{{first, second}}.sendOperations(0, operations, "", func(index int, result *pb.Result) {
			require.EqualValues(t, index, result.GetTag())
		})
	}
	require.Positive(t, min(first.operationCount, second.operationCount))
	require.Equal(t, 20*len(operations), first.operationCount+second.operationCount)
}
