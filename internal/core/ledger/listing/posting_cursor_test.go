package listing_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestPostingCursorReadsInBothDirections(t *testing.T) {
	const postingCount = 2*lookup.AnchorInterval + 5
	c := NewCluster(t)
	c.RequireConfirmed(US, NewOpening(Alice, 1))
	for amount := int64(2); amount <= postingCount; amount++ {
		c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Alice, fmt.Sprint("d", amount), amount, nil))
	}
	for _, test := range []struct {
		startOrdinal                    uint64
		expectedFirst, step, endOrdinal int64
	}{
		{0, 1, 1, postingCount + 1}, {lookup.AnchorInterval, lookup.AnchorInterval, 1, postingCount + 1},
		{0, postingCount, -1, 0}, {lookup.AnchorInterval + 1, lookup.AnchorInterval + 1, -1, 0}, {1, 1, -1, 0}, {postingCount + 9, postingCount, -1, 0},
	} {
		for _, batchSize := range []int{1, 64, 1000} {
			cursor := c.GetReplica(US, Alice).Listings.NewPostingCursor(c.GetKey(US, Alice), test.startOrdinal, test.step < 0)
			for expected := test.expectedFirst; expected != test.endOrdinal; expected += test.step {
				ordinal, record, err := cursor.ReadPosting(batchSize)
				require.NoError(t, err)
				require.Equal(t, [2]int64{expected, expected}, [2]int64{int64(ordinal), record.Amount})
			}
			_, record, err := cursor.ReadPosting(batchSize)
			require.NoError(t, err)
			require.Nil(t, record)
		}
	}
}
