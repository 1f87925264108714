package sim

import (
	"testing"
	"time"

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

// readPastLastChange returns a reader whose final time has passed all its changes.
func readPastLastChange(t *testing.T, s *simulation, region int) *feedReader {
	s.runFor(3 * time.Second)
	feed := &feedReader{s: s, region: region}
	feed.readToEnd()
	require.True(t, feed.finalTime.After(feed.changes[len(feed.changes)-1].GetTime().AsTime()))
	return feed
}

func requireRewindOverLastChange(t *testing.T, feed *feedReader) {
	expectedCount := len(feed.changes) - 1
	feed.s.runFor(3 * time.Second)
	require.NoError(t, feed.s.catchFailure(func() { feed.checkRewind(feed.region) }))
	require.EqualValues(t, expectedCount, feed.s.counters["sim_feed_changes_kept_by_rewinds"])
}

func TestRewindPrecedesAFinalChangeThatIsSummarized(t *testing.T) {
	t.Parallel()
	f := startAPIFixture(t, "us", "sa", func(s *scenario) { s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 64, time.Nanosecond })
	f.confirmWrites(regionUS, `create_account {id: "us.a" currency: "USD" opening_balance: 9000}`, `create_account {id: "us.b" currency: "USD"}`)
	f.runFor(3 * time.Second)
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionUS}}
	loss.changeIsolation(1)
	f.confirmWrites(regionUS, `transfer {account_id: "us.a" id: "us.t" to: "us.b" amount: 500}`)
	f.runFor(5 * time.Second)
	loss.changeIsolation(-1)
	f.waitForCounterIncrease("nets_applied")
	loss.changeIsolation(1)
	feed := readPastLastChange(t, f.simulation, regionUS)
	for _, lost := range f.regions[regionUS].nodes {
		lost.cutPower()
	}
	loss.changeIsolation(-1)
	report, _ := f.restoreRegion(regionUS, nil)
	require.Len(t, report.SummarizedPeriods, 1)
	f.waitUntilRecovered()
	requireRewindOverLastChange(t, feed)
}

func TestRewindPrecedesAFinalChangeThatABackupLacks(t *testing.T) {
	t.Parallel()
	f := startSourceFixture(t)
	f.runFor(3 * time.Second)
	archive := f.takeBackup()
	requireConfirmed(t, f.callNode(f.drawServer(regionUS), newBillRequest()), false)
	feed := readPastLastChange(t, f.simulation, regionUS)
	f.restoreAllRegions(f.cluster, archive)
	requireRewindOverLastChange(t, feed)
}
