package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// The stream of eu has an unfreeze before its freeze, which is the order in which replacements can deliver them.
func TestCommittedCutPostponesAnUnfreezeOnlyFromVersion5(t *testing.T) {
	for number, expectedFreezeCount := range map[version.Number]int{version.V4: 1, version.V5: 0} {
		c := NewClusterAtVersion(t, number)
		c.RequireConfirmed(US, NewOpening(Payer, 10))
		c.Replicate()
		origin, key := c.GetReplica(EU, Payer), c.GetKey(EU, Payer)
		timestamp := origin.GetClock() + 1
		require.NoError(t, origin.AppendPosting(&postings.Posting{
			Kind: postings.KindUnfreeze, Timestamp: timestamp, Account: key, PaymentName: postings.NewName([]byte("unfreeze")),
			Derived: postings.EncodeFreezeList([]postings.Freeze{{Origin: EU, Timestamp: timestamp + 1, Name: "freeze"}}),
		}))
		require.NoError(t, origin.AppendPosting(&postings.Posting{
			Kind: postings.KindFreeze, Timestamp: timestamp + 1, Account: key, PaymentName: postings.NewName([]byte("freeze")), Derived: postings.EncodeFreezeList(nil),
		}))
		c.Now = timestamp + 10
		c.Replicate()
		freezes, err := c.GetReplica(US, Payer).Freezes.ListFreezes(key)
		require.NoError(t, err)
		require.Len(t, freezes, expectedFreezeCount, "version %d", number)
	}
}
