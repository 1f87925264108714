package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestRetryWaitsAsLongAsTheNodeAsks(t *testing.T) {
	source, pending, startTime := new(node), new(operation), time.Now()
	rejection := &pb.OperationError{Code: int32(codes.ResourceExhausted), RetryAfterMs: new(uint32(1500))}
	new(Client).retryOperations([]*operation{pending}, source, source.getFailure(&pb.Result{Response: &pb.Result_Error{Error: rejection}}))
	require.GreaterOrEqual(t, pending.dueTime.Sub(startTime), 1500*time.Millisecond)

	unaryRejection, err := status.New(codes.ResourceExhausted, "").WithDetails(&errdetails.RetryInfo{RetryDelay: durationpb.New(time.Second)})
	require.NoError(t, err)
	require.Equal(t, time.Second, newAttemptError("us-1", unaryRejection.Err()).retryDelay)
}
