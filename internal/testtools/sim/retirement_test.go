package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

var runsAllRetirementLosses = flag.Bool("all-retirement-losses", false, "lose a region of each role in each state of a retirement")

// runRetirementSeeds runs test under load, with at least three regions, once the retirement has had stopState for up to 200 ms.
func runRetirementSeeds(t *testing.T, stopState config.RegionState, test func(r restoreRun, o *retirementOperator)) {
	runRestoreSeedsWith(t, Options{RetiresRegion: true}, 0, func(r restoreRun) {
		o := r.operator.retirement
		if o.stopState = stopState; stopState != config.RegionOpen {
			o.commitTime = r.now + time.Second
			o.startRetirement()
			r.runUntil(retirementTimeout, func() bool { return o.getState() == stopState })
			r.runFor(r.random.drawUniform(200 * time.Millisecond))
		}
		test(r, o)
	}, func(s *scenario) bool { return len(s.topology.Regions) >= 3 && len(s.topology.Regions) <= 4 })
}

// selectRegion returns the region with a role in the retirement.
func (o *retirementOperator) selectRegion(role string) int {
	third := slices.IndexFunc(o.s.listMemberRegions(), func(region int) bool { return region != o.region && region != o.successor })
	return map[string]int{"retiring": o.region, "successor": o.successor, "third": o.s.listMemberRegions()[third]}[role]
}

// forEachRetirementLoss runs test for each state and role, of which only defaultCase runs without -all-retirement-losses.
func forEachRetirementLoss(t *testing.T, defaultCase string, test func(r restoreRun, o *retirementOperator, lost int)) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for _, state := range []config.RegionState{config.RegionDraining, config.RegionStopping, config.RegionSealed, config.RegionRetired} {
		for _, role := range []string{"retiring", "successor", "third"} {
			name := fmt.Sprint(state, "_", role)
			if name == "retired_retiring" || name != defaultCase && !*runsAllRetirementLosses {
				continue
			}
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				runRetirementSeeds(t, state, func(r restoreRun, o *retirementOperator) { test(r, o, o.selectRegion(role)) })
			})
		}
	}
}

// finishRetirement ends the load one second after the restore of a region, and then the retirement.
func (r restoreRun) finishRetirement(o *retirementOperator) {
	r.waitUntilRecovered()
	o.stopState, o.commitTime = config.RegionOpen, 0
	r.runFor(time.Second)
	r.client.isLoading = false
	o.waitUntilFinished()
}

// With all disks but one, the checker must find every promise kept.
func TestRetirementLosesNothingIfARegionIsRestoredFromItsDisks(t *testing.T) {
	forEachRetirementLoss(t, "sealed_successor", func(r restoreRun, o *retirementOperator, lost int) {
		r.destroyRegion(lost)
		_, warnings := r.simulation.restoreRegion(lost, r.salvageDisks(r.regions[lost].servers[1:]))
		require.Empty(r.t, warnings)
		r.openRegion(lost)
		r.finishRetirement(o)
		r.verifyCluster()
		require.Empty(r.t, r.checker.Check().Violations)
	})
}

func TestRetirementConservesMoneyIfARegionIsDestroyed(t *testing.T) {
	forEachRetirementLoss(t, "stopping_retiring", func(r restoreRun, o *retirementOperator, lost int) {
		r.destroyRegion(lost)
		report, _ := r.simulation.restoreRegion(lost, nil)
		r.recordAdvances(report.Repairs)
		r.openRegion(lost)
		r.finishRetirement(o)
		r.requireConsistency()
		o.verifyRetirement()
	})
}

// restoreFromBackup restores regions as the command does when no other survives.
func (r restoreRun) restoreFromBackup(archive *backup.Archive, regions []int) {
	for _, target := range r.nodes {
		target.cutPower()
		target.isAbsent = !slices.Contains(regions, target.id.Region())
	}
	planner := r.newRestorePlanner(r.newArchive(), []*backup.Archive{archive}, regions)
	r.gatherAndFence(planner)
	for _, region := range regions {
		require.Empty(r.t, r.rebuildRegion(planner, region).Repairs)
	}
	for _, region := range regions {
		r.openRegion(region)
	}
}

func TestBackupFromBeforeARetirementIsRestoredOnlyWithTheRetiredRegion(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	runRetirementSeeds(t, config.RegionOpen, func(r restoreRun, o *retirementOperator) {
		archive, regions := r.takeBackup(), r.listMemberRegions()
		o.startRetirement()
		r.finishRetirement(o)
		r.client.waitForCalls()
		err := r.catchFailure(func() { r.restoreFromBackup(archive, r.listMemberRegions()) })
		require.ErrorContains(r.t, err, "but the sources have its history only until")

		r.restoreFromBackup(archive, regions)
		require.Equal(r.t, config.RegionDraining, o.getState())
		// The first checker and the voids belong to the discarded history.
		r.checker = checker.New(checker.Options{Regions: r.scenario.topology.Regions})
		r.client.payments = nil
		o.commitTime = r.now
		o.startRetirement()
		r.runUntil(retirementTimeout, func() bool { return o.getState().IsStopped() })
		r.requireConsistency()
	})
}

func TestBackupFromAfterARetirementIsRestoredWithoutTheRetiredRegion(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	runRetirementSeeds(t, config.RegionRetired, func(r restoreRun, o *retirementOperator) {
		o.waitUntilFinished()
		r.runFor(time.Second)
		r.client.isLoading = false
		r.client.waitForCalls()
		r.restoreFromBackup(r.takeBackup(), r.listMemberRegions())
		r.requireConsistency()
		o.verifyRetirement()
	})
}

func TestReplayGivesASuccessorTheLostWritesWithInheritedIDs(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	runRetirementSeeds(t, config.RegionOpen, func(r restoreRun, o *retirementOperator) {
		r.client.isLoading, o.region, o.successor = false, len(r.regions)-1, r.random.IntN(len(r.regions)-1)
		o.startRetirement()
		o.waitUntilFinished()
		r.client.waitForCalls()
		r.resolveOutcomes()
		r.client.feedReaders = nil // One may belong to the retired region.
		require.True(r.t, o.allowsFinalPhases())
		r.runRegionLoss("")
	})
}

func TestRegionIsRetiredAfterASplit(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	runRestoreSeedsWith(t, Options{SplitsShards: true, retiresLater: true}, 0, func(r restoreRun) {
		split := r.operator.split
		split.addNodes()
		split.prepareSplit()
		r.finishSplit(split)
		r.runFor(time.Second) // The foreign rows become stubs.
		r.client.isLoading = false
		r.client.waitForCalls()
		r.resolveOutcomes() // Some may need two regions.
		r.startRetirementWithoutLoad(0, 1).waitUntilFinished()
		r.requireConsistency()
		r.operator.retirement.verifyRetirement()
	}, hasFewShardsAndRegions)
}

// startRetirementWithoutLoad retires a region of a run that has drawn no retirement. It requires Options.retiresLater.
func (r restoreRun) startRetirementWithoutLoad(region, successor int) *retirementOperator {
	r.client.isLoading, r.options.RetiresRegion = false, true
	r.client.waitForCalls()
	for _, feed := range r.client.feedReaders {
		if feed.region == region {
			feed.checkRewind(region + 1)
		}
	}
	o := newRetirementOperator(r.simulation)
	r.operator.retirement, o.region, o.successor = o, region, successor
	o.startRetirement()
	return o
}

func TestAddedRegionSucceedsAnotherOnlyWithItsWholeHistory(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	runAdditionSeedsWith(t, Options{retiresLater: true}, func(r restoreRun, addition *additionOperator) {
		f, name := retirementFixture{apiFixture(r)}, r.cluster.Regions[0].Name
		writes := []string{
			fmt.Sprintf(`create_account {id: "%s.early" currency: "USD"}`, name), fmt.Sprintf(`deposit {account_id: "%s.early" id: "%[1]s.1" amount: 5}`, name),
		}
		f.confirmWrites(0, writes...)
		addition.withholdsBackfill = true
		addition.startAddition()
		addition.waitForState(config.RegionOpen)
		o := r.startRetirementWithoutLoad(0, addition.region)
		o.commitTime = r.now
		r.runFor(8 * time.Second)
		require.Equal(r.t, config.RegionStopping, o.getState())
		addition.withholdsBackfill = false
		o.waitUntilFinished()
		f.confirmWrites(addition.region, writes...)
		f.requireBalance(addition.region, name+".early", 5)
		r.requireConsistency()
		o.verifyRetirement()
	})
}

func TestRegionIsAddedAfterARetirement(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	// Two members remain, since a second region would open only with its history.
	runRestoreSeedsWith(t, Options{AddsRegion: true, retiresLater: true}, 0, func(r restoreRun) {
		addition := r.operator.addition
		r.client.isLoading = false
		r.client.waitForCalls()
		o := r.startRetirementWithoutLoad(0, 1)
		o.waitUntilFinished()
		addition.withholdsBackfill = true
		addition.startAddition()
		addition.waitForState(config.RegionOpen)
		r.runFor(time.Second)
		apiFixture(r).confirmWrites(addition.region, `create_account {id: "`+addition.settings.Name+`.first" currency: "USD"}`)
		addition.waitUntilFinished()
		r.requireConsistency()
		o.verifyRetirement()
	}, func(s *scenario) bool { return len(s.topology.Regions) == 4 })
}
