package client

import (
	"context"
	"iter"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// ListHolds returns one page of an account's open holds, the latest arrival first.
func (c *Client) ListHolds(ctx context.Context, request *pb.ListHoldsRequest, options ...CallOption) (*pb.ListHoldsResponse, error) {
	return callUnary(ctx, c, pb.LedgerClient.ListHolds, request, c.options.AttemptTimeout, options)
}

// IterateHolds yields the holds of an account that are open when it starts. An error ends the sequence.
func (c *Client) IterateHolds(ctx context.Context, accountID string, options ...CallOption) iter.Seq2[*pb.Hold, error] {
	return iteratePages(options, func(pageToken string, options []CallOption) ([]*pb.Hold, string, error) {
		page, err := c.ListHolds(ctx, &pb.ListHoldsRequest{AccountId: accountID, PageSize: MaxPageSize, PageToken: pageToken}, options...)
		return page.GetHolds(), page.GetNextPageToken(), err
	})
}

// ListRefunds returns one page of the confirmed refunds of a payment.
func (c *Client) ListRefunds(ctx context.Context, request *pb.ListRefundsRequest, options ...CallOption) (*pb.ListRefundsResponse, error) {
	return callUnary(ctx, c, pb.LedgerClient.ListRefunds, request, c.options.AttemptTimeout, options)
}

// IterateRefunds yields the confirmed refunds of a payment from payerID. An error ends the sequence.
func (c *Client) IterateRefunds(ctx context.Context, payerID, paymentID string, options ...CallOption) iter.Seq2[*pb.Payment, error] {
	return iteratePages(options, func(pageToken string, options []CallOption) ([]*pb.Payment, string, error) {
		request := &pb.ListRefundsRequest{AccountId: payerID, PaymentId: paymentID, PageSize: MaxPageSize, PageToken: pageToken}
		page, err := c.ListRefunds(ctx, request, options...)
		return page.GetRefunds(), page.GetNextPageToken(), err
	})
}

func iteratePages[Item any](
	options []CallOption, readPage func(pageToken string, options []CallOption) (items []*Item, nextPageToken string, err error),
) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		for pageToken, options := "", pinRegion(options); ; {
			items, nextPageToken, err := readPage(pageToken, options)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if pageToken = nextPageToken; pageToken == "" {
				return
			}
		}
	}
}
