package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/wire"
)

// Page sizes of the list of accounts. The largest page has 1.4 MB.
const (
	DefaultAccountPageSize = 1000
	MaxAccountPageSize     = 10000
)

const accountListScope = "the list of accounts"

func (s *service) ListAccounts(ctx context.Context, message *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	render := s.converter.RenderAccountPage
	if getCallOptions(ctx).call.isGRPC() {
		render = s.converter.renderEncodedAccountPage
	}
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertListAccounts, render)
}

func convertPartition(text string) (*wire.Partition, error) {
	partition, err := ids.ParsePartition(text)
	if err != nil {
		return nil, newFieldError("partition", text, "%v", err)
	}
	return wire.EncodePartition(partition), nil
}

// checkSamePartition returns an error if requested is set, and differs from the partition that the token in field was issued for.
func checkSamePartition(requested, issued *wire.Partition, field string) error {
	switch {
	case requested == nil || requested.Decode() == issued.Decode():
		return nil
	case issued == nil:
		return newFieldError("partition", requested.Decode().String(), "%s was issued without a partition", field)
	default:
		return newFieldError("partition", requested.Decode().String(), "%s was issued for partition %s", field, issued.Decode())
	}
}

// ConvertListAccounts converts to a LIST_ACCOUNTS request.
func (c *Converter) ConvertListAccounts(source *pb.ListAccountsRequest, target *wire.Request) (err error) {
	requested := new(wire.AccountListing)
	target.Operation, target.AccountListing = wire.Operation_LIST_ACCOUNTS, requested
	if target.PageSize, err = convertPageSize(source.GetPageSize(), DefaultAccountPageSize, MaxAccountPageSize); err != nil {
		return err
	}
	if source.GetTime() != nil {
		requested.CutOff = &wire.CutOff{Requested: source.Time}
		if requested.CutOff.Timestamp, err = convertTime("time", source.Time); err != nil {
			return err
		}
	}
	if requested.Partition, err = convertPartition(source.GetPartition()); err != nil || source.GetPageToken() == "" {
		return err
	}
	payload, err := c.parseListingToken(source.PageToken, accountListScope)
	if err != nil {
		return err
	}
	next := new(wire.AccountListing)
	if target.AccountListing = next; next.UnmarshalVT(payload) != nil || next.CutOff == nil || len(next.Remainder) == 0 {
		return newFieldError("page_token", source.PageToken, "expected the next_page_token of an earlier response")
	}
	if issuedTime := renderCutOff(next.CutOff); source.Time != nil && !proto.Equal(source.Time, issuedTime) {
		return newFieldError("time", source.Time.AsTime().Format(time.RFC3339Nano), "page_token was issued for %s", issuedTime.AsTime().Format(time.RFC3339Nano))
	}
	return checkSamePartition(requested.Partition, next.Partition, "page_token")
}

func renderTimestamp(timestamp uint64) *timestamppb.Timestamp {
	return timestamppb.New(time.Unix(0, int64(timestamp)))
}

func renderCutOff(cutOff *wire.CutOff) *timestamppb.Timestamp {
	if cutOff.GetRequested() != nil {
		return cutOff.Requested
	}
	return renderTimestamp(cutOff.GetTimestamp())
}

// RenderAccountPage returns the result of a LIST_ACCOUNTS request whose response has code OK.
func (c *Converter) RenderAccountPage(_ *wire.Request, response *wire.Response) *pb.ListAccountsResponse {
	page := c.renderAccountPosition(response.AccountPage)
	page.Accounts = response.AccountPage.DecodeAccounts()
	return page
}

// renderEncodedAccountPage is RenderAccountPage for a result that is only marshaled to protobuf. It holds the accounts as unknown fields.
func (c *Converter) renderEncodedAccountPage(_ *wire.Request, response *wire.Response) *pb.ListAccountsResponse {
	page := c.renderAccountPosition(response.AccountPage)
	page.ProtoReflect().SetUnknown(response.AccountPage.GetAccounts())
	return page
}

func (c *Converter) renderAccountPosition(source *wire.AccountPage) *pb.ListAccountsResponse {
	page := &pb.ListAccountsResponse{Time: renderCutOff(source.GetNext().GetCutOff()), Final: source.GetIsFinal(), Progress: source.GetProgress()}
	if len(source.GetNext().GetRemainder()) > 0 {
		page.NextPageToken = c.formatListingToken(wire.Marshal(source.Next), accountListScope)
	}
	return page
}
