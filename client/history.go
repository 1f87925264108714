package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/timing"
)

const (
	// MaxFeedPageSize is the limit on the changes in one page of the feed.
	MaxFeedPageSize = 10000
	// LatestCursor starts the feed at the present. The empty cursor starts it at the first payment.
	LatestCursor = "latest"
	// feedPollInterval is the delay between two reads of a feed that has nothing more.
	feedPollInterval = 50 * time.Millisecond
)

// GetStatement returns one page of an account's entries for a period, in timestamp order.
func (c *Client) GetStatement(
	ctx context.Context, request *pb.GetStatementRequest, options ...CallOption,
) (*pb.Statement, error) {
	return callUnary(ctx, c, pb.LedgerClient.GetStatement, request, c.options.AttemptTimeout, options)
}

// IterateStatement yields the pages of the statement from start up to, but excluding, end. A nil time leaves that
// side of the period open. An error ends the sequence.
func (c *Client) IterateStatement(
	ctx context.Context, accountID string, start, end *time.Time, options ...CallOption,
) iter.Seq2[*pb.Statement, error] {
	return func(yield func(*pb.Statement, error) bool) {
		request, options := &pb.GetStatementRequest{AccountId: accountID, PageSize: MaxPageSize}, pinRegion(options)
		if start != nil {
			request.StartTime = timestamppb.New(*start)
		}
		if end != nil {
			request.EndTime = timestamppb.New(*end)
		}
		for {
			page, err := c.GetStatement(ctx, request, options...)
			if request.PageToken = page.GetNextPageToken(); !yield(page, err) || request.PageToken == "" {
				return
			}
		}
	}
}

// GetBalance returns an account's balance after all entries at or before a time.
func (c *Client) GetBalance(ctx context.Context, accountID string, at time.Time, options ...CallOption) (*pb.Balance, error) {
	request := &pb.GetBalanceRequest{AccountId: accountID, Time: timestamppb.New(at)}
	return callUnary(ctx, c, pb.LedgerClient.GetBalance, request, c.options.AttemptTimeout, options)
}

// ListChanges returns one page of the change feed of the client's region.
func (c *Client) ListChanges(
	ctx context.Context, request *pb.ListChangesRequest, options ...CallOption,
) (*pb.ListChangesResponse, error) {
	page, err := callUnary(ctx, c, pb.LedgerClient.ListChanges, request, c.options.AttemptTimeout, options)
	if err == nil && request.GetPartition() != "" && page.GetPartition() == "" {
		return nil, fmt.Errorf("%w: a node has ignored the partition, which needs cluster version 6", ErrUnavailable)
	}
	return page, err
}

// FollowChanges yields the pages of the change feed from cursor, empty ones included, until an error or the end of
// ctx, which it yields as an error. To process each change once, store a page's NextCursor atomically with its effects.
// After a restore, or with a cursor of another region, the error's [GetErrorDetails] have a Rewind: discard the changes after its Time,
// and follow the feed from its Cursor.
func (c *Client) FollowChanges(ctx context.Context, cursor string, options ...CallOption) iter.Seq2[*pb.ListChangesResponse, error] {
	return c.FollowChangesFrom(ctx, &pb.ListChangesRequest{Cursor: cursor}, options...)
}

// FollowChangesSince is [Client.FollowChanges] for the changes whose time is at or after start. Its cursors keep that bound.
func (c *Client) FollowChangesSince(ctx context.Context, start time.Time, options ...CallOption) iter.Seq2[*pb.ListChangesResponse, error] {
	return c.FollowChangesFrom(ctx, &pb.ListChangesRequest{StartTime: timestamppb.New(start)}, options...)
}

// FollowChangesFrom is [Client.FollowChanges] from the page of first on, which may select a Partition. Without a PageSize, the pages are as
// large as the link allows.
func (c *Client) FollowChangesFrom(ctx context.Context, first *pb.ListChangesRequest, options ...CallOption) iter.Seq2[*pb.ListChangesResponse, error] {
	return func(yield func(*pb.ListChangesResponse, error) bool) {
		request := new(pb.ListChangesRequest)
		proto.Merge(request, first)
		for sizer := newPageSizer(request.PageSize, MaxFeedPageSize); ; {
			var page *pb.ListChangesResponse
			err := sizer.readPage(ctx, c, func(pageSize int32) (err error) {
				request.PageSize = pageSize
				page, err = c.ListChanges(ctx, request, options...)
				return err
			})
			// While a region waits for missing history, has_more is set and the cursor may stay the same.
			isStalled := page.GetNextCursor() == request.Cursor
			if request.Cursor, request.StartTime = page.GetNextCursor(), nil; !yield(page, err) || err != nil {
				return
			}
			if !page.GetHasMore() || isStalled {
				timing.WaitFor(ctx, feedPollInterval)
			}
		}
	}
}
