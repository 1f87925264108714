package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestDelayedProposalDoesNotReplaceTheMatchRecordThatHasEndedItsCycle(t *testing.T) {
	const thirdRegion = 2
	c := NewFundedCluster(t)
	transfer := NewTransfer(Alice, "bill", Bob, 1)
	transfer.MatchAnyRegion = true
	applyMatch := func(region, replacedRegion uint8) uint8 {
		match := transfer
		match.Refusal, match.MatchedRegion, match.ReplacedRegion = postings.RefusalMatched, region, replacedRegion
		result := c.ApplyWrites(US, match)[0]
		require.Equal(t, ledger.Matched, result.Outcome)
		return result.MatchedRegion
	}
	c.RequireConfirmed(EU, transfer)
	c.Replicate()
	require.EqualValues(t, thirdRegion, applyMatch(thirdRegion, 0))
	require.EqualValues(t, US, applyMatch(US, thirdRegion))
	require.EqualValues(t, EU, c.ApplyWrites(US, transfer)[0].MatchedRegion)
	require.EqualValues(t, EU, applyMatch(US, thirdRegion))
}
