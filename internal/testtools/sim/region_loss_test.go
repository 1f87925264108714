package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// runRegionLossAlone runs only the last phase of the restore fault, on a small cluster.
func (s *simulation) runRegionLossAlone(variant lossVariant) {
	regionCount := 2
	if variant == lossWithClocksAhead {
		regionCount = 3 // A majority stays right, so the simulated operator repairs no clock.
	}
	s.scenario = drawScenario(s.random, s.options)
	for len(s.scenario.topology.Regions) != regionCount || s.scenario.cluster.ShardCount < 2 {
		s.scenario = drawScenario(s.random, s.options)
	}
	s.startCluster()
	s.checker = checker.New(checker.Options{Regions: s.scenario.topology.Regions})
	s.waitUntilRecovered()
	s.runRegionLoss(variant)
}

func TestRestoreFaultReachesEveryRepair(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	missing := []string{
		"repair_credit", "repair_debit", "repair_opening", "repair_hold", "repair_advance", "repair_void", "repair_release",
		"replay_skipped", "replay_recorded", "replay_applied", "refund_limits", "lost_tokens",
		"spent_expiries", "borrowed_debits", "pending_credits_lost", "debits_before_pending_credits", "captures_confirmed", "captures_refused",
	}
	for seed := uint64(1); seed <= 100 && len(missing) > 0; seed++ {
		s := newSimulation(Options{Seed: seed})
		require.NoError(t, s.catchFailure(func() { s.runRegionLossAlone("") }), "seed %d", seed)
		missing = slices.DeleteFunc(missing, func(name string) bool { return s.counters["sim_restore_"+name] > 0 })
	}
	require.Empty(t, missing)
}

func TestRestoreFaultVariants(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	for variant, counter := range map[lossVariant]string{
		lossAtAnyRecord: "sim_restore_replay_applied", lossOfDeposedLeader: "sim_restore_ignored_copies",
		lossTwice: "sim_restore_replay_applied", lossTwiceWithOldBackup: "sim_restore_ignored_copies",
	} {
		t.Run(string(variant), func(t *testing.T) {
			t.Parallel()
			var count uint64
			for seed := uint64(1); seed <= *restoreSeedCount || count == 0 && seed <= 100; seed++ {
				s := newSimulation(Options{Seed: seed})
				assert.NoError(t, s.catchFailure(func() { s.runRegionLossAlone(variant) }), "seed %d", seed)
				count += s.counters[counter]
			}
			require.Positive(t, count, counter)
		})
	}
}

// A repair of the clocks does not reach an isolated region, so its holds have no hold_deadline, and a restore restarts their timeouts.
func TestRestoreAfterClockRepairDuringIsolation(t *testing.T) {
	t.Parallel()
	var lateCount uint64
	for seed := uint64(6); lateCount == 0 && seed <= 40; seed++ {
		s := newSimulation(Options{Seed: seed})
		require.NoError(t, s.catchFailure(func() { s.runRegionLossAlone(lossWithoutAgreedTime) }), "seed %d", seed)
		lateCount = s.counters["sim_restore_late_expiries"]
	}
	require.Positive(t, lateCount)
}

// A region that restarts in isolation decides no capture of an overdue hold before the heal. A void decides it, and the restore keeps both outcomes.
func TestRestoreAfterVoidOfOverdueHoldInIsolation(t *testing.T) {
	t.Parallel()
	var voidCount uint64
	for seed := uint64(2); seed <= 20 && voidCount == 0; seed++ {
		s := newSimulation(Options{Seed: seed})
		require.NoError(t, s.catchFailure(func() { s.runRegionLossAlone(lossWithClocksAhead) }), "seed %d", seed)
		voidCount = s.counters["sim_restore_overdue_holds_voided"]
	}
	require.Positive(t, voidCount)
}
