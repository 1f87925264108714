package client

import (
	"context"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// WithRightsRegions makes [Client.CreateAccount] keep the account's rights in regions, its home first. Other regions may still
// borrow them. It is part of the write's body.
func WithRightsRegions(regions ...string) CallOption {
	return func(o *callOptions) { o.rightsRegions = regions }
}

// SetRightsRegions replaces the regions that keep an account's rights, its home first. An empty list restores the default. The rights
// move within about a second of the change reaching their region; the balance never changes.
func (c *Client) SetRightsRegions(ctx context.Context, accountID string, regions []string, options ...CallOption) (*pb.WriteResponse, error) {
	o := collectOptions(options)
	return c.executeWrite(ctx, o, &pb.Operation{Request: &pb.Operation_SetRightsRegions{SetRightsRegions: &pb.SetRightsRegionsRequest{
		AccountId: accountID, Id: o.id, RightsRegions: regions, Reference: o.reference, Metadata: o.metadata,
	}}})
}
