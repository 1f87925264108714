package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
)

// The end of the call's context aborts its last attempt, whose error therefore has no cause.
func TestAbortedAttemptDoesNotHideTheCauseOfAnEarlierFailure(t *testing.T) {
	const cause = "the rights are in the unreachable regions [eu]"
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var hasFailed atomic.Bool
	ledger := openClient(t, client.Options{DisableLeaderRouting: true}, &clienttest.Node{HandleUnary: func(attempt context.Context, request any) (any, error) {
		if _, isReplay := request.(*pb.ReplayWritesRequest); !isReplay {
			return nil, errors.ErrUnsupported
		}
		if !hasFailed.Swap(true) {
			return nil, status.Error(codes.Unavailable, cause)
		}
		cancel()
		<-attempt.Done()
		return nil, attempt.Err()
	}})
	_, err := ledger.ReplayWrites(ctx, []*pb.AnsweredWrite{{}})
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, cause)
}
