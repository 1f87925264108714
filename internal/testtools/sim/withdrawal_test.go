package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// startGatewayRegion starts one region with six gateways. servers are its other nodes.
func startGatewayRegion(t *testing.T) (r *scriptedRun, gateways, servers []*node) {
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r = startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 200, Rate: 200, RegionCount: 1}, func(s *scenario) {
		s.cluster = newCluster(s.topology.Regions, 2, func() int { return config.ReplicaCount })
		configtest.AddGateways(s.cluster, regionUS, 6)
	})
	r.setProcessors(true)
	return r, r.regions[regionUS].gateways, removeGateways(r.regions[regionUS].nodes)
}

func TestWithdrawalSurvivesAChangeOfLeaderWithinItsLimit(t *testing.T) {
	r, gateways, servers := startGatewayRegion(t)
	// runChecked returns the gateways that are withdrawn at its end.
	runChecked := func(duration time.Duration) (withdrawn []*node) {
		for end := r.now + duration; r.now < end; {
			r.runLoad(100 * time.Millisecond)
			withdrawn = slices.DeleteFunc(slices.Clone(gateways), func(gateway *node) bool { return gateway.getStatus().GetWithdrawalCause() == "" })
			require.LessOrEqual(t, len(withdrawn), 1)
		}
		return withdrawn
	}
	r.slowDown(gateways[0], 0.25, time.Minute)
	require.Equal(t, gateways[:1], runChecked(6*time.Second))
	require.False(t, gateways[0].getStatus().GetServing())
	require.True(t, gateways[0].getStatus().GetReady())
	require.True(t, gateways[1].getStatus().GetServing())
	require.Zero(t, r.sumCounter("timeouts"), "a withdrawn gateway still answers")

	// The next leader prefers another gateway, while the deposed one still hears the first.
	r.slowDown(gateways[1], 0.7, time.Minute)
	runChecked(time.Second)
	deposed := r.listLeaders()[r.cluster.ShardCount]
	for _, other := range servers {
		if other != deposed {
			r.network.links[deposed.index][other.index].blocked++
			r.network.links[other.index][deposed.index].blocked++
		}
	}
	require.Equal(t, gateways[1:2], runChecked(10*time.Second))

	for _, server := range servers {
		server.pausedUntil = r.now + time.Minute
	}
	require.Empty(t, runChecked(2100*time.Millisecond))
}

func TestWithdrawalsAreNotRenewedByALeaderWithoutAQuorum(t *testing.T) {
	r, gateways, servers := startGatewayRegion(t)
	r.slowDown(gateways[0], 0.25, time.Minute)
	r.runLoad(6 * time.Second)
	isWithdrawn := func() bool { return gateways[0].getStatus().GetWithdrawalCause() != "" }
	require.True(t, isWithdrawn())

	// The leader hears every gateway, and no follower. It has not noticed that yet when the next report arrives.
	leader := r.listLeaders()[r.cluster.ShardCount]
	for _, other := range servers {
		if other != leader {
			other.pausedUntil = r.now + time.Minute
		}
	}
	r.runLoad(2 * time.Second)
	require.False(t, isWithdrawn(), "the last lease must be for a report from before the loss of the quorum")
}
