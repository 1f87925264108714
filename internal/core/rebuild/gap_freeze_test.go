package rebuild_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// receiveStreamOfEU makes us apply all postings of eu, and sends nothing to eu.
func receiveStreamOfEU(c *Cluster) {
	c.ApplyCut(EU)
	for shard, target := range c.Replicas[US] {
		start := target.History.GetReceiveCursor(EU)
		c.ApplyEntry(target, ledger.AppendReplicate(nil, EU, stream.Batch{Start: start, Records: c.ReadStream(EU, shard)[start.Offset:]}))
	}
	c.ApplyCut(US)
}

// With some amounts, grants fill the space of the lost marker, so that no padding or summary precedes the kept record.
func TestKeptRecordAfterOnlyGrantsFollowsItsLostCut(t *testing.T) {
	remoteID := FindIDOnShard("eu.new", 0)
	for _, opensAccount := range []bool{false, true} {
		for amountBits := 0; amountBits < 60; amountBits += 8 {
			for _, grantees := range [][]string{{Payer}, {Payer, NearPayee}} {
				t.Run(fmt.Sprint(opensAccount, amountBits, grantees), func(t *testing.T) {
					c, expectedFreezeCount, accountID := NewCluster(t), 0, Payer
					c.RequireConfirmed(US, NewOpening(Payer, 1<<60), NewOpening(NearPayee, 1<<60))
					c.Replicate()
					kind, cause := postings.KindUnfreezeAll, NewWrite(postings.KindFreeze, Payer, "freeze", 0, nil)
					if opensAccount {
						kind, cause, expectedFreezeCount, accountID = postings.KindFreeze, NewOpening(remoteID, 0), 1, remoteID
					}
					c.RequireConfirmed(EU, cause)
					receiveStreamOfEU(c)
					c.RequireConfirmed(US, NewWrite(kind, accountID, "kept", 0, nil))
					for _, grantee := range grantees {
						c.GrantRights(US, grantee, 1<<amountBits)
					}
					c.RestoreFromNetChanges(c.SendAsNetChanges(), 0)
					c.Replicate()
					for region := range RegionCount {
						freezes, err := c.GetReplica(region, accountID).Freezes.ListFreezes(c.GetKey(region, accountID))
						require.NoError(t, err)
						require.Len(t, freezes, expectedFreezeCount, "region %d", region)
					}
				})
			}
		}
	}
}
