package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// startTwoRegionLoss opens us.a, and then cuts sa off. loss belongs to sa.
func startTwoRegionLoss(t *testing.T) (run restoreRun, f apiFixture, loss *regionLoss) {
	f = startAPIFixture(t, "us", "eu", func(s *scenario) {
		s.topology.Regions = []string{"us", "eu", "sa"}
		s.topology.Links = append(s.topology.Links,
			topology.Link{Between: []string{"us", "sa"}, RoundTripMillis: 80}, topology.Link{Between: []string{"eu", "sa"}, RoundTripMillis: 80})
		useOneShard(s)
		s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 64, time.Nanosecond
	})
	f.checker = checker.New(checker.Options{Regions: f.scenario.topology.Regions})
	f.confirmWrites(regionUS, `create_account {id: "us.a" currency: "USD"}`)
	f.runFor(2 * time.Second)
	loss = &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionSA}}
	loss.changeIsolation(1)
	return restoreRun{f.simulation, t}, f, loss
}

func (r restoreRun) cutPowerOfRegions(regions ...int) {
	for _, region := range regions {
		for _, target := range r.regions[region].nodes {
			target.cutPower()
		}
	}
}

// Each lost region has spent a deposit of the other, also on an account that the other has opened meanwhile, and lifted its freezes.
func TestRegionsWhoseSummariesFundEachOtherAreRestored(t *testing.T) {
	t.Parallel()
	for name, restores := range map[string][][]int{"together": {{regionUS, regionEU}}, "after a fence": {{regionUS}, {regionEU}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, f, loss := startTwoRegionLoss(t)
			f.confirmWrites(regionUS, `create_account {id: "us.b" currency: "USD"}`)
			f.confirmWrites(regionEU, `create_account {id: "eu.b" currency: "USD"}`)
			for index, accountID := range []string{"us.a", "us.b", "eu.b", "us.a"} {
				funder, names := index%2, f.scenario.topology.Regions
				f.confirmWrites(funder, fmt.Sprintf(`deposit {account_id: %q id: "%s.deposit-%d" amount: %d}`, accountID, names[funder], index, 1000-100*index))
				f.confirmWrites(1-funder, fmt.Sprintf(`withdraw {account_id: %q id: "%s.withdrawal-%d" amount: 600}`, accountID, names[1-funder], index))
			}
			for index, accountID := range []string{"us.a", "us.b", "eu.b", "us.b"} {
				freezer, names := index/2, f.scenario.topology.Regions
				f.confirmWrites(freezer, fmt.Sprintf(`freeze_account {account_id: %q id: "%s.freeze-%d"}`, accountID, names[freezer], index))
				f.confirmWrites(1-freezer, fmt.Sprintf(`unfreeze_account {account_id: %q id: "%s.unfreeze-%d"}`, accountID, names[1-freezer], index))
			}
			// Each summary is then dated after the unfreezes.
			f.confirmWrites(regionUS, `deposit {account_id: "us.a" id: "us.last" amount: 1}`)
			f.confirmWrites(regionEU, `withdraw {account_id: "us.a" id: "eu.last" amount: 1}`)
			f.runFor(5 * time.Second)
			loss.changeIsolation(-1)
			f.waitForCounterIncrease("nets_applied")
			run.cutPowerOfRegions(regionUS, regionEU)
			for index, regions := range restores {
				var down []int
				if index+1 < len(restores) {
					down = restores[index+1]
				}
				planner := f.newRestorePlanner(run.newArchive(), nil, regions, down...)
				f.gatherAndFence(planner)
				for _, region := range regions {
					require.NotEmpty(t, f.rebuildRegion(planner, region).SummarizedPeriods)
				}
			}
			f.waitUntilRecovered()
			requireBalances := func() {
				loss.waitForEqualAudits()
				for accountID, balance := range map[string]string{"us.a": "500", "us.b": "300", "eu.b": "200"} {
					for region := range f.regions {
						account := loss.requireAccount(region, accountID)
						require.Equal(t, balance, account.Balance)
						require.Empty(t, account.Freezes, "%s in region %d", accountID, region)
					}
				}
			}
			requireBalances()
			f.runFor(5 * time.Second)
			for _, accountID := range []string{"us.b", "eu.b"} {
				for _, entry := range executeRead(f, regionSA, &pb.GetStatementRequest{AccountId: accountID},
					(*server.Converter).ConvertGetStatement, (*server.Converter).RenderStatement).Entries {
					require.NotContains(t, entry.GetBalance(), "-")
				}
			}
			run.restoreAllFromBackup()
			requireBalances()
		})
	}
}
