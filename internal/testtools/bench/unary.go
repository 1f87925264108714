package bench

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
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

// nodeAvoidanceTime is how long a node gets no requests after a write to it had an unknown outcome.
const nodeAvoidanceTime = time.Second

// unarySender sends each operation as its own request, to the nodes of a region in turn, as a plain client behind
// a load balancer would.
type unarySender struct {
	ctx      context.Context
	clock    clock
	regions  [][]*unaryNode
	rotation atomic.Uint32
}

type unaryNode struct {
	connection unaryConnection
	// avoidUntil is a time.Duration on the run's clock.
	avoidUntil atomic.Int64
}

// unaryConnection calls one node through one Interface.
type unaryConnection interface {
	executeOperation(ctx context.Context, operation *pb.Operation, consistencyToken string) *pb.Result
	closeConnection()
}

func (r *run) newUnarySender(ctx context.Context) (*unarySender, error) {
	tlsConfig, err := r.Endpoints.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	dial := dialGRPC
	if r.Interface == InterfaceJSON {
		dial = dialJSON
	}
	sender := &unarySender{ctx: ctx, clock: r.clock, regions: make([][]*unaryNode, len(r.regions))}
	for index, region := range r.regions {
		for _, node := range r.Endpoints.Regions[region].Nodes {
			connection, err := dial(node, r.Endpoints.Token, tlsConfig.Clone())
			if err != nil {
				sender.closeConnections()
				return nil, fmt.Errorf("node %s: %w", node.Name, err)
			}
			sender.regions[index] = append(sender.regions[index], &unaryNode{connection: connection})
		}
	}
	return sender, nil
}

func (s *unarySender) closeConnections() {
	for _, nodes := range s.regions {
		for _, node := range nodes {
			node.connection.closeConnection()
		}
	}
}

func (s *unarySender) chooseNode(region int) *unaryNode {
	nodes, first, now := s.regions[region], int(s.rotation.Add(1)), int64(s.clock.Now())
	for offset := range nodes {
		if node := nodes[(first+offset)%len(nodes)]; node.avoidUntil.Load() <= now {
			return node
		}
	}
	return nodes[first%len(nodes)]
}

func (s *unarySender) sendOperations(region int, operations []*pb.Operation, consistencyToken string, done func(int, *pb.Result)) {
	for index, operation := range operations {
		go func() {
			ctx, cancel := context.WithTimeout(s.ctx, attemptTimeout+responseGrace)
			defer cancel()
			node := s.chooseNode(region)
			result := node.connection.executeOperation(ctx, operation, consistencyToken)
			if operation.GetGetAccount() == nil && checker.ParseResult(result) == checker.Unknown {
				node.avoidUntil.Store(int64(s.clock.Now() + nodeAvoidanceTime))
			}
			done(index, result)
		}()
	}
}

type grpcConnection struct {
	channel     *grpc.ClientConn
	api         pb.LedgerClient
	bearerToken string
}

// dialGRPC follows the SDK's rule: TLS for every address but a loopback address.
func dialGRPC(node client.NodeEndpoint, bearerToken string, tlsConfig *tls.Config) (unaryConnection, error) {
	transport := credentials.NewTLS(tlsConfig)
	if host, _, _ := net.SplitHostPort(node.GRPC); host == "localhost" || net.ParseIP(host).IsLoopback() {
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
	channel.Connect()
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
