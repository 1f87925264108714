package client

import (
	"context"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// SetPlacementHint announces that an account will spend in a region, as a travel notice or a planned payroll run does,
// and returns the hint with its defaults filled in. The rights move within about a second; the balance never changes.
func (c *Client) SetPlacementHint(
	ctx context.Context, hint *pb.PlacementHint, options ...CallOption,
) (*pb.PlacementHint, error) {
	return callUnary(ctx, c, pb.LedgerClient.SetPlacementHint, hint, c.options.AttemptTimeout, options)
}
