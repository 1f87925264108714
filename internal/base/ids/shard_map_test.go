package ids_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
)

func TestSplitKeepsEachAccountInItsShardOrItsChild(t *testing.T) {
	for _, initialCount := range []int{1, 3, 4, 65} {
		for count := initialCount; count <= 8*initialCount; count *= 2 {
			before, after := ids.ShardMap{InitialCount: initialCount, Count: count}, ids.ShardMap{InitialCount: initialCount, Count: 2 * count}
			require.True(t, after.IsValid())
			isUsed := map[int]bool{}
			for index := range after.Count {
				isUsed[after.GetShardOfRange(index)] = true
			}
			require.Len(t, isUsed, after.Count)
			for number := range 2000 {
				accountID := fmt.Sprint("us.", number)
				shard := after.GetShard(accountID)
				require.Equal(t, after.GetShardOfRange(ids.GetShard(accountID, after.Count)), shard)
				if shard >= count {
					shard = after.GetParent(shard)
				}
				require.Equal(t, before.GetShard(accountID), shard)
			}
		}
	}
	for _, invalid := range []ids.ShardMap{{InitialCount: 2, Count: 6}, {InitialCount: 2, Count: 3}, {InitialCount: 2}, {Count: 2}} {
		require.False(t, invalid.IsValid())
	}
}
