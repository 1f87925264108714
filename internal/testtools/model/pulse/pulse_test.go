package pulse_test

import (
	"errors"
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/model/pulse"
)

var seedCount = flag.Uint64("seeds", 2000, "number of runs of the unchanged protocol")

// mutationSeedLimit bounds the search for a run that exposes a mutation.
const mutationSeedLimit = 100_000

func TestReadsAreLinearizableAndEnd(t *testing.T) {
	counters := map[string]int{}
	for seed := range *seedCount {
		require.NoError(t, pulse.Run(seed, "", counters), "seed %d", seed)
	}
	for _, name := range []string{"copied_reads", "watched_reads", "withheld_confirmations", "elections"} {
		require.Positive(t, counters[name], name)
	}
	t.Log(counters)
}

func TestEachMutationGivesAWrongRead(t *testing.T) {
	for _, mutation := range pulse.Mutations {
		t.Run(string(mutation), func(t *testing.T) {
			for seed := range uint64(mutationSeedLimit) {
				if err := pulse.Run(seed, mutation, map[string]int{}); errors.Is(err, pulse.ErrWrongRead) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatalf("none of %d seeds gave a wrong read", mutationSeedLimit)
		})
	}
}
