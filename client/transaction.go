package client

import (
	"context"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// CreateTransaction moves money in up to 32 legs from up to 8 payers, of which all take effect or none. The response's Transaction has
// the amount of each leg, or names the leg of a refusal. Each payer's legs appear as one transfer of that payer, under the response's ID.
func (c *Client) CreateTransaction(ctx context.Context, legs []*pb.Leg, options ...CallOption) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_CreateTransaction{CreateTransaction: &pb.CreateTransactionRequest{
		Id: o.id, Legs: legs, LocalOnly: o.localOnly, Reference: o.reference, Metadata: o.metadata,
	}}})
}

// getFirstPayer returns the account whose shard decides a transaction, or "" if it has no legs.
func getFirstPayer(request *pb.CreateTransactionRequest) string {
	if len(request.GetLegs()) == 0 {
		return ""
	}
	return request.Legs[0].GetFrom()
}
