package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestRefundListingContinuesAfterAPageThatEndedEarly(t *testing.T) {
	request := &wire.Request{
		Operation: wire.Operation_LIST_REFUNDS, Account: "us.a", Terms: &wire.Terms{RelatedId: "us.order"}, PageSize: 10,
		Listing: &wire.ListingPosition{RefundCount: 5},
	}
	response := submitAndAnswer(newLeaderlessRouter(), request, map[wire.Operation]*wire.Response{
		wire.Operation_GET_PAYMENT:  {Payment: &pb.Payment{Status: pb.Status_confirmed, Payees: []*pb.Payee{{To: "us.b"}}}},
		wire.Operation_READ_REFUNDS: {Listing: &wire.ListingPage{Refunds: []*pb.Payment{{}, {}}, Next: new(wire.ListingPosition)}},
	})
	require.Len(t, response.GetListing().GetRefunds(), 2)
	require.EqualValues(t, 7, response.GetListing().GetNext().GetRefundCount())
}
