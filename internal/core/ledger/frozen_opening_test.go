package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func newFrozenOpening(accountID string, shares ...int64) ledger.Write {
	opening := NewOpening(accountID, shares...)
	opening.OpensFrozen = true
	return opening
}

func TestFrozenOpeningIsNeverSpendable(t *testing.T) {
	c := NewCluster(t)
	results := c.ApplyWrites(US, newFrozenOpening(Alice, 50, 50), NewWrite(postings.KindWithdrawal, Alice, "w", 1, nil))
	require.Equal(t, pb.Reason_account_frozen, results[1].Refusal)
	c.Replicate()
	for region := range RegionCount {
		c.RestartReplica(region, c.GetReplica(region, Alice).Options.Shard)
		postingList, err := c.GetReplica(region, Alice).Index.ListPostings(c.GetKey(region, Alice), 1, 10)
		require.NoError(t, err)
		require.Len(t, postingList, 2)
		require.Equal(t, postingList[0].Timestamp, postingList[1].Timestamp, "a cut could separate the opening from its freeze")
		c.RequireOutcome(region, NewWrite(postings.KindWithdrawal, Alice, "w2", 1, nil), pb.Reason_account_frozen)
	}

	// Repeating the opening does not freeze the account again.
	c.RequireConfirmed(US, NewWrite(postings.KindUnfreeze, Alice, "u", 0, nil), newFrozenOpening(Alice, 50, 50),
		NewWrite(postings.KindWithdrawal, Alice, "w3", 1, nil))
}

func TestFrozenIsPartOfTheOpeningBody(t *testing.T) {
	c := NewCluster(t)
	c.RequireConfirmed(US, newFrozenOpening("us.a", 1), NewOpening("us.b", 1))
	c.RequireOutcome(US, NewWrite(postings.KindFreeze, "us.c", "opening-freeze", 0, nil), pb.Reason_account_not_found)
	for _, opening := range []ledger.Write{NewOpening("us.a", 1), newFrozenOpening("us.b", 1), newFrozenOpening("us.c", 1)} {
		require.Equal(t, ledger.Conflict, c.ApplyWrites(US, opening)[0].Outcome, "%s", opening.AccountID)
	}
}

// The record is that of a successor below version 7, and the opening is replayed in the region of the account's prefix.
func TestReplayedUnfreezeLiftsAnOpeningFreezeOfAnotherPrefix(t *testing.T) {
	c := NewOpenedCluster(t)
	lost := c.LoseWrites(newFrozenOpening("us.carol", 500), NewWrite(postings.KindUnfreeze, "us.carol", "u", 0, nil))
	lost[1].Answer.LiftedFreezes = []postings.Freeze{{Origin: EU, Name: "opening-freeze"}}
	c.RequireReplay(pb.ReplayOutcome_applied, lost...)
	require.False(t, c.GetAccount(US, "us.carol").Frozen)
	c.RequireReplay(pb.ReplayOutcome_skipped, lost...)
}
