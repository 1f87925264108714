package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestShortInterruptionRepeatsOnlyWhatWasLost(t *testing.T) {
	t.Parallel()
	const interruption = 800 * time.Millisecond
	for name, isPartition := range map[string]bool{"stall": false, "partition": true} {
		t.Run(name, func(t *testing.T) {
			spec, err := workload.Parse([]byte(`{name: deposits, accounts: 200, rate: 2000,
  populations: [{name: all, weight: 1, balance: 0, homes: {us: 1}}],
  classes: [{name: deposit, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
			require.NoError(t, err)
			r := startScriptedRun(t, Options{Seed: 1, Workload: spec, RegionCount: 2}, useOneShard)
			var repeatedSize, end uint64
			r.network.observe = func(sent message) {
				envelope := new(wire.Envelope)
				require.NoError(t, envelope.UnmarshalVTUnsafe(sent.payload))
				for _, part := range envelope.RegionMessages {
					for _, batch := range part.Batches {
						if start, size := batch.Start.GetOffset(), uint64(len(batch.Records)); sent.from.id.Region() == regionUS && batch.Origin == regionUS {
							repeatedSize, end = repeatedSize+min(size, end-min(end, start)), max(end, start+size)
						}
					}
				}
			}
			r.runLoad(time.Second)
			if isPartition {
				r.isolateRegion(regionEU)
			} else {
				for _, target := range r.regions[regionEU].nodes {
					target.pausedUntil = r.now + interruption
				}
			}
			r.runLoad(interruption)
			r.unblockLinks()
			require.Less(t, r.runUntilCaughtUp(), time.Second)
			require.Equal(t, isPartition, repeatedSize > 1000, "%d bytes were repeated", repeatedSize)
		})
	}
}
