package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

func TestFollowerListsTheBalancesAtAnArchivedTime(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	// No account but the filler has an entry after the last of the payee.
	entries := f.statements[regionEU].GetEntries()
	lister := f.newAccountLister(regionEU, entries[len(entries)-1].GetTime().AsTime(), checker.Partition{}, 100)
	fetchCount := f.sumCounter(regionEU, "archive_reads")
	lister.readToEnd()
	balances := map[string]string{}
	for _, page := range lister.listing.Pages {
		require.True(t, page.GetFinal())
		for _, account := range page.GetAccounts() {
			balances[account.GetId()] = account.GetBalance()
		}
	}
	require.Equal(t, map[string]string{"us.payee": "60", "us.filler": "0", "us.payer": "9970", "eu.payer": "9970"}, balances)
	require.Greater(t, f.sumCounter(regionEU, "archive_reads"), fetchCount)
	require.EqualValues(t, len(lister.listing.Pages), f.sumCounter(regionEU, "follower_pages"))
}
