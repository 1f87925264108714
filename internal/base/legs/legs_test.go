package legs

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// newLegs returns a payer "a" with a fixed leg between two with up_to, and a chain of remainders over "b" and "c".
func newLegs() []*pb.LegOutcome {
	return []*pb.LegOutcome{
		{From: "c", To: "y", RequestedAmount: 1},
		{From: "a", To: "x", RequestedAmount: 10, UpTo: true},
		{From: "a", To: "y", RequestedAmount: 3},
		{From: "a", To: "x", RequestedAmount: 20, UpTo: true},
		{From: "b", To: "x", RemainderOf: new(uint32(3)), UpTo: true},
		{From: "c", To: "x", RemainderOf: new(uint32(4))},
	}
}

func TestAmountsFollowTheOrderOfPayersAndLegs(t *testing.T) {
	list := newLegs()
	payerIDs, cyclicLeg := SortPayers(list)
	require.Equal(t, []string{"a", "b", "c"}, payerIDs)
	require.Equal(t, -1, cyclicLeg)
	for index, step := range []struct {
		expectedDemand Demand
		sum            int64
	}{{Demand{3, 33}, 18}, {Demand{0, 15}, 6}, {Demand{10, 10}, 10}} {
		require.Equal(t, step.expectedDemand, ComputeDemand(list, payerIDs[index]))
		DistributeAmount(list, payerIDs[index], step.sum)
	}
	var amounts []int64
	for _, leg := range list {
		amounts = append(amounts, leg.Amount)
	}
	require.Equal(t, []int64{1, 10, 3, 5, 6, 9}, amounts)
	payees, sum := ListPayees(list, "a")
	require.Equal(t, []*pb.Payee{{To: "x", Amount: 15}, {To: "y", Amount: 3}}, payees)
	require.EqualValues(t, 18, sum)
}

func TestUncoveredLegIsTheFirstFixedOneAboveTheLimit(t *testing.T) {
	require.Equal(t, 2, FindUncoveredLeg(newLegs(), "a", 2))
	require.Equal(t, 0, FindUncoveredLeg(newLegs(), "c", 0))
	require.Equal(t, 5, FindUncoveredLeg(newLegs(), "c", 1))
}
