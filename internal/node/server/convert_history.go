package server

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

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
