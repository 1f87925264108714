package server

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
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

const expectedTimeForm = "an RFC 3339 time with a zone, such as 2027-01-31T00:00:00Z, in the years 1 to 9999"

// convertTime returns Unix nanoseconds, clamped to the range in which postings can lie. A response must show value
// itself, never the result.
func convertTime(field string, value *timestamppb.Timestamp) (uint64, error) {
	switch {
	case value == nil:
		return 0, newFieldError(field, "", "expected %s", expectedTimeForm)
	case !value.IsValid():
		return 0, newFieldError(field, fmt.Sprintf("seconds: %d, nanos: %d", value.Seconds, value.Nanos),
			"expected a time in the years 1 to 9999, with nanos from 0 to 999999999")
	}
	return uint64(min(max(value.AsTime().Sub(time.Unix(0, 0)), 0), math.MaxInt64-1)), nil
}

// ConvertGetStatement converts to a GET_STATEMENT request.
func (c *Converter) ConvertGetStatement(source *pb.GetStatementRequest, target *wire.Request) (err error) {
	query := &wire.StatementQuery{RequestedStart: source.GetStartTime(), RequestedEnd: source.GetEndTime()}
	target.Operation, target.Account, target.Statement = wire.Operation_GET_STATEMENT, source.GetAccountId(), query
	target.NewestFirst = source.GetNewestFirst()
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
		if start, end := source.StartTime.AsTime(), source.EndTime.AsTime(); source.StartTime != nil && !end.After(start) {
			return newFieldError("end_time", end.Format(time.RFC3339Nano), "must be after start_time %q", start.Format(time.RFC3339Nano))
		}
		// The core reads 0 as now. No posting has the timestamp 0.
		query.End = max(query.End, 1)
	}
	if source.PageToken == "" {
		return nil
	}
	payload, err := c.parseListingToken(source.PageToken, getStatementScope(target))
	if err != nil {
		return err
	}
	target.Statement = new(wire.StatementQuery)
	next := target.Statement
	if next.UnmarshalVT(payload) != nil || changesBound(source.StartTime, next.RequestedStart, query.Start, next.Start) ||
		changesBound(source.EndTime, next.RequestedEnd, query.End, next.End) {
		return newFieldError("page_token", source.PageToken, "it was issued for another period")
	}
	return nil
}

// changesBound reports whether a request for a later page sets one end of the period to another time than its token has.
func changesBound(requested, tokenRequested *timestamppb.Timestamp, timestamp, tokenTimestamp uint64) bool {
	return requested != nil && (timestamp != tokenTimestamp || (tokenRequested != nil && !proto.Equal(requested, tokenRequested)))
}

func getStatementScope(request *wire.Request) string {
	return "a statement of " + getEntriesScope(request)
}

// RenderStatement returns the result of a GET_STATEMENT request whose response has code OK.
func (c *Converter) RenderStatement(request *wire.Request, response *wire.Response) *pb.Statement {
	page := response.Statement.GetStatement()
	statement := &pb.Statement{
		AccountId: page.GetAccountId(), Currency: page.GetCurrency(), Entries: page.GetEntries(),
		OpeningBalance: page.GetOpeningBalance(), ClosingBalance: page.GetClosingBalance(), Final: page.GetFinal(),
	}
	statement.StartTime, statement.EndTime = renderPeriod(request.Statement, page)
	if next := response.Statement.GetNext(); next != nil {
		next = proto.CloneOf(next)
		next.RequestedStart, next.RequestedEnd = request.Statement.RequestedStart, request.Statement.RequestedEnd
		statement.NextPageToken = c.formatListingToken(wire.Marshal(next), getStatementScope(request))
	}
	return statement
}

// renderPeriod returns the client's own times. An omitted one is the core's default, unless that would invert the period.
func renderPeriod(query *wire.StatementQuery, page *pb.Statement) (start, end *timestamppb.Timestamp) {
	start, end = cmp.Or(query.RequestedStart, page.GetStartTime()), cmp.Or(query.RequestedEnd, page.GetEndTime())
	if end.AsTime().Before(start.AsTime()) {
		requested := cmp.Or(query.RequestedStart, query.RequestedEnd)
		return requested, requested
	}
	return start, end
}

// ConvertGetBalance converts to a GET_STATEMENT request for the empty period that follows the time.
func (c *Converter) ConvertGetBalance(source *pb.GetBalanceRequest, target *wire.Request) error {
	target.Operation, target.Account = wire.Operation_GET_STATEMENT, source.GetAccountId()
	if err := c.validateID("account_id", target.Account); err != nil {
		return err
	}
	timestamp, err := convertTime("time", source.Time)
	target.Statement = &wire.StatementQuery{Start: timestamp + 1, End: timestamp + 1, RequestedEnd: source.Time}
	return err
}

func renderBalance(request *wire.Request, response *wire.Response) *pb.Balance {
	statement := response.Statement.GetStatement()
	return &pb.Balance{
		AccountId: request.Account, Currency: statement.GetCurrency(), Balance: statement.GetClosingBalance(),
		Time: request.Statement.RequestedEnd, Final: statement.GetFinal(),
	}
}

const feedScope = "this cluster's change feed"

// ConvertListChanges converts to a LIST_CHANGES request.
func (c *Converter) ConvertListChanges(source *pb.ListChangesRequest, target *wire.Request) (err error) {
	target.Operation = wire.Operation_LIST_CHANGES
	if target.PageSize, err = convertPageSize(source.GetPageSize(), DefaultFeedPageSize, MaxFeedPageSize); err != nil {
		return err
	}
	if source.GetStartTime() != nil {
		if source.Cursor != "" {
			return newFieldError("cursor", source.Cursor, "set either cursor or start_time; a cursor keeps the start_time of its first page")
		}
		target.Position = new(wire.Position)
		target.Position.FeedStart, err = convertTime("start_time", source.StartTime)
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
	if target.Position.UnmarshalVT(payload) != nil ||
		!(ids.ShardMap{InitialCount: c.cluster.GetInitialShardCount(), Count: len(target.Position.FeedPositions)}).IsValid() {
		return newFieldError("cursor", source.Cursor, "expected one position for each of %d shards", c.getRunningCluster().ShardCount)
	}
	return nil
}

// RenderChanges returns the result of a LIST_CHANGES request whose response has code OK.
func (c *Converter) RenderChanges(request *wire.Request, response *wire.Response) *pb.ListChangesResponse {
	page := c.renderFeedPosition(request, response)
	page.Changes = response.Feed.DecodePayments()
	return page
}

var changesField = new(pb.ListChangesResponse).ProtoReflect().Descriptor().Fields().ByName("changes").Number()

// renderEncodedChanges is RenderChanges for a result that is only marshaled to protobuf. It holds the changes as unknown fields.
func (c *Converter) renderEncodedChanges(request *wire.Request, response *wire.Response) *pb.ListChangesResponse {
	page, changes := c.renderFeedPosition(request, response), make([]byte, 0, response.Feed.SizeVT())
	for _, payment := range response.Feed.GetPayments() {
		changes = protowire.AppendBytes(protowire.AppendTag(changes, changesField, protowire.BytesType), payment)
	}
	page.ProtoReflect().SetUnknown(changes)
	return page
}

func (c *Converter) renderFeedPosition(request *wire.Request, response *wire.Response) *pb.ListChangesResponse {
	position := &wire.Position{
		FeedPositions: response.Feed.GetPositions(), RestoreCount: response.Feed.GetRestoreCount(), FeedStart: request.Position.GetFeedStart(),
	}
	return &pb.ListChangesResponse{
		HasMore: response.Feed.GetHasMore(), RestoreCount: c.getPublicRestoreCount(position.RestoreCount),
		NextCursor: c.formatToken(wire.Marshal(position), feedScope),
	}
}

// getPublicRestoreCount adds the time of the last restore of all regions in Unix seconds, since that may have discarded restores. Only a
// consumer that changes its region compares the result.
func (c *Converter) getPublicRestoreCount(count uint32) uint32 {
	if len(c.getRunningCluster().ListCommittedRegions()) == 1 {
		return count
	}
	return count + uint32(c.getServedCluster().GetHistoryID()/1000)
}
