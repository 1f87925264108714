package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestFeedPositionHoldsEveryIndex(t *testing.T) {
	record, replaced := postings.Record{Posting: postings.Posting{Timestamp: 5}}, postings.Record{Posting: postings.Posting{Timestamp: 6}}
	for _, index := range []uint64{1, 1<<43 - 1, 1 << 43, 1 << 44, 1<<postings.LinkBits - 1} {
		require.Equal(t, index, getFeedIndex(newFeedPosition(index, &record)))
		require.NotEqual(t, newFeedPosition(index, &record), newFeedPosition(index, &replaced))
	}
}
