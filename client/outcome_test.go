package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
)

// failingStreamServer ends each stream with code, the first one after it has received an operation.
type failingStreamServer struct {
	pb.UnimplementedLedgerServer
	code         codes.Code
	hasOperation atomic.Bool
}

func (s *failingStreamServer) Execute(stream pb.Ledger_ExecuteServer) error {
	for !s.hasOperation.Load() {
		batch, err := stream.Recv()
		if err == nil && len(batch.GetOperations()) == 0 {
			err = stream.Send(new(pb.ResultBatch))
		} else if err == nil {
			s.hasOperation.Store(true)
		}
		if err != nil {
			return err
		}
	}
	return status.Error(s.code, "the stream has ended")
}

func TestNoEndOfAStreamMeansThatASentWriteWasNotExecuted(t *testing.T) {
	for code := codes.OK; code <= codes.Unauthenticated; code++ {
		t.Run(code.String(), func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server, service := grpc.NewServer(), &failingStreamServer{code: code}
			pb.RegisterLedgerServer(server, service)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			nodes := []client.NodeEndpoint{{Name: "us-1", GRPC: listener.Addr().String()}}
			ledger, err := client.New(&client.Endpoints{Token: clienttest.Token, Regions: map[string]client.RegionEndpoints{"us": {Nodes: nodes}}},
				client.Options{Region: "us", DisableLeaderRouting: true})
			require.NoError(t, err)
			defer ledger.Close()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			errs := make(chan error, 1)
			go func() {
				_, err := ledger.Deposit(ctx, "us.a", 1)
				errs <- err
			}()
			waitUntil(t, service.hasOperation.Load)
			time.AfterFunc(100*time.Millisecond, cancel)
			err = <-errs
			require.ErrorIs(t, err, client.ErrUnknownOutcome)
			for _, notExecuted := range []error{
				client.ErrInvalid, client.ErrConflict, client.ErrRestored, client.ErrNotFound, client.ErrUnauthorized, client.ErrQueueFull, client.ErrRefused,
			} {
				require.NotErrorIs(t, err, notExecuted)
			}
		})
	}
}

func TestRejectionAfterAnUnansweredReplayIsNotFinal(t *testing.T) {
	var attemptCount atomic.Int64
	ledger := openClient(t, client.Options{DisableLeaderRouting: true}, &clienttest.Node{HandleUnary: func(_ context.Context, request any) (any, error) {
		if _, isReplay := request.(*pb.ReplayWritesRequest); isReplay && attemptCount.Add(1) > 1 {
			return nil, status.Error(codes.Unauthenticated, "unknown token")
		}
		return nil, status.Error(codes.Unavailable, "the token became invalid during the replay")
	}})
	_, err := ledger.ReplayWrites(t.Context(), []*pb.AnsweredWrite{{}})
	require.ErrorContains(t, err, "unknown token")
	require.NotErrorIs(t, err, client.ErrUnauthorized)
}

func TestRejectionAfterAnUnansweredHintIsNotFinal(t *testing.T) {
	var attemptCount atomic.Int64
	ledger := openClient(t, client.Options{DisableLeaderRouting: true}, &clienttest.Node{HandleUnary: func(_ context.Context, request any) (any, error) {
		if _, isHint := request.(*pb.PlacementHint); isHint && attemptCount.Add(1) > 1 {
			return nil, status.Error(codes.Unauthenticated, "unknown token")
		}
		return nil, status.Error(codes.Unavailable, "the connection broke after the hint was posted")
	}})
	_, err := ledger.SetPlacementHint(t.Context(), &pb.PlacementHint{AccountId: "us.a"})
	require.ErrorContains(t, err, "unknown token")
	require.NotErrorIs(t, err, client.ErrUnauthorized)
}

// expiringTokenServer rejects the token from the first replay on, which it does not answer.
type expiringTokenServer struct {
	pb.UnimplementedLedgerServer
	expired context.Context
	expire  context.CancelFunc
}

func (s *expiringTokenServer) Execute(stream pb.Ledger_ExecuteServer) error {
	if s.expired.Err() == nil && stream.Send(new(pb.ResultBatch)) == nil {
		<-s.expired.Done()
	}
	return status.Error(codes.Unauthenticated, "the token has expired")
}

func (s *expiringTokenServer) ReplayWrites(ctx context.Context, _ *pb.ReplayWritesRequest) (*pb.ReplayWritesResponse, error) {
	s.expire()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRejectionOfAllStreamsDuringAReplayIsNotFinal(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, service := grpc.NewServer(), new(expiringTokenServer)
	service.expired, service.expire = context.WithCancel(t.Context())
	pb.RegisterLedgerServer(server, service)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	nodes := []client.NodeEndpoint{{Name: "us-1", GRPC: listener.Addr().String()}}
	ledger, err := client.New(&client.Endpoints{Token: clienttest.Token, Regions: map[string]client.RegionEndpoints{"us": {Nodes: nodes}}},
		client.Options{Region: "us", DisableLeaderRouting: true})
	require.NoError(t, err)
	defer ledger.Close()
	_, err = ledger.ReplayWrites(t.Context(), []*pb.AnsweredWrite{{}})
	require.ErrorContains(t, err, "the token has expired")
	require.NotErrorIs(t, err, client.ErrUnauthorized)
}
