package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// The net change that eu relays to shard 0 of sa overlaps staged deposits, whose account sa has not opened yet. No cut applies that opening
// while shard 1 has a staged net change. So eu must backfill the overlap from sa, and start its net change again after it.
func TestRelayRestartsANetChangeWhoseOverlapNeedsAnOpening(t *testing.T) {
	t.Parallel()
	const depositCount = 60
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r := startScriptedRun(t, Options{
		Seed: 1, Workload: spec, AccountCount: 10, Rate: 1, RegionCount: 3, NodeCount: 3, ShardCount: 1, SplitsShards: true,
	}, func(s *scenario) { s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 512, time.Nanosecond })
	f, split := apiFixture{r.simulation, t}, r.operator.split
	split.addNodes()
	split.prepareSplit()
	split.commitSplit()
	split.waitUntilFinished()
	r.runFor(2 * time.Second)
	var accountIDs [2]string
	for index := 0; slices.Contains(accountIDs[:], ""); index++ {
		accountID := fmt.Sprint("us.late", index)
		accountIDs[ids.ShardMap{InitialCount: 1, Count: 2}.GetShard(accountID)] = accountID
	}
	sendDeposits := func(count int) {
		for index := range count * len(accountIDs) {
			f.confirmWrites(regionUS, fmt.Sprintf(`deposit {account_id: %q id: %q amount: 1}`, accountIDs[index%2], r.mintOrderedID(regionUS)))
		}
	}

	var stopped []*node
	for _, id := range r.regions[regionSA].placement[1] {
		stopped = append(stopped, r.regions[regionSA].nodes[id.Index()])
	}
	killProcesses(stopped...)
	for _, accountID := range accountIDs {
		f.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD"}`, accountID))
	}
	r.runFor(400 * time.Millisecond)
	r.isolateRegion(regionEU)
	r.runFor(200 * time.Millisecond)
	sendDeposits(5)
	r.runFor(200 * time.Millisecond)
	r.blockLinks(regionUS, regionSA)
	r.runFor(testPartitionDuration)
	sendDeposits(depositCount - 5)

	// eu applies the net changes of both shards, and gets no backfill from us.
	r.network.dropsBackfill = true
	r.changeLinkBlocks(-1, regionUS, []int{regionEU})
	readBalances := func(region int) (balances []string) {
		for _, accountID := range accountIDs {
			for _, account := range r.callNode(r.drawServer(region), &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: accountID}).GetAccounts() {
				balances = append(balances, account.Balance)
			}
		}
		return balances
	}
	expected := []string{fmt.Sprint(depositCount), fmt.Sprint(depositCount)}
	r.runFor(convergenceLimit)
	require.Equal(t, expected, readBalances(regionEU))
	r.blockLinks(regionUS, regionEU)
	startProcesses(stopped...)
	r.runFor(3 * time.Second)

	r.changeLinkBlocks(-1, regionEU, []int{regionSA})
	r.runUntil(convergenceLimit, func() bool { return r.sumCounter("nets_with_overlap") > 0 })
	require.Positive(t, r.sumCounter("nets_with_overlap"))
	r.runFor(time.Second)
	require.Empty(t, readBalances(regionSA), "sa has applied an opening, so the overlap did not need one")
	r.network.dropsBackfill = false
	r.runFor(convergenceLimit)
	require.Equal(t, expected, readBalances(regionSA))
	require.Positive(t, r.sumCounter("nets_restarted"))
}
