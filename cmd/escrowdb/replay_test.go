package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/operator/replay"
)

func TestReplayFailsAfterListingAnInferredForwarding(t *testing.T) {
	report := &replay.Report{Counts: map[string]int{"applied": 2}, InferredForwardings: []replay.InferredForwarding{
		{Region: "us", Account: "us.frozen", Successor: "us.next", Amount: 70, DeficitAccount: "us.payer"},
	}}
	require.True(t, report.HasAllAnsweredWrites(), "the region must be able to open")
	for asJSON, expected := range map[bool]string{false: "us us.frozen us.next 70 us.payer", true: `"successor": "us.next", "amount": "70"`} {
		var output strings.Builder
		require.ErrorContains(t, printReplayReport(&output, &apiFlags{asJSON: asJSON}, report), "1 listed forwarding transfers")
		require.Contains(t, strings.Join(strings.Fields(output.String()), " "), expected)
	}
}
