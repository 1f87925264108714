package lookup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
)

func TestOnlyTheEarliestOfCrossedHoldsIsKnownAsSuch(t *testing.T) {
	for _, isScanned := range []bool{false, true} {
		for _, regions := range [][]int{{US, EU}, {EU, US}} {
			t.Run(fmt.Sprintf("isScanned=%t, regions=%v", isScanned, regions), func(t *testing.T) {
				c := newUnarchivedCluster(t, version.Latest)
				c.Replicate()
				if !isScanned {
					c.ArchiveHistory(US)
				}
				name := c.MintName()
				write := NewHold(Alice, name, Bob, 10)
				write.MatchAnyRegion = true
				for _, region := range regions {
					c.Now += 1000
					c.RequireConfirmed(region, write)
				}
				isEarliest := func() bool {
					var hold lookup.Hold
					index := &c.GetShard(US).Index
					found, err := index.FindHold([]byte(Alice), US, []byte(name), &hold)
					require.NoError(t, err)
					require.True(t, found)
					return index.IsEarliestCopy(&hold.Record, c.GetShard(US).History.GetLifecycles())
				}
				require.False(t, isEarliest(), "the history of eu has not arrived")
				c.Replicate()
				c.ArchiveHistory(US)
				c.ClearCache(US)
				require.Equal(t, regions[0] == US, isEarliest())
			})
		}
	}
}
