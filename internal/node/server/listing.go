package server

import (
	"context"
	"fmt"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func (s *service) ListHolds(ctx context.Context, message *pb.ListHoldsRequest) (*pb.ListHoldsResponse, error) {
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertListHolds, s.converter.RenderHolds)
}

func (s *service) ListRefunds(ctx context.Context, message *pb.ListRefundsRequest) (*pb.ListRefundsResponse, error) {
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertListRefunds, s.converter.RenderRefunds)
}

// ConvertListHolds converts to a LIST_HOLDS request.
func (c *Converter) ConvertListHolds(source *pb.ListHoldsRequest, target *wire.Request) error {
	target.Operation, target.Account = wire.Operation_LIST_HOLDS, source.GetAccountId()
	return c.convertListing(source.GetPageSize(), source.GetPageToken(), target)
}

// ConvertListRefunds converts to a LIST_REFUNDS request.
func (c *Converter) ConvertListRefunds(source *pb.ListRefundsRequest, target *wire.Request) error {
	target.Operation, target.Account, target.Terms = wire.Operation_LIST_REFUNDS, source.GetAccountId(), &wire.Terms{RelatedId: source.GetPaymentId()}
	if err := c.validateLookupID(target.Terms.RelatedId); err != nil {
		return err
	}
	return c.convertListing(source.GetPageSize(), source.GetPageToken(), target)
}

func (c *Converter) convertListing(pageSize int32, pageToken string, target *wire.Request) (err error) {
	if err := c.validateID("account_id", target.Account); err != nil {
		return err
	}
	if target.PageSize, err = convertPageSize(pageSize, DefaultPageSize, MaxPageSize); err != nil || pageToken == "" {
		return err
	}
	payload, err := c.parseListingToken(pageToken, getListingScope(target))
	if target.Listing = new(wire.ListingPosition); err == nil && target.Listing.UnmarshalVT(payload) != nil {
		return newFieldError("page_token", pageToken, "expected the next_page_token of an earlier response")
	}
	return err
}

func getListingScope(request *wire.Request) string {
	if request.Operation == wire.Operation_LIST_HOLDS {
		return fmt.Sprintf("the holds of account %q", request.Account)
	}
	return fmt.Sprintf("the refunds of payment %q of account %q", request.Terms.RelatedId, request.Account)
}

func (c *Converter) formatNextListingToken(request *wire.Request, response *wire.Response) string {
	if next := response.Listing.GetNext(); next != nil {
		return c.formatListingToken(wire.Marshal(next), getListingScope(request))
	}
	return ""
}

// RenderHolds returns the result of a LIST_HOLDS request whose response has code OK.
func (c *Converter) RenderHolds(request *wire.Request, response *wire.Response) *pb.ListHoldsResponse {
	return &pb.ListHoldsResponse{Holds: response.Listing.GetHolds(), NextPageToken: c.formatNextListingToken(request, response)}
}

// RenderRefunds returns the result of a LIST_REFUNDS request whose response has code OK.
func (c *Converter) RenderRefunds(request *wire.Request, response *wire.Response) *pb.ListRefundsResponse {
	return &pb.ListRefundsResponse{Refunds: response.Listing.GetRefunds(), NextPageToken: c.formatNextListingToken(request, response)}
}
