package lookup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func listHoldItems(target *Replica) (items []string) {
	target.Holds.OpenHolds.VisitStates(postings.OpenHold{}, func(hold postings.OpenHold, state holds.State) bool {
		items = append(items, fmt.Sprintf("%v %x", hold, state))
		return true
	})
	return items
}

func TestHoldStatesOfAnEarlierImageAreReadOnce(t *testing.T) {
	for _, isRetained := range []bool{true, false} {
		t.Run(fmt.Sprint("retained: ", isRetained), func(t *testing.T) {
			c := archiveEarlyHoldsAtVersion(t, version.V5)
			expected, shard := listHoldItems(c.GetShard(US)), c.GetShard(US).GetShard()
			c.RestartReplica(US, shard)
			target := c.GetShard(US)
			require.False(t, target.Holds.OpenHolds.HasAllStates(), "the image must be one that version 5 reads")
			if c.Stores[US].IsDown = true; !isRetained {
				dropRetainedHolds(c)
				require.Error(t, c.RepeatAfterMisses(target.LoadHoldStates))
				c.Stores[US].IsDown = false
				c.ClearCache(US)
			}
			for !target.Holds.OpenHolds.HasAllStates() {
				require.NoError(t, c.RepeatAfterMisses(target.LoadHoldStates))
			}
			require.Equal(t, expected, listHoldItems(target))

			c.Stores[US].IsDown = false
			c.ApplyEntry(target, ledger.AppendVersion(c.StartEntry(), version.V6))
			AddDeposits(c, 1)
			c.FinishBackgroundWork(US)
			c.ClearCache(US)
			c.Stores[US].IsDown = true
			c.RestartReplica(US, shard)
			require.Equal(t, expected, listHoldItems(c.GetShard(US)))
			dropRetainedHolds(c)
			expireHolds(t, c)
			require.Zero(t, c.GetAccount(US, Alice).Held)
		})
	}
}

// An offline tool applies entries without loading the states first.
func TestEntryOfVersion6LoadsTheMissingHoldStates(t *testing.T) {
	c := archiveEarlyHoldsAtVersion(t, version.V5)
	original := c.GetShard(US)
	c.RestartReplica(US, original.GetShard())
	restarted, upgrade := c.GetShard(US), ledger.AppendVersion(c.StartEntry(), version.V6)
	c.ApplyEntry(original, upgrade)
	c.ApplyEntry(restarted, upgrade)
	c.Now += uint64(HoldTimeout)
	expiries := c.AppendDueExpiries(original, c.StartEntry(), c.Now, earlyHoldCount)
	c.ApplyEntry(original, expiries)
	c.ApplyEntry(restarted, expiries)
	require.Zero(t, c.GetAccount(US, Alice).Held)
	require.Equal(t, original.EncodeState(), restarted.EncodeState())
}

func TestExpiryFromMemoryPostsTheBytesOfVersion5(t *testing.T) {
	earlier, current := archiveEarlyHoldsAtVersion(t, version.V5), archiveEarlyHolds(t)
	for _, c := range []*ArchivingCluster{earlier, current} {
		expireHolds(t, c)
		require.Zero(t, c.GetAccount(US, Alice).Held)
	}
	require.Equal(t, earlier.GetShard(US).History.GetStreamEnd(US), current.GetShard(US).History.GetStreamEnd(US))
}
