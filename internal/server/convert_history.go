package server

import (
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// Page sizes of the change feed.
const (
	DefaultFeedPageSize = 1000
	MaxFeedPageSize     = 10000
)

// LatestCursor is the cursor that skips all earlier changes.
const LatestCursor = "latest"

func convertPageSize(pageSize int32, defaultSize, limit uint32) (uint32, error) {
	switch {
	case pageSize < 0 || uint32(pageSize) > limit:
		return 0, newFieldError("page_size", pageSize, "expected 1 to %d, or 0 for the default", limit)
	case pageSize == 0:
		return defaultSize, nil
	default:
		return uint32(pageSize), nil
	}
}

// convertTime returns Unix nanoseconds, clamped to the range in which postings can lie.
func convertTime(field string, value *timestamppb.Timestamp) (uint64, error) {
	if !value.IsValid() {
		return 0, newFieldError(field, "", "expected an RFC 3339 time such as 2027-01-31T00:00:00Z")
	}
	return uint64(min(max(value.AsTime().Sub(time.Unix(0, 0)), 0), math.MaxInt64-1)), nil
}

// ConvertGetStatement converts to a GET_STATEMENT request.
func (c *Converter) ConvertGetStatement(source *pb.GetStatementRequest, target *wire.Request) (err error) {
	query := new(wire.StatementQuery)
	target.Operation, target.Account, target.Statement = wire.Operation_GET_STATEMENT, source.GetAccountId(), query
	if err := c.validateID("account_id", target.Account); err != nil {
		return err
	}
	if target.PageSize, err = convertPageSize(source.PageSize, DefaultPageSize, MaxPageSize); err != nil {
		return err
	}
	if source.StartTime != nil {
		if query.Start, err = convertTime("start_time", source.StartTime); err != nil {
			return err
		}
	}
	if source.EndTime != nil {
		if query.End, err = convertTime("end_time", source.EndTime); err != nil {
			return err
		}
		if query.End <= query.Start {
			return newFieldError("end_time", source.EndTime.AsTime().Format(time.RFC3339Nano), "must be after start_time, and after 1970")
		}
	}
	if source.PageToken == "" {
		return nil
	}
	payload, err := c.parseToken("page_token", source.PageToken, getStatementScope(target.Account))
	if err != nil {
		return err
	}
	target.Statement = new(wire.StatementQuery)
	next := target.Statement
	if next.UnmarshalVT(payload) != nil || (source.StartTime != nil && next.Start != query.Start) ||
		(source.EndTime != nil && next.End != query.End) {
		return newFieldError("page_token", source.PageToken, "it was issued for another period")
	}
	return nil
}

func getStatementScope(account string) string {
	return fmt.Sprintf("a statement of account %q", account)
}

// RenderStatement returns the result of a GET_STATEMENT request whose response has code OK.
func (c *Converter) RenderStatement(request *wire.Request, response *wire.Response) *pb.Statement {
	page := response.Statement.GetStatement()
	statement := &pb.Statement{
		AccountId: page.GetAccountId(), Currency: page.GetCurrency(), StartTime: page.GetStartTime(), EndTime: page.GetEndTime(),
		OpeningBalance: page.GetOpeningBalance(), ClosingBalance: page.GetClosingBalance(), Final: page.GetFinal(),
		Entries: page.GetEntries(),
	}
	if next := response.Statement.GetNext(); next != nil {
		statement.NextPageToken = c.formatToken(wire.Marshal(next), getStatementScope(request.Account))
	}
	return statement
}

// ConvertGetBalance converts to a GET_STATEMENT request for the empty period that follows the time.
func (c *Converter) ConvertGetBalance(source *pb.GetBalanceRequest, target *wire.Request) error {
	target.Operation, target.Account = wire.Operation_GET_STATEMENT, source.GetAccountId()
	if err := c.validateID("account_id", target.Account); err != nil {
		return err
	}
	timestamp, err := convertTime("time", source.Time)
	target.Statement = &wire.StatementQuery{Start: timestamp + 1, End: timestamp + 1}
	return err
}

func renderBalance(request *wire.Request, response *wire.Response) *pb.Balance {
	statement := response.Statement.GetStatement()
	return &pb.Balance{
		AccountId: request.Account, Currency: statement.GetCurrency(), Balance: statement.GetClosingBalance(),
		Time: timestamppb.New(time.Unix(0, int64(request.Statement.End-1))), Final: statement.GetFinal(),
	}
}

const feedScope = "this cluster's change feed"

// ConvertListChanges converts to a LIST_CHANGES request.
func (c *Converter) ConvertListChanges(source *pb.ListChangesRequest, target *wire.Request) (err error) {
	target.Operation = wire.Operation_LIST_CHANGES
	if target.PageSize, err = convertPageSize(source.GetPageSize(), DefaultFeedPageSize, MaxFeedPageSize); err != nil {
		return err
	}
	switch source.GetCursor() {
	case "":
		return nil
	case LatestCursor:
		target.PageSize = 0
		return nil
	}
	payload, err := c.parseToken("cursor", source.Cursor, feedScope)
	if err != nil {
		return err
	}
	target.Position = new(wire.Position)
	if target.Position.UnmarshalVT(payload) != nil || len(target.Position.FeedPositions) != c.cluster.ShardCount {
		return newFieldError("cursor", source.Cursor, "expected one position for each of %d shards", c.cluster.ShardCount)
	}
	return nil
}

// RenderChanges returns the result of a LIST_CHANGES request whose response has code OK.
func (c *Converter) RenderChanges(_ *wire.Request, response *wire.Response) *pb.ListChangesResponse {
	return &pb.ListChangesResponse{
		Changes: response.Feed.GetPayments(), HasMore: response.Feed.GetHasMore(),
		NextCursor: c.formatToken(wire.Marshal(&wire.Position{FeedPositions: response.Feed.GetPositions()}), feedScope),
	}
}
