// Package clienttest runs scripted gRPC nodes on loopback, for testing the SDK and code that uses it.
package clienttest

import (
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/version"
)

// Token is the bearer token that every [Node] expects.
const Token = "test-token"

// Node is a scripted server. Set its exported fields before [StartNodes].
type Node struct {
	// Name is "<region>-<number>".
	Name string
	// HandleOperation returns the result of an operation, without a tag, or nil to leave it unanswered.
	HandleOperation func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result
	// HandleUnary returns the response to a unary request. If it is nil, unary calls fail.
	HandleUnary func(ctx context.Context, request any) (any, error)
	// Regions are the cluster's regions in the answer to the SDK's version check.
	Regions []string
	// IsGateway marks the node in the endpoints.
	IsGateway bool
	// Advice, if set, has the other fields of each message of results. Its StreamCount is added to the node's open streams.
	Advice atomic.Pointer[pb.ResultBatch]
	// LeaderVersion is sent with all results.
	LeaderVersion atomic.Uint32
	// ClusterVersion answers the SDK's version check. 0 means the latest.
	ClusterVersion atomic.Uint32

	address     string
	server      *grpc.Server
	resumed     atomic.Pointer[chan struct{}]
	probeCount  atomic.Int64
	streamCount atomic.Int32
	goroutines  sync.WaitGroup

	mutex              sync.Mutex
	maxUnansweredCount int
}

// StartNodes serves nodes as the given region until the test ends, and returns their endpoints.
func StartNodes(t testing.TB, region string, nodes ...*Node) *client.Endpoints {
	t.Helper()
	var endpoints client.RegionEndpoints
	for _, node := range nodes {
		node.address = "127.0.0.1:0"
		node.Start(t)
		endpoints.Nodes = append(endpoints.Nodes, client.NodeEndpoint{Name: node.Name, GRPC: node.address, Gateway: node.IsGateway})
	}
	return &client.Endpoints{Token: Token, Regions: map[string]client.RegionEndpoints{region: endpoints}}
}

// Start serves a stopped node again, on its previous address.
func (n *Node) Start(t testing.TB) {
	t.Helper()
	listener, err := net.Listen("tcp", n.address)
	if err != nil {
		t.Fatalf("listen on %s: %v", n.address, err)
	}
	server := grpc.NewServer(grpc.UnaryInterceptor(n.serveUnary))
	pb.RegisterLedgerServer(server, &service{node: n})
	n.address, n.server = listener.Addr().String(), server
	n.goroutines.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(n.Stop)
}

// Stop closes the node's listener and connections, as a crash would.
func (n *Node) Stop() {
	n.server.Stop()
	n.goroutines.Wait()
}

// Pause withholds all answers, probes included, until resume is called. The connections stay open.
func (n *Node) Pause() (resume func()) {
	resumed := make(chan struct{})
	n.resumed.Store(&resumed)
	return func() { close(resumed) }
}

// GetProbeCount returns how many empty batches the node has answered.
func (n *Node) GetProbeCount() int64 { return n.probeCount.Load() }

// GetStreamCount returns the number of open Execute streams.
func (n *Node) GetStreamCount() int { return int(n.streamCount.Load()) }

// GetMaxUnansweredCount returns the largest number of operations that the node has left unanswered on one stream.
func (n *Node) GetMaxUnansweredCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.maxUnansweredCount
}

func (n *Node) recordUnansweredCount(count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.maxUnansweredCount = max(n.maxUnansweredCount, count)
}

func (n *Node) waitUntilResumed(ctx context.Context) {
	if resumed := n.resumed.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-ctx.Done():
		}
	}
}

func checkAuthorization(ctx context.Context) error {
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) != 1 || values[0] != "Bearer "+Token {
		return status.Error(codes.Unauthenticated, "wrong bearer token")
	}
	return nil
}

func (n *Node) serveUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, fallback grpc.UnaryHandler) (any, error) {
	if err := checkAuthorization(ctx); err != nil {
		return nil, err
	}
	if len(metadata.ValueFromIncomingContext(ctx, version.CheckHeader)) > 0 {
		return &pb.NodeStatus{Name: n.Name, Regions: n.Regions, Version: &pb.NodeVersion{ClusterVersion: cmp.Or(n.ClusterVersion.Load(), version.Latest)}}, nil
	}
	if n.HandleUnary == nil {
		return fallback(ctx, request)
	}
	response, err := n.HandleUnary(ctx, request)
	n.waitUntilResumed(ctx)
	return response, err
}

type service struct {
	pb.UnimplementedLedgerServer
	node *Node
}

func (s *service) Execute(stream pb.Ledger_ExecuteServer) error {
	if err := checkAuthorization(stream.Context()); err != nil {
		return err
	}
	s.node.streamCount.Add(1)
	defer s.node.streamCount.Add(-1)
	for unansweredCount := 0; ; {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		results := pb.ResultBatch{LeaderVersion: s.node.LeaderVersion.Load()}
		if advice := s.node.Advice.Load(); advice != nil {
			proto.Merge(&results, advice)
		}
		results.StreamCount += uint32(s.node.GetStreamCount())
		for _, operation := range batch.GetOperations() {
			if result := s.node.HandleOperation(batch, operation); result != nil {
				result.Tag = operation.GetTag()
				results.Results = append(results.Results, result)
			}
		}
		unansweredCount += len(batch.GetOperations()) - len(results.Results)
		s.node.recordUnansweredCount(unansweredCount)
		isProbe := len(batch.GetOperations()) == 0
		if !isProbe && len(results.Results) == 0 {
			continue
		}
		s.node.waitUntilResumed(stream.Context())
		if err := stream.Send(&results); err != nil {
			return err
		}
		if isProbe {
			s.node.probeCount.Add(1)
		}
	}
}

// GetWriteID returns the ID of a write, or "" for a read.
func GetWriteID(operation *pb.Operation) string {
	return operation.GetCreateAccount().GetId() + operation.GetDeposit().GetId() + operation.GetWithdraw().GetId() +
		operation.GetTransfer().GetId()
}

// Confirm confirms every write. It fits [Node.HandleOperation].
func Confirm(_ *pb.OperationBatch, operation *pb.Operation) *pb.Result {
	return NewWriteResult(&pb.WriteResponse{Id: GetWriteID(operation), Status: client.Confirmed})
}

// NewWriteResult wraps response in a result.
func NewWriteResult(response *pb.WriteResponse) *pb.Result {
	return &pb.Result{Response: &pb.Result_Write{Write: response}}
}

// NewDetailedError returns the error of a unary call with details.
func NewDetailedError(code codes.Code, message string, details *pb.ErrorDetails) error {
	detailed, err := status.New(code, message).WithDetails(details)
	return cmp.Or(err, detailed.Err())
}

// NewErrorResult returns the result of a failed operation.
func NewErrorResult(code codes.Code, message string) *pb.Result {
	return &pb.Result{Response: &pb.Result_Error{Error: &pb.OperationError{Code: int32(code), Message: message}}}
}
