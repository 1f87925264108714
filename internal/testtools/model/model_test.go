package model_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/model"
)

var seedCount = flag.Uint64("seeds", 1000, "number of runs of the unchanged protocol")

// mutationSeedLimit bounds the search for a run that exposes a mutation.
const mutationSeedLimit = 20_000

func TestProtocolKeepsItsPromises(t *testing.T) {
	counters := map[string]int{}
	for seed := range *seedCount {
		require.NoError(t, model.Run(seed, "", counters), "seed %d", seed)
	}
	for _, name := range []string{
		"snapshots", "snapshots_restarted", "barriers", "nets_applied", "nets_discarded", "nets_with_overlap", "postings_backfilled",
	} {
		require.Positive(t, counters[name], name)
	}
	t.Log(counters)
}

func TestEachMutationBreaksAPromise(t *testing.T) {
	for _, mutation := range model.Mutations {
		t.Run(string(mutation), func(t *testing.T) {
			var err error
			seed := uint64(0)
			for ; err == nil && seed < mutationSeedLimit; seed++ {
				err = model.Run(seed, mutation, map[string]int{})
			}
			require.Error(t, err)
			t.Logf("seed %d: %v", seed-1, err)
		})
	}
}
