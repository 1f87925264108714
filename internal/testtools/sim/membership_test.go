package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMembershipChangesUnderFaults(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := Run(Options{Seed: seed, Faults: ListFaults(), ChangeMembership: true, Duration: 5 * time.Second})
			require.NoError(t, result.Err, "replay with: go run ./cmd/escrowsim --membership --duration 5s --seed %d --log", seed)
			require.Positive(t, result.Counters["sim_moves"])
			require.Positive(t, result.Counters["replicas_created"])
		})
	}
}
