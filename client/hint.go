package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// SetPlacementHint announces that an account will spend in a region, as a travel notice or a planned payroll run does,
// and returns the hint with its defaults filled in. The rights move within about a second; the balance never changes.
func (c *Client) SetPlacementHint(
	ctx context.Context, hint *pb.PlacementHint, options ...CallOption,
) (*pb.PlacementHint, error) {
	return callUnary(ctx, c, sendFencedHint, hint, c.options.AttemptTimeout, options)
}

// sendFencedHint makes one attempt. A node answers a hint without a current fence with one, and does not post it. Every later
// hint invalidates that fence, so an abandoned attempt replaces none, however long it is delayed.
//
//nolint:revive // callUnary needs the signature of a method expression.
func sendFencedHint(connection pb.LedgerClient, ctx context.Context, hint *pb.PlacementHint, _ ...grpc.CallOption) (*pb.PlacementHint, error) {
	const fenceKey = "hint-fence"
	for fence := "0"; ; {
		var trailer metadata.MD
		response, err := connection.SetPlacementHint(metadata.AppendToOutgoingContext(ctx, fenceKey, fence), hint, grpc.Trailer(&trailer))
		if err != nil || len(trailer.Get(fenceKey)) == 0 {
			return response, err
		}
		fence = trailer.Get(fenceKey)[0]
	}
}
