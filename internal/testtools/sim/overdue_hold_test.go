package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
)

// startArchivedHold returns a run in which us.hold, for 900 of 1,000, is archived, and the time at which that is due.
func startArchivedHold(t *testing.T, clusterVersion version.Number, regionCount int) (*clockRun, *archiveFixture, time.Duration) {
	r := newClockRun(t, regionCount, func(modified *scenario) { modified.cluster.ClusterVersion = clusterVersion })
	r.openAccounts()
	r.requireWrite(regionUS, pb.Reason_none,
		`{"create_hold": {"account_id": "us.payer", "id": "us.hold", "to": "us.shop", "amount": 900, "timeout": "40s"}}`)
	expiryTime := r.now + 40*time.Second
	r.enableArchive(32<<10, r.random)
	for region := range r.regions {
		r.restartRegion(region, time.Second)
	}
	f := &archiveFixture{apiFixture: apiFixture{r.simulation, t}}
	f.confirmWrites(regionUS, `create_account: {id: "us.filler" currency: "USD"}`)
	f.archiveHistory()
	return r, f, expiryTime
}

// dropRetainedHolds leaves the replicas of us as d572b19 would, which deleted holds without retaining them.
func (f *archiveFixture) dropRetainedHolds() {
	for _, target := range f.listReplicas(regionUS) {
		target.process.host.GetLedger(0).Index.RetainedHolds = lookup.RetainedHolds{}
	}
}

// requireReleasedHold requires that us.hold has expired for the reads and debits of us and eu.
func (r *clockRun) requireReleasedHold(f *archiveFixture) {
	require.Zero(r.t, f.getLeaderLedger(regionUS).Holds.CountOpenHolds())
	for _, region := range []int{regionUS, regionEU} {
		require.Equal(r.t, "0", r.executeOperation(region, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetHeld())
		require.Equal(r.t, "none", r.getOutcome(region, r.formatPayment("withdraw", region, 450)))
	}
}

func TestArchivedHoldExpiresWhileAllStoresAreDown(t *testing.T) {
	r, f, expiryTime := startArchivedHold(t, version.Latest, 2)
	f.failStores(storeDown, regionUS, regionEU)
	f.restartReplicas() // That empties the caches.
	f.dropRetainedHolds()
	r.runFor(expiryTime + time.Second - r.now)
	r.requireReleasedHold(f)
}

// The images of version 5 have only the deadline and the offset of a hold. Until a replica has read the rest, it must not answer.
func TestUpgradeWaitsForAHoldThatOnlyTheStoreHas(t *testing.T) {
	r, f, expiryTime := startArchivedHold(t, version.V5, 2)
	f.failStores(storeDown, regionUS, regionEU)
	f.restartReplicas()
	f.dropRetainedHolds()
	for _, target := range f.listReplicas(regionUS) {
		tree := target.process.host.GetLedger(0).Holds.OpenHolds
		hold, _ := tree.Items.Min()
		tree.Put(hold.OpenHold, nil)
	}
	r.operator.raiseClusterVersion()
	r.runFor(expiryTime + time.Second - r.now)
	require.Contains(t, []string{"DeadlineExceeded", "Unavailable"}, r.getOutcome(regionUS, r.formatPayment("withdraw", regionUS, 200)))
	require.Contains(t, strings.Join(f.listReplicas(regionUS)[0].process.host.ListAlarms(), "\n"), "open holds of an earlier release")

	f.failStores(storeHealthy, regionUS, regionEU)
	r.runFor(10 * time.Second)
	r.requireReleasedHold(f)
}
