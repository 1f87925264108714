package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// fencingConnection answers each hint with the next of its fences, and records the fences that it receives.
type fencingConnection struct {
	pb.LedgerClient
	fences, receivedFences []string
}

func (c *fencingConnection) SetPlacementHint(ctx context.Context, hint *pb.PlacementHint, options ...grpc.CallOption) (*pb.PlacementHint, error) {
	headers, _ := metadata.FromOutgoingContext(ctx)
	c.receivedFences = append(c.receivedFences, headers.Get("hint-fence")...)
	if len(c.fences) > 0 {
		*options[0].(grpc.TrailerCallOption).TrailerAddr, c.fences = metadata.Pairs("hint-fence", c.fences[0]), c.fences[1:]
	}
	return hint, nil
}

func TestHintIsRepeatedWithEachFence(t *testing.T) {
	for _, fences := range [][]string{nil, {"7"}, {"7", "9"}} {
		connection := &fencingConnection{fences: fences}
		_, err := sendFencedHint(connection, t.Context(), &pb.PlacementHint{AccountId: "us.a"})
		require.NoError(t, err)
		require.Equal(t, append([]string{"0"}, fences...), connection.receivedFences)
	}
}
