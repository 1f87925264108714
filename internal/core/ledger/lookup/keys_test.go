package lookup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Each restart loses the index's memtable, so it must restore the anchors of postings that the image already includes.
func TestPostingsAreListedByOrdinalAfterRestarts(t *testing.T) {
	for _, restartInterval := range []int64{7, 45, 140} {
		c := NewCluster(t)
		c.RequireConfirmed(US, NewOpening("us.a", 1))
		const postingCount = 5*lookup.AnchorInterval + 3
		for ordinal := int64(2); ordinal <= postingCount; ordinal++ {
			c.RequireConfirmed(US, NewWrite(postings.KindDeposit, "us.a", fmt.Sprint(ordinal), ordinal, nil))
			replica := c.GetReplica(US, "us.a")
			require.NoError(t, replica.Files.RunBackgroundWork())
			require.NoError(t, replica.Scheduler.RunAll())
			if ordinal%restartInterval == 0 {
				c.RestartReplica(US, replica.Options.Shard)
			}
		}
		for ordinal := uint64(1); ordinal <= postingCount; ordinal++ {
			records, err := c.GetReplica(US, "us.a").Index.ListPostings(c.GetKey(US, "us.a"), ordinal, 1)
			require.NoError(t, err)
			require.EqualValues(t, ordinal, records[0].Amount)
		}
	}
}
