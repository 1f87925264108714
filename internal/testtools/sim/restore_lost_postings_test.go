package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// loseTwoRegions cuts the nodes of regions 0 and 1 off from the other regions in a random order, and then cuts their power.
func (r restoreRun) loseTwoRegions() {
	lostCount := len(r.regions[0].nodes) + len(r.regions[1].nodes)
	var blocked []*link
	for _, index := range r.random.Perm(lostCount) {
		for _, other := range r.nodes[lostCount:] {
			blocked = append(blocked, &r.network.links[r.nodes[index].index][other.index])
			blocked[len(blocked)-1].blocked++
		}
		r.runFor(r.random.drawUniform(150 * time.Millisecond))
	}
	r.cutPowerOfRegions(0, 1)
	for _, path := range blocked {
		path.blocked--
	}
}

// rebuildTwoRegions restores the stopped regions 0 and 1, and returns their repairs.
func (r restoreRun) rebuildTwoRegions(sources ...*backup.Archive) (repairs []rebuild.Repair, _ error) {
	planner := r.newRestorePlanner(r.newArchive(), sources, []int{0, 1})
	r.gatherAndFence(planner)
	r.clockMonitor.forgetListedExtensions()
	reports, err := planner.RebuildRegions(r.cluster, planner.Regions, func(int) time.Time { return epoch.Add(r.now) })
	for _, report := range reports {
		repairs = append(repairs, report.Repairs...)
	}
	return repairs, err
}

func TestRestoreOfTwoRegionsConservesMoney(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	test := func(r restoreRun) {
		r.loseTwoRegions()
		repairs, err := r.rebuildTwoRegions()
		usesDisks := errors.Is(err, rebuild.ErrLostCause)
		if usesDisks {
			// The error advises a repetition with the regions' disks. Those have every commit, so the checker must then find every promise kept.
			knownbugs.ExpectFailure(r.t, "lost-region-applied-lost-postings", func(t require.TestingT) { require.NoError(t, err) })
			repairs, err = r.rebuildTwoRegions(r.salvageDisks(slices.Concat(r.regions[0].servers, r.regions[1].servers))...)
		}
		require.NoError(r.t, err)
		r.recordAdvances(repairs)
		r.openRegion(0)
		r.openRegion(1)
		r.waitUntilRecovered()
		r.runFor(time.Second)
		r.client.isLoading = false
		r.client.waitForCalls()
		if r.requireConservation(); usesDisks {
			r.verifyCluster()
			require.Empty(r.t, r.checker.Check().Violations)
		}
		r.checker = checker.New(checker.Options{Regions: r.scenario.topology.Regions})
		r.requireConsistency()
		r.restoreAllFromBackup()
	}
	hasSurvivor := func(s *scenario) bool { return len(s.topology.Regions) >= 3 }
	t.Run("without an archive", func(t *testing.T) { runRestoreSeeds(t, 0, test, hasSurvivor) })
	t.Run("with an archive", func(t *testing.T) { runRestoreSeeds(t, 16<<10, test) })
}

// loseRegionUS returns the stream of eu. Only that reaches sa, since eu is lost before it relays that of us.
func (r restoreRun) loseRegionUS() *backup.Archive {
	r.runFor(time.Second)
	r.cutPowerOfRegions(regionUS)
	source := r.newArchive()
	_, err := restorePeers{r.simulation}.FetchStream(source, backup.StreamCopy{Region: regionEU, Origin: regionEU})
	require.NoError(r.t, err)
	return source
}

// loseAppliedPostings confirms usWrites and then euWrites, and restores both regions from the stream of eu, without any of usWrites.
func loseAppliedPostings(t *testing.T, usWrites, euWrites []string) (restoreRun, *regionLoss, []rebuild.Repair, error) {
	run, f, loss := startTwoRegionLoss(t)
	f.confirmWrites(regionUS, usWrites...)
	f.runFor(time.Second)
	f.confirmWrites(regionEU, euWrites...)
	source := run.loseRegionUS()
	run.cutPowerOfRegions(regionEU)
	loss.changeIsolation(-1)
	repairs, err := run.rebuildTwoRegions(source)
	return run, loss, repairs, err
}

func TestRegionThatHasAppliedLostPostingsOfAnotherIsRestored(t *testing.T) {
	t.Parallel()
	const deposit = `deposit {account_id: "us.a" id: "us.deposit" amount: 50}`
	for name, test := range map[string]struct {
		usWrites, euWrites []string
		expectedKinds      []rebuild.RepairKind
		// expectedBalances are those before and after a repetition of usWrites.
		expectedBalances [2]string
	}{
		"without a later write": {[]string{deposit}, nil, nil, [2]string{"0", "50"}},
		"without using them":    {[]string{deposit}, []string{`deposit {account_id: "us.a" id: "eu.deposit" amount: 7}`}, nil, [2]string{"7", "57"}},
		"and spent a grant": {
			[]string{deposit}, []string{`withdraw {account_id: "us.a" id: "eu.withdrawal" amount: 30}`},
			[]rebuild.RepairKind{rebuild.RepairAdvance, rebuild.RepairGrant}, [2]string{"0", "20"},
		},
		// The next account of us gets the key that the hold has stored.
		"and held an amount for a lost account": {
			[]string{`create_account {id: "us.b" currency: "USD"}`},
			[]string{`deposit {account_id: "us.a" id: "eu.deposit" amount: 7}`, `create_hold {account_id: "us.a" id: "eu.hold" to: "us.b" amount: 5}`},
			[]rebuild.RepairKind{rebuild.RepairVoid}, [2]string{"7", "7"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, loss, repairs, err := loseAppliedPostings(t, test.usWrites, test.euWrites)
			require.NoError(t, err)
			var kinds []rebuild.RepairKind
			for _, repair := range repairs {
				kinds = append(kinds, repair.Kind)
			}
			require.Equal(t, test.expectedKinds, kinds)
			requireBalance := func(expected string) {
				loss.waitForEqualAudits()
				for region := range run.regions {
					require.Equal(t, expected, loss.requireAccount(region, "us.a").Balance)
				}
			}
			run.waitUntilRecovered()
			requireBalance(test.expectedBalances[0])
			run.openRegion(regionUS)
			run.openRegion(regionEU)
			apiFixture{simulation: run.simulation, t: t}.confirmWrites(regionUS, test.usWrites...)
			run.runFor(3 * time.Second)
			requireBalance(test.expectedBalances[1])
			run.restoreAllFromBackup()
			requireBalance(test.expectedBalances[1])
		})
	}
}

func TestRegionThatHasUsedALostOpeningIsRestored(t *testing.T) {
	t.Parallel()
	_, _, _, err := loseAppliedPostings(t, []string{`create_account {id: "us.b" currency: "USD"}`}, []string{`deposit {account_id: "us.b" id: "eu.deposit" amount: 7}`})
	require.ErrorIs(t, err, rebuild.ErrLostCause)
	require.ErrorContains(t, err, "region eu had applied the postings of us until")
	knownbugs.ExpectFailure(t, "lost-region-applied-lost-postings", func(t require.TestingT) { require.NoError(t, err) })
}

// The unfreeze of eu survives, and both freezes of us are lost.
func TestReplayLiftsALostFreezeWhoseUnfreezeHasSurvived(t *testing.T) {
	t.Parallel()
	run, _, loss := startTwoRegionLoss(t)
	j := &jointLoss{restoreRun: run, lost: []int{regionUS, regionEU}}
	for _, write := range []jointWrite{
		{regionUS, `freeze_account {account_id: "us.a" id: "us.lifted"}`, func() {}},
		{regionUS, `freeze_account {account_id: "us.a" id: "us.kept"}`, func() {}},
		{regionEU, `unfreeze_account {account_id: "us.a" id: "eu.unfreeze" freeze_id: "us.lifted"}`, func() {}},
	} {
		require.Equal(t, 1, j.runWrites([]jointWrite{write}))
		run.runFor(time.Second)
	}
	source := run.loseRegionUS()
	run.cutPowerOfRegions(regionEU)
	loss.changeIsolation(-1)
	_, err := run.rebuildTwoRegions(source)
	require.NoError(t, err)
	run.waitUntilRecovered()
	require.Equal(t, map[string]int{"applied": 2, "skipped": 1}, j.replayRecord().Counts)
	require.Equal(t, map[string]int{"skipped": 3}, j.replayRecord().Counts)
	loss.waitForEqualAudits()
	for region := range run.regions {
		freezes := loss.requireAccount(region, "us.a").Freezes
		require.Len(t, freezes, 1)
		require.Equal(t, "us.kept", freezes[0].Id)
	}
}
