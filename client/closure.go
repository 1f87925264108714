package client

import (
	"context"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// CloseAccount ends an account's debits for good, and makes each region transfer its share to successorID, also after later credits. The
// response's Regions tells where that is in effect already. A further closure replaces the successor.
func (c *Client) CloseAccount(ctx context.Context, accountID, successorID string, options ...CallOption) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_CloseAccount{CloseAccount: &pb.CloseAccountRequest{
		AccountId: accountID, Id: o.id, Successor: successorID, Reference: o.reference, Metadata: o.metadata,
	}}})
}
