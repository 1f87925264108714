package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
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

// startOverdueHold returns a run in which us.hold, for 900 of 1,000, is due, and the store of us is down. The replicas lack the hold, like
// those that have just been upgraded from the last release.
func startOverdueHold(t *testing.T, clusterVersion version.Number, regionCount int) *clockRun {
	r, f, expiryTime := startArchivedHold(t, clusterVersion, regionCount)
	f.failStores(storeDown, regionUS)
	f.restartReplicas() // That empties the caches.
	for _, target := range f.listReplicas(regionUS) {
		target.process.host.GetLedger(0).Index.RetainedHolds = lookup.RetainedHolds{}
	}
	r.runFor(expiryTime + 2*time.Second - r.now)
	require.Equal(t, 1, f.getLeaderLedger(regionUS).Holds.CountOpenHolds())
	require.Equal(t, clusterVersion, f.getLeaderLedger(regionUS).GetVersion())
	return r
}

func TestHoldThatCannotExpireCausesNoWrongAnswer(t *testing.T) {
	for _, clusterVersion := range []version.Number{version.V4, version.V5} {
		t.Run(fmt.Sprint(clusterVersion), func(t *testing.T) {
			r := startOverdueHold(t, clusterVersion, 2)
			retryable := []string{"DeadlineExceeded", "Unavailable"}
			for _, region := range []int{regionUS, regionEU} {
				require.Contains(t, retryable, r.getOutcome(region, r.formatPayment("withdraw", region, 200)), "region %d", region)
				require.Equal(t, "none", r.getOutcome(region, r.formatPayment("withdraw", region, 10)))
			}
			const localDebit = `{"withdraw": {"account_id": "us.payer", "id": "us.local", "amount": 200, "local_only": true}}`
			require.Contains(t, retryable, r.getOutcome(regionUS, localDebit))
			for _, operation := range []wire.Operation{wire.Operation_GET_ACCOUNT, wire.Operation_GET_HOLD, wire.Operation_LIST_HOLDS} {
				request := &wire.Request{Operation: operation, Account: "us.payer", PageSize: 10, Terms: &wire.Terms{RelatedId: "us.hold"}}
				require.ErrorContains(t, server.ConvertError(r.callNode(r.drawServer(regionUS), request)), "past its expire_time", operation)
				if clusterVersion >= version.V5 {
					require.ErrorContains(t, server.ConvertError(r.callNode(r.drawServer(regionEU), proto.CloneOf(request))), "past its expire_time", operation)
				}
			}
			if clusterVersion >= version.V5 {
				require.ErrorContains(t, server.ConvertError(r.callNode(r.drawServer(regionEU), newSnapshotRequest("us.payer"))), "past its expire_time")
				require.NoError(t, server.ConvertError(r.callNode(r.drawServer(regionEU), newSnapshotRequest("us.shop"))))
				require.Equal(t, "insufficient_funds", r.getOutcome(regionEU, `{"withdraw": {"account_id": "us.shop", "id": "eu.other", "amount": 1}}`))
			}

			r.regions[regionUS].store.fault = storeHealthy
			r.runFor(5 * time.Second)
			r.requireHoldState("us.hold", pb.HoldState_expired)
			request := &wire.Request{Operation: wire.Operation_GET_HOLD, Account: "us.payer", Terms: &wire.Terms{RelatedId: "us.hold"}}
			require.Equal(t, pb.HoldState_expired, r.callNode(r.drawServer(regionEU), request).GetHold().GetState())
			require.Equal(t, "none", r.getOutcome(regionUS, localDebit))
			require.Equal(t, "insufficient_funds", r.getOutcome(regionEU, r.formatPayment("withdraw", regionEU, 800)))
		})
	}
}

func TestRegionWithoutTheLinkStatusShowsNoOverdueHold(t *testing.T) {
	readHold := func(r *clockRun) *wire.Response {
		return r.callNode(r.drawServer(regionEU), &wire.Request{Operation: wire.Operation_GET_HOLD, Account: "us.payer", Terms: &wire.Terms{RelatedId: "us.hold"}})
	}
	t.Run("at version 4", func(t *testing.T) {
		hold := readHold(startOverdueHold(t, version.V4, 2)).GetHold()
		knownbugs.ExpectFailure(t, "overdue-hold-open-in-other-regions", func(t require.TestingT) { require.NotEqual(t, pb.HoldState_open, hold.GetState()) })
	})
	t.Run("without a direct link", func(t *testing.T) {
		r := startOverdueHold(t, version.V5, 3)
		for _, path := range r.listLinksBetween(r.regions[regionUS], r.regions[regionEU]) {
			path.blocked++
		}
		r.runFor(5 * time.Second)
		require.ErrorContains(t, server.ConvertError(readHold(r)), "past its expire_time")
		require.NoError(t, server.ConvertError(r.callNode(r.drawServer(regionEU), newSnapshotRequest("us.shop"))))

		r.regions[regionUS].store.fault = storeHealthy
		r.runFor(5 * time.Second)
		require.Equal(t, pb.HoldState_expired, readHold(r).GetHold().GetState())
	})
	t.Run("in a partition", func(t *testing.T) {
		r := startOverdueHold(t, version.V5, 3)
		for _, other := range r.regions[regionUS+1:] {
			for _, path := range r.listLinksBetween(r.regions[regionUS], other) {
				path.blocked++
			}
		}
		r.runFor(5 * time.Second)
		require.NoError(t, server.ConvertError(readHold(r)))
	})
}

// The leader cannot know yet whether the store will answer.
func TestReadsWhileAnExpiryWaitsForASlowStore(t *testing.T) {
	blockLinksFromUS := func(r *clockRun, regions ...int) {
		for _, region := range regions {
			for _, path := range r.listLinksBetween(r.regions[regionUS], r.regions[region]) {
				path.blocked++
			}
		}
	}
	// startReads returns the responses to reads in us and eu, which are nil until they arrive.
	startReads := func(t *testing.T, blockedRegions ...int) (*clockRun, []*wire.Response) {
		r, f, expiryTime := startArchivedHold(t, version.V5, 3)
		r.regions[regionUS].store.minDelay = 3 * time.Second
		f.restartReplicas() // That empties the caches.
		blockLinksFromUS(r, blockedRegions...)
		r.runFor(expiryTime - time.Second - r.now)
		for _, target := range f.listReplicas(regionUS) {
			target.process.host.GetLedger(0).Index.RetainedHolds = lookup.RetainedHolds{}
		}
		r.runFor(2 * time.Second)
		require.NoError(t, server.ConvertError(r.callNode(r.drawServer(regionEU), newSnapshotRequest("us.shop"))))
		require.Equal(t, 1, f.getLeaderLedger(regionUS).Holds.CountOpenHolds())
		responses := make([]*wire.Response, 6)
		for index := range responses {
			request := []*wire.Request{
				{Operation: wire.Operation_GET_HOLD, Account: "us.payer", Terms: &wire.Terms{RelatedId: "us.hold"}},
				{Operation: wire.Operation_GET_ACCOUNT, Account: "us.payer"},
				newSnapshotRequest("us.payer"),
			}[index%3]
			r.sendRequest(r.drawServer([]int{regionUS, regionEU}[index/3]), request, time.Minute,
				func(_ checker.Attempt, response *wire.Response) { responses[index] = response })
		}
		return r, responses
	}
	for name, blockedRegions := range map[string][]int{"with a direct link": nil, "without a direct link": {regionEU}} {
		t.Run(name, func(t *testing.T) {
			r, responses := startReads(t, blockedRegions...)
			r.regions[regionUS].store.minDelay = 0
			r.runUntil(time.Hour, func() bool { return !slices.Contains(responses, nil) })
			for index, response := range responses {
				require.NoError(t, server.ConvertError(response), "read %d", index)
				if index%3 == 0 {
					require.Equal(t, pb.HoldState_expired, response.GetHold().GetState(), "read %d", index)
				} else {
					require.Equal(t, "0", response.Accounts[0].GetHeld(), "read %d", index)
				}
			}
		})
	}
	t.Run("in a partition that starts meanwhile", func(t *testing.T) {
		r, responses := startReads(t)
		blockLinksFromUS(r, regionEU, regionEU+1)
		r.runFor(3 * time.Second)
		for _, response := range responses[3:] {
			require.NotNil(t, response)
			require.NoError(t, server.ConvertError(response))
		}
	})
}

// The store is healthy, but each expiry waits for it until the next holds are due.
func TestRequestDoesNotWaitForHoldsThatComeDueAfterIt(t *testing.T) {
	const holdCount, holdInterval, setupTime = 80, 100 * time.Millisecond, 60 * time.Second
	for _, clusterVersion := range []version.Number{version.V4, version.V5} {
		t.Run(fmt.Sprint(clusterVersion), func(t *testing.T) {
			r := newClockRun(t, 2, func(modified *scenario) { modified.cluster.ClusterVersion = clusterVersion })
			r.openAccounts()
			f := &archiveFixture{apiFixture: apiFixture{r.simulation, t}}
			f.confirmWrites(regionUS, `create_account: {id: "us.filler" currency: "USD"}`)
			firstExpiryTime := r.now + setupTime
			// Each hold has its own page, and the deadlines are in another order.
			for number := range holdCount {
				r.requireWrite(regionUS, pb.Reason_none, `{"create_hold": {"account_id": "us.payer", "id": %q, "to": "us.shop", "amount": 1, "timeout": "%.3fs"}}`,
					r.newID(regionUS), (firstExpiryTime + time.Duration(number*31%holdCount)*holdInterval - r.now).Seconds())
				f.writeFiller()
			}
			r.enableArchive(32<<10, r.random)
			for region := range r.regions {
				r.restartRegion(region, time.Second)
			}
			f.archiveHistory()
			r.runFor(firstExpiryTime - 10*time.Second - r.now)
			f.failStores(storeDown, regionUS, regionEU)
			f.restartReplicas()
			for _, target := range f.listReplicas(regionUS) {
				target.process.host.GetLedger(0).Index.RetainedHolds = lookup.RetainedHolds{}
				target.process.host.GetArchive().SetSize(256 << 10)
			}
			r.runFor(firstExpiryTime - r.now)
			for _, home := range r.regions {
				home.store.fault, home.store.minDelay = storeHealthy, 2*holdInterval
			}
			r.runFor(2 * time.Second)

			require.NoError(t, server.ConvertError(r.callNode(r.drawServer(regionUS), &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us.payer"})))
			require.NoError(t, server.ConvertError(r.callNode(r.drawServer(regionEU), &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us.payer"})))
			for _, region := range []int{regionUS, regionEU} {
				require.Equal(t, "insufficient_funds", r.getOutcome(region, r.formatPayment("withdraw", region, 2000)), "region %d", region)
			}
			require.Less(t, r.now, firstExpiryTime+holdCount*holdInterval)
		})
	}
}

// The lookup by name asks eu.
func TestCaptureExpiresAHoldThatWaitsForTheStore(t *testing.T) {
	r := startOverdueHold(t, version.V5, 2)
	r.requireWrite(regionUS, pb.Reason_hold_expired, `{"capture_hold": {"account_id": "us.payer", "id": "us.capture", "hold_id": "us.hold", "amount": 1}}`)
	r.requireHoldState("us.hold", pb.HoldState_expired)
}
