package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/ledger/postings"
)

// Each restart loses the index's memtable, so it must restore the anchors of postings that the image already includes.
func TestPostingsAreListedByOrdinalAfterRestarts(t *testing.T) {
	for _, restartInterval := range []int64{7, 45, 140} {
		c := newTestCluster(t)
		c.requireConfirmed(us, newOpening("us.a", 1))
		const postingCount = 5*anchorInterval + 3
		for ordinal := int64(2); ordinal <= postingCount; ordinal++ {
			c.requireConfirmed(us, newWrite(postings.KindDeposit, "us.a", fmt.Sprint(ordinal), ordinal, nil))
			replica := c.getReplica(us, "us.a")
			require.NoError(t, replica.Files.RunBackgroundWork())
			require.NoError(t, replica.scheduler.RunAll())
			if ordinal%restartInterval == 0 {
				c.restartReplica(us, replica.options.Shard)
			}
		}
		for ordinal := uint64(1); ordinal <= postingCount; ordinal++ {
			records, err := c.getReplica(us, "us.a").Index.ListPostings(c.getKey(us, "us.a"), ordinal, 1)
			require.NoError(t, err)
			require.EqualValues(t, ordinal, records[0].Amount)
		}
	}
}
