package transaction_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// The remainder of us.b is unknown while us.a has yielded. A request for us.c at that time would have the whole target of us.b,
// and its refusal would be final although the payers have enough.
func TestDeciderRequestsNoRemainderBehindAPayerThatHasYielded(t *testing.T) {
	f := startDeciderWithLegs(t, []*pb.LegOutcome{
		{From: "us.a", To: "us.x", RequestedAmount: 100, UpTo: true},
		{From: "us.b", To: "us.x", RemainderOf: new(uint32(0)), UpTo: true},
		{From: "us.c", To: "us.x", RemainderOf: new(uint32(1))},
	})
	f.grantReservation("us.a", 10, 0)
	f.advanceTime(time.Second)
	require.Equal(t, []string{"RESERVE us.a 100", "RESERVE us.b 90", "RELEASE_RESERVATION us.a 0"}, f.takeCalls())

	f.grantReservation("us.b", 50, 0)
	require.Equal(t, []string{"RESERVE us.a 100"}, f.takeCalls())
	f.grantReservation("us.a", 10, 0)
	require.Equal(t, []string{"RESERVE us.c 40"}, f.takeCalls())
	f.grantReservation("us.c", 40, 0)
	require.EqualValues(t, 40, f.decision.Transaction.Legs[2].Amount)
}
