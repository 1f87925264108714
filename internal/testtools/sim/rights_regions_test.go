package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/wire"
)

// setRightsRegions returns once region has confirmed a change of account 0.
func (r *scriptedRun) setRightsRegions(region int, names string) {
	sent := r.client.recordPayment(checker.Write{
		Kind: pb.PaymentKind_rights_change, ID: r.mintOrderedID(region), Terms: &checker.Terms{RightsRegions: names},
	})
	r.client.sendPayment(sent, region, server.DefaultTimeout, func(checker.Outcome) {})
	r.client.waitForCalls()
	require.Equal(r.t, checker.Confirmed, r.checker.GetOutcome(sent.index))
}

func TestPayrollInItsRightsRegionIsPaidDuringPartition(t *testing.T) {
	t.Parallel()
	const employeeCount, salary = 20_000, 300_000
	for regions, expectedCount := range map[string]int{"": 18_200, "us": employeeCount} {
		t.Run(regions, func(t *testing.T) {
			run := startIdleAccounts(t, 1, 1, employeeCount*salary)
			if regions != "" {
				run.setRightsRegions(regionUS, regions)
			}
			run.runFor(time.Second)
			run.blockLinks(regionAF, regionUS, regionEU, regionSA, regionAP)
			run.runFor(2 * time.Second)
			for index := range employeeCount {
				if run.sendPayment(pb.PaymentKind_withdrawal, 0, regionUS, salary); index%100 == 0 {
					run.runFor(20 * time.Millisecond)
				}
			}
			run.finishRun()
			require.Equal(t, expectedCount, run.countClass(checker.ClassConfirmed))
		})
	}
}

func TestRightsStayInRightsRegionsAndOthersBorrow(t *testing.T) {
	run := startIdleAccounts(t, 1, 1, 1_000_000)
	run.setRightsRegions(regionAP, "eu sa")
	run.runFor(time.Second)
	shares := run.getSettledShares(0)
	require.EqualValues(t, 1_000_000, shares[regionEU]+shares[regionSA])
	require.Greater(t, shares[regionEU], shares[regionSA])

	// These debits make the account busy.
	for range 20 {
		run.sendPayment(pb.PaymentKind_withdrawal, 0, regionAF, 100)
		run.sendPayment(pb.PaymentKind_deposit, 0, regionUS, 1)
		run.runFor(100 * time.Millisecond)
	}
	shares = run.getSettledShares(0)
	require.EqualValues(t, 1_000_000-20*99, shares[regionEU]+shares[regionSA])
	run.finishRun()
	require.Equal(t, 40, run.countClass(checker.ClassConfirmed))
}

func TestPlacementSurvivesPartitionAndRestart(t *testing.T) {
	run := startIdleAccounts(t, 1, 1, 1_000_000)
	peers := []int{regionUS, regionEU, regionSA, regionAP}
	run.blockLinks(regionAF, peers...)
	run.runFor(2 * time.Second)
	run.setRightsRegions(regionUS, "us")
	run.runFor(time.Second)
	run.setRightsRegions(regionAF, "eu")
	request := new(wire.Request)
	hint := &pb.PlacementHint{AccountId: run.traffic.getAccountID(0), Region: "af", Amount: 400_000}
	require.NoError(t, run.regions[regionSA].converter.ConvertPlacementHint(hint, request))
	require.NoError(t, server.ConvertError(run.callNode(run.drawServer(regionSA), request)))

	for _, target := range run.nodes {
		target.cutPower()
	}
	run.changeLinkBlocks(-1, regionAF, peers)
	for _, target := range run.nodes {
		target.startProcess()
	}
	run.waitUntilRecovered()
	run.runFor(5 * time.Second)
	require.Equal(t, []int64{regionEU: 600_000, regionAF: 400_000}, run.getSettledShares(0))
	run.wanTraffic = wanTraffic{}
	run.runFor(5 * time.Second)
	require.Zero(t, run.grantCount)
}

// The regions find the account busy at different debits, so only some of their estimates include a large debit at home.
func TestRightsOfNewlyBusyAccountDoNotBounce(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	const balance = 1_000_000
	for seed := uint64(4); seed < 6; seed++ {
		for _, homeAmount := range []int64{10, 1000} {
			t.Run(fmt.Sprint(seed, "/", homeAmount), func(t *testing.T) {
				run := startIdleAccounts(t, seed+1, 1, balance)
				run.runFor(time.Second + time.Duration(seed)*700*time.Millisecond)
				for range 9 + seed {
					run.sendPayment(pb.PaymentKind_withdrawal, 0, regionUS, homeAmount)
					run.runFor(50 * time.Millisecond)
				}
				for range 40 {
					run.sendPayment(pb.PaymentKind_withdrawal, 0, regionAP, 1)
					run.runFor(600 * time.Millisecond)
				}
				require.InDelta(t, 1, run.finishRun().OnTimeShare, 0)
				require.Less(t, run.grantedAmount, int64(2*balance))
			})
		}
	}
}

func TestHomeChangeInAPartitionMovesTheRightsAfterTheHeal(t *testing.T) {
	run := startIdleAccounts(t, 1, 1, 20_000)
	run.isolateRegion(regionEU)
	run.runFor(3 * time.Second)
	run.setRightsRegions(regionUS, "eu us")
	require.EqualValues(t, 20_000, run.getSettledShares(0)[regionUS])

	for _, target := range run.regions[regionUS].nodes {
		target.killProcess()
		target.startProcess()
	}
	run.runFor(3 * time.Second)
	require.EqualValues(t, 20_000, run.getSettledShares(0)[regionUS], "a new leader grants nothing to a region that is cut off")
	run.unblockLinks()
	run.runFor(time.Second)
	require.EqualValues(t, 20_000, run.getSettledShares(0)[regionEU])
}
