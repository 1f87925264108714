package client

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// MaxAccountPageSize is the limit on the accounts in one page of [Client.ListAccounts].
const MaxAccountPageSize = 10000

// ListAccounts returns one page of all accounts, with their balances at a time.
func (c *Client) ListAccounts(ctx context.Context, request *pb.ListAccountsRequest, options ...CallOption) (*pb.ListAccountsResponse, error) {
	return callUnary(ctx, c, pb.LedgerClient.ListAccounts, request, c.options.AttemptTimeout, options)
}

// IterateAccounts yields the pages of [Client.ListAccounts] from that of first on, empty ones included. Without a PageSize, they are as large as
// the link allows. The balances are final if the last page is. An error ends the sequence.
func (c *Client) IterateAccounts(ctx context.Context, first *pb.ListAccountsRequest, options ...CallOption) iter.Seq2[*pb.ListAccountsResponse, error] {
	return func(yield func(*pb.ListAccountsResponse, error) bool) {
		request := new(pb.ListAccountsRequest)
		proto.Merge(request, first)
		sizer := newPageSizer(request.PageSize, MaxAccountPageSize)
		for {
			var page *pb.ListAccountsResponse
			err := sizer.readPage(ctx, c, func(pageSize int32) (err error) {
				request.PageSize = pageSize
				page, err = c.ListAccounts(ctx, request, options...)
				return err
			})
			if request.PageToken = page.GetNextPageToken(); !yield(page, err) || request.PageToken == "" {
				return
			}
		}
	}
}
