package server

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func newLeg(payerID string, amount int64) *pb.Leg {
	return &pb.Leg{From: payerID, To: "us.shop", Amount: amount}
}

func newUpToLeg(payerID string, amount int64) *pb.Leg {
	return &pb.Leg{From: payerID, To: "us.shop", Amount: amount, UpTo: true}
}

func newRemainderLeg(payerID string, index uint32) *pb.Leg {
	return &pb.Leg{From: payerID, To: "us.shop", RemainderOf: &index}
}

func TestInvalidTransactionNamesTheField(t *testing.T) {
	var distinctPayers []*pb.Leg
	for index := range 9 {
		distinctPayers = append(distinctPayers, newLeg(fmt.Sprint("us.p", index), 1))
	}
	convertLegs := func(list []*pb.Leg) error {
		return NewConverter(newTestCluster(), 0).ConvertCreateTransaction(&pb.CreateTransactionRequest{Id: "us.t", Legs: list}, new(wire.Request))
	}
	require.NoError(t, convertLegs(slices.Repeat(distinctPayers[:8], 4)))
	require.NoError(t, convertLegs([]*pb.Leg{newUpToLeg("us.a", math.MaxInt64), newUpToLeg("us.a", math.MaxInt64), newLeg("us.a", 1)}))
	for expectedPattern, list := range map[string][]*pb.Leg{
		`legs length 0`:                            nil,
		`legs length 33`:                           slices.Repeat(distinctPayers[:1], 33),
		`legs\[8\]\.from .* 8 payers`:              distinctPayers,
		`legs\[0\]\.from`:                          {nil},
		`legs\[1\]\.from "xx.a"`:                   {newLeg("us.a", 1), newLeg("xx.a", 1)},
		`legs\[0\]\.to ""`:                         {{From: "us.a", Amount: 1}},
		`legs\[0\]\.to .* differ`:                  {newLeg("us.shop", 1)},
		`legs\[0\]\.amount 0`:                      {newUpToLeg("us.a", 0)},
		`legs\[1\]\.amount 1: the sum`:             {newLeg("us.a", math.MaxInt64), newLeg("us.a", 1)},
		`legs\[2\]\.amount \d+: the sum`:           {newUpToLeg("us.a", math.MaxInt64), newLeg("us.b", 1), newRemainderLeg("us.b", 0)},
		`legs\[1\]\.amount 2: set either`:          {newUpToLeg("us.a", 5), {From: "us.b", To: "us.shop", Amount: 2, RemainderOf: new(uint32(0))}},
		`legs\[0\]\.remainder_of 0: expected`:      {newRemainderLeg("us.a", 0)},
		`legs\[1\]\.remainder_of 0: expected`:      {newLeg("us.a", 5), newRemainderLeg("us.b", 0)},
		`legs\[2\]\.remainder_of 0: .* already`:    {newUpToLeg("us.a", 5), newRemainderLeg("us.b", 0), newRemainderLeg("us.c", 0)},
		`legs\[1\]\.remainder_of 0: .* on its own`: {newUpToLeg("us.a", 5), newRemainderLeg("us.a", 0)},
		`legs\[3\]\.remainder_of 1: .* on its own`: {newUpToLeg("us.a", 5), newUpToLeg("us.b", 5), newRemainderLeg("us.b", 0), newRemainderLeg("us.a", 1)},
	} {
		require.Regexp(t, expectedPattern, convertLegs(list))
	}
}

func TestReplayOfATransactionTakesItsAmountsFromTheAnswer(t *testing.T) {
	convertAmounts := func(amounts ...int64) (*wire.Request, error) {
		answer, request := &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: 1, Transaction: new(pb.Transaction)}, new(wire.Request)
		for _, amount := range amounts {
			answer.Transaction.Legs = append(answer.Transaction.Legs, &pb.LegOutcome{Amount: amount})
		}
		return request, NewConverter(newTestCluster(), 0).ConvertReplay(&pb.AnsweredWrite{Answer: answer, Request: &pb.Operation{
			Request: &pb.Operation_CreateTransaction{CreateTransaction: &pb.CreateTransactionRequest{
				Id: "us.t", Legs: []*pb.Leg{newUpToLeg("us.a", 5), newRemainderLeg("us.b", 0)},
			}},
		}}, request)
	}
	request, err := convertAmounts(2, 3)
	require.NoError(t, err)
	require.Equal(t, []int64{2, 3}, []int64{request.Terms.Transaction.Legs[0].Amount, request.Terms.Transaction.Legs[1].Amount})
	for expectedText, amounts := range map[string][]int64{"legs length 0": nil, "legs[0].amount 6": {6, 0}, "legs[1].amount 2": {2, 2}} {
		_, err := convertAmounts(amounts...)
		require.ErrorContains(t, err, "answer.transaction."+expectedText)
	}
}
