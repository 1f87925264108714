package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
)

func TestFeedRequestsASmallerPageIfOneDoesNotArriveInTime(t *testing.T) {
	for name, isSending := range map[string]bool{"slow link": true, "no answer": false} {
		endpoints := clienttest.StartNodes(t, "us", &clienttest.Node{Name: "us-1", HandleUnary: func(ctx context.Context, request any) (any, error) {
			page, isPage := request.(*pb.ListChangesRequest)
			if !isPage || page.GetPageSize() < client.MaxFeedPageSize {
				return &pb.ListChangesResponse{NextCursor: page.GetCursor() + "+1"}, nil
			}
			if isSending {
				// The header stands for the part of the page that arrives.
				_ = grpc.SendHeader(ctx, metadata.Pairs("padding", strings.Repeat("x", 64<<10)))
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		ledger, err := client.New(endpoints, client.Options{Timeout: time.Second, DisableLeaderRouting: true})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, ledger.Close()) })
		for page, err := range ledger.FollowChanges(t.Context(), "start") {
			if isSending {
				require.NoError(t, err, name)
				require.Equal(t, "start+1", page.GetNextCursor())
			} else {
				require.ErrorIs(t, err, client.ErrUnavailable, name)
			}
			break
		}
	}
}
