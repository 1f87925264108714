package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ledger/postings"
)

func newFrozenOpening(accountID string, shares ...int64) Write {
	opening := newOpening(accountID, shares...)
	opening.OpensFrozen = true
	return opening
}

func TestFrozenOpeningIsNeverSpendable(t *testing.T) {
	c := newTestCluster(t)
	results := c.applyWrites(us, newFrozenOpening(alice, 50, 50), newWrite(postings.KindWithdrawal, alice, "w", 1, nil))
	require.Equal(t, pb.Reason_account_frozen, results[1].Refusal)
	c.replicate()
	for region := range testRegionCount {
		c.restartReplica(region, c.getReplica(region, alice).options.Shard)
		postingList, err := c.getReplica(region, alice).Index.ListPostings(c.getKey(region, alice), 1, 10)
		require.NoError(t, err)
		require.Len(t, postingList, 2)
		require.Equal(t, postingList[0].Timestamp, postingList[1].Timestamp, "a cut could separate the opening from its freeze")
		c.requireOutcome(region, newWrite(postings.KindWithdrawal, alice, "w2", 1, nil), pb.Reason_account_frozen)
	}

	// Repeating the opening does not freeze the account again.
	c.requireConfirmed(us, newWrite(postings.KindUnfreeze, alice, "u", 0, nil), newFrozenOpening(alice, 50, 50),
		newWrite(postings.KindWithdrawal, alice, "w3", 1, nil))
}

func TestFrozenIsPartOfTheOpeningBody(t *testing.T) {
	c := newTestCluster(t)
	c.requireConfirmed(us, newFrozenOpening("us.a", 1), newOpening("us.b", 1))
	c.requireOutcome(us, newWrite(postings.KindFreeze, "us.c", "opening-freeze", 0, nil), pb.Reason_account_not_found)
	for _, opening := range []Write{newOpening("us.a", 1), newFrozenOpening("us.b", 1), newFrozenOpening("us.c", 1)} {
		require.Equal(t, Conflict, c.applyWrites(us, opening)[0].Outcome, "%s", opening.AccountID)
	}
}
