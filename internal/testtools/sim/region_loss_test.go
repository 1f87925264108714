package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreFaultReachesEveryRepair(t *testing.T) {
	missing := []string{
		"repair_credit", "repair_debit", "repair_opening", "repair_hold", "repair_advance", "repair_void", "repair_release",
		"replay_skipped", "replay_recorded", "replay_applied", "refund_limits", "lost_tokens",
		"spent_expiries", "borrowed_debits", "pending_credits_lost", "debits_before_pending_credits", "captures_confirmed", "captures_refused",
	}
	for seed := uint64(1); seed <= 100 && len(missing) > 0; seed++ {
		result := Run(Options{Seed: seed, Faults: []string{"restore"}, Duration: time.Second})
		require.NoError(t, result.Err, "seed %d", seed)
		missing = slices.DeleteFunc(missing, func(name string) bool { return result.Counters["sim_restore_"+name] > 0 })
	}
	require.Empty(t, missing)
}
