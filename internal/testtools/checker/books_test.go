package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestListingsMustMatchTheFeedAtOrAfterTheirStart(t *testing.T) {
	payment := &pb.Payment{Id: "us.t", AccountId: "us.a", Kind: pb.PaymentKind_transfer, Amount: 9, Payees: []*pb.Payee{{To: "us.b", Amount: 9}}}
	refund := &pb.Payment{Id: "us.r", AccountId: "us.b", Kind: pb.PaymentKind_refund, RelatedId: "us.t", Amount: 1, Payees: []*pb.Payee{{To: "us.a", Amount: 1}}}
	changes := []*pb.Payment{
		{Id: "us.h", AccountId: "us.a", Kind: pb.PaymentKind_hold, Amount: 10},
		{Id: "us.c", AccountId: "us.a", Kind: pb.PaymentKind_capture, RelatedId: "us.h", Amount: 4},
		payment, refund,
	}
	newHolds := func(remaining int64) []*pb.Hold {
		return []*pb.Hold{{Id: "us.h", State: pb.HoldState_open, Remaining: remaining}}
	}
	require.NoError(t, (&HoldListing{"us.a", 0, nil}).checkHolds(changes))
	require.NoError(t, (&HoldListing{"us.a", 1, newHolds(10)}).checkHolds(changes))
	require.NoError(t, (&HoldListing{"us.a", 1, newHolds(6)}).checkHolds(changes))
	require.Error(t, (&HoldListing{"us.a", 1, nil}).checkHolds(changes), "a missing hold")
	require.Error(t, (&HoldListing{"us.a", 2, newHolds(10)}).checkHolds(changes), "a stale hold")
	require.Error(t, (&HoldListing{"us.a", 0, append(newHolds(6), newHolds(6)...)}).checkHolds(changes), "a repeated hold")

	require.NoError(t, (&RefundListing{payment, 3, nil}).checkRefunds(changes))
	require.NoError(t, (&RefundListing{payment, 3, []*pb.Payment{refund}}).checkRefunds(changes))
	require.Error(t, (&RefundListing{payment, 4, nil}).checkRefunds(changes), "a missing refund")
	require.Error(t, (&RefundListing{payment, 3, []*pb.Payment{refund, refund}}).checkRefunds(changes), "a repeated refund")
}
