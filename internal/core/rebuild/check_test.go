package rebuild_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
)

func listFailures(c *Cluster) []string {
	var checks []rebuild.ShardCheck
	for _, target := range c.Replicas[US] {
		check, err := rebuild.CheckShard(target.Ledger)
		require.NoError(c.T, err)
		checks = append(checks, check)
	}
	return rebuild.ListFailures(checks)
}

func TestChecksFindMoneyAndHeldAmountsWithoutACause(t *testing.T) {
	c := NewOpenedCluster(t)
	c.RequireConfirmed(US, NewTransfer(Payer, "a", FarPayee, 30), NewHold(Payer, "hold", FarPayee, 50))
	require.Empty(t, listFailures(c))

	source := c.GetReplica(US, Payer)
	appendPosting := func(kind postings.Kind, amount int64, detail []byte) {
		require.NoError(t, source.AppendPosting(&postings.Posting{Kind: kind, Timestamp: c.Now + 1000, Account: c.GetKey(US, Payer), Amount: amount, Detail: detail}))
	}
	appendPosting(postings.KindCredit, 7, []byte(FarPayee))
	require.Equal(t, []string{"the balances in USD differ from the net inflow by 7"}, listFailures(c))
	appendPosting(postings.KindSummaryDebit, 7, (&postings.SummaryDetail{Held: -20}).EncodeFields())
	require.Equal(t, []string{`on shard 0, the held amounts of 1 accounts differ from their open holds, that of "` + Payer + `" by -20`}, listFailures(c))
}

func TestCutsOfDifferentHistoriesAreAnError(t *testing.T) {
	first, second := NewOpenedCluster(t), NewOpenedCluster(t)
	second.Now += 1000
	first.ApplyCut(US)
	second.ApplyCut(US)
	require.ErrorContains(t, runRounds(newRebuilders(t, first.ReadStream(US, 0), second.ReadStream(US, 1))), "disagree on cut 1")
}

// A restore of all regions skips cut numbers. The copy of shard 0 ends before that.
func TestShardCatchesUpAcrossSkippedCutNumbers(t *testing.T) {
	c := NewOpenedCluster(t)
	c.ApplyCut(US)
	lengths := StreamLengths{c.GetStreamLengths()[0], WholeStream}
	for _, target := range c.Replicas[US] {
		target.History.OverrideCut(10, &target.History.GetCut().Vector)
	}
	c.ApplyCut(US)
	c.RestoreRegion(lengths)
	for _, target := range c.Replicas[US] {
		require.EqualValues(t, 11, target.History.GetCut().Number)
	}
}
