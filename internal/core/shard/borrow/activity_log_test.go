package borrow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
)

func TestActivityLogBoundsTheRiseOfABalance(t *testing.T) {
	// The posting at index i has the position i+2. The log starts at position 1 and timestamp 10.
	type posting struct {
		timestamp       cut.Timestamp
		share, change   int64
		arrivalPosition uint64
		followsGrant    bool
	}
	for name, test := range map[string]struct {
		postings []posting
		seen     cut.Timestamp
		expected int64
	}{
		"a waiting debit spends the credit":      {[]posting{{11, 0, 100, 0, false}, {12, 100, -100, 1, false}}, 10, 0},
		"the debit arrives after the credit":     {[]posting{{11, 0, 100, 0, false}, {12, 100, -100, 2, false}}, 10, 100},
		"the debit needs two credits":            {[]posting{{11, 0, 60, 0, false}, {12, 60, 60, 0, false}, {13, 120, -100, 1, false}}, 10, 60},
		"the peer has seen only the credit":      {[]posting{{11, 0, 100, 0, false}, {12, 100, -100, 1, false}}, 11, -100},
		"a grant has taken the credit":           {[]posting{{11, 0, 100, 0, false}, {12, 100, -100, 1, true}}, 10, 100},
		"the peer has seen only the last credit": {[]posting{{13, 0, 100, 0, false}, {11, 100, 50, 0, false}}, 12, 100},
	} {
		t.Run(name, func(t *testing.T) {
			var log activityLog
			log.reset(1, 10)
			for index, added := range test.postings {
				if added.followsGrant {
					log.addIncomingGrant()
				}
				position := uint64(index + 2)
				require.True(t, log.addPosting(&ledger.Activity{Timestamp: added.timestamp, Share: added.share, Change: added.change}, position, 0))
				if added.change < 0 {
					log.advanceDebit(position, added.arrivalPosition)
				}
			}
			rise, isKnown := log.getRise(test.seen, log.getLast().position)
			require.True(t, isKnown)
			require.Equal(t, test.expected, rise)

			log.dropBefore(1)
			_, isKnown = log.getRise(10, log.getLast().position)
			require.False(t, isKnown, "the log no longer reaches back to the timestamp 10")
		})
	}
}
