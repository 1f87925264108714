package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// getWorstLag returns the highest lag of the balances on any node, and the total size of the missing history.
func (r *scriptedRun) getWorstLag() (lag time.Duration, missingSize uint64) {
	for _, target := range r.nodes {
		target.process.host.Submit(&wire.Request{Operation: wire.Operation_STATUS}, 0, func(_ int, response *wire.Response) {
			for _, peer := range response.Status.Peers {
				lag, missingSize = max(lag, time.Duration(peer.LagSeconds*float64(time.Second))), missingSize+peer.HistoryBacklogBytes
			}
		})
	}
	return lag, missingSize
}

func TestBacklogCrossesASlowLinkOnce(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	const bytesPerSecond, shardCount = 64 << 10, 4
	for name, test := range map[string]struct {
		netChangeThreshold uint64
		// liveTime is the time after the heal from which the balances must be current.
		liveTime time.Duration
	}{
		"as backfill":      {netChangeThreshold: 2 << 10, liveTime: convergenceLimit},
		"as plain records": {netChangeThreshold: 1 << 40, liveTime: 25 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, err := workload.Parse([]byte(`{name: deposits, accounts: 200, rate: 5000,
  populations: [{name: all, weight: 1, balance: 0, homes: {us: 1}}],
  classes: [{name: deposit, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`))
			require.NoError(t, err)
			r := startScriptedRun(t, Options{Seed: 1, Workload: spec}, func(s *scenario) {
				s.topology.Regions = s.topology.Regions[:2]
				s.cluster = newCluster(s.topology.Regions, shardCount, func() int { return config.ReplicaCount })
				s.tuning.NetChangeThreshold = test.netChangeThreshold
			})
			r.isolateRegion(regionEU)
			r.runLoad(6 * time.Second)
			r.finishRun()

			var sentSize, backlogSize uint64
			var ends [shardCount]uint64
			r.network.observe = func(sent message) {
				envelope := new(wire.Envelope)
				require.NoError(t, envelope.UnmarshalVTUnsafe(sent.payload))
				for _, part := range envelope.RegionMessages {
					for _, batch := range part.Batches {
						if sent.from.id.Region() == regionUS && batch.Origin == regionUS && batch.NetChangeId == 0 {
							end := max(ends[part.Shard], batch.Start.GetOffset()+uint64(len(batch.Records)))
							sentSize, backlogSize, ends[part.Shard] = sentSize+uint64(len(batch.Records)), backlogSize+end-ends[part.Shard], end
						}
					}
				}
			}
			r.limitBandwidth(r.regions[regionUS], r.regions[regionEU], bytesPerSecond)
			r.unblockLinks()
			r.runFor(test.liveTime)
			var lag time.Duration
			var missingSize uint64
			for elapsed := test.liveTime; elapsed < 30*time.Second; elapsed += 250 * time.Millisecond {
				// An idle region makes one cut per second.
				lag, missingSize = r.getWorstLag()
				require.Less(t, lag, 4*time.Second, "%v after the heal, with %d bytes sent for %d", elapsed, sentSize, backlogSize)
				r.runFor(250 * time.Millisecond)
			}
			t.Logf("%d bytes sent for a backlog of %d", sentSize, backlogSize)
			require.Greater(t, backlogSize, uint64(12*bytesPerSecond))
			require.Zero(t, missingSize)
			require.Less(t, sentSize, backlogSize*11/10)
		})
	}
}
