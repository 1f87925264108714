package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestLegAmountsAreParsedAsTheyArePrinted(t *testing.T) {
	for _, text := range []string{"5", "up-to:5", "remainder-of:0", "up-to:remainder-of:3"} {
		legs, err := parseLegs([]string{"us.a", "us.b", text})
		require.NoError(t, err)
		require.Equal(t, text, formatRequestedAmount(&pb.LegOutcome{RequestedAmount: legs[0].Amount, UpTo: legs[0].UpTo, RemainderOf: legs[0].RemainderOf}))
	}
	for _, text := range []string{"", "0", "12.50", "up-to:", "remainder-of:-1", "remainder-of:up-to:1"} {
		_, err := parseLegs([]string{"us.a", "us.b", "1", "us.c", "us.b", text})
		require.ErrorContains(t, err, "AMOUNT of leg 1", text)
	}
}
