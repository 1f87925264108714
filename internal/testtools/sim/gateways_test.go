package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// startGatewayRun has two shards on three nodes per region, and returns the only gateway, which gets all requests of its region.
func startGatewayRun(t *testing.T) (*scriptedRun, *node) {
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 200, Rate: 200}, func(s *scenario) {
		s.cluster = newCluster(s.topology.Regions, 2, func() int { return config.ReplicaCount })
		configtest.AddGateways(s.cluster, regionUS, 1)
	})
	r.runLoad(time.Second)
	r.client.waitForCalls()
	return r, r.regions[regionUS].gateways[0]
}

func TestIdleGatewayOnlyReportsItsCostAndReceivesNotices(t *testing.T) {
	const seconds, groupCount, noticesPerSecond, reportsPerSecond = 4, 3, 2, 2
	r, gateway := startGatewayRun(t)
	r.runFor(3 * time.Second)
	sentCount, receivedCount := 0, 0
	r.network.observe = func(sent message) {
		if sent.from == gateway {
			sentCount++
			envelope := new(wire.Envelope)
			require.NoError(t, envelope.UnmarshalVT(sent.payload))
			require.NotNil(t, envelope.GatewayReport)
			envelope.GatewayReport, envelope.ConfigurationDigest, envelope.ClusterVersion = nil, 0, 0
			require.Zero(t, envelope.SizeVT(), "a report's envelope also has {%v}", envelope)
		} else if sent.to == gateway {
			receivedCount++
		}
	}
	r.runFor(seconds * time.Second)
	require.InDelta(t, seconds*reportsPerSecond, sentCount, 1)
	require.InDelta(t, seconds*(groupCount*noticesPerSecond+reportsPerSecond), receivedCount, groupCount)
	require.True(t, gateway.getStatus().GetReady())
}

func TestGatewayKnowsItsClockLagAndSetsNoClock(t *testing.T) {
	r, gateway := startGatewayRun(t)
	gateway.clockOffset = -time.Hour
	r.runFor(15 * time.Second)
	lag, isKnown := gateway.process.host.WallTime.GetClockLag()
	require.True(t, isKnown)
	require.InDelta(t, time.Hour, lag, float64(time.Second))
	require.Equal(t, []string{"the wall clock is behind the other nodes"}, gateway.getStatus().GetAlarms())

	// One leader's wrong clock must not expire the tokens on every gateway.
	gateway.clockOffset, r.regions[regionUS].servers[0].clockOffset = 0, time.Hour
	r.runFor(15 * time.Second)
	lag, _ = gateway.process.host.WallTime.GetClockLag()
	require.Less(t, lag, time.Second)
}

func TestGatewayReachesALeaderAroundABrokenLink(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for _, isOneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("one way ", isOneWay), func(t *testing.T) {
			r, gateway := startGatewayRun(t)
			leader := r.regions[regionUS].nodes[r.regions[regionUS].placement[0][0].Index()]
			if r.network.links[leader.index][gateway.index].blocked++; !isOneWay {
				r.network.links[gateway.index][leader.index].blocked++
			}
			r.runFor(5 * time.Second)
			require.True(t, gateway.getStatus().GetReady())
			require.NotNil(t, r.callNode(gateway, &wire.Request{Operation: wire.Operation_AUDIT}).GetAudit())
		})
	}
}

func TestRestoreEndsTheCallsOfARunningGateway(t *testing.T) {
	r, gateway := startGatewayRun(t)
	for _, lost := range removeGateways(r.regions[regionUS].nodes) {
		lost.cutPower()
	}
	var response *wire.Response
	request := &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: r.traffic.getAccountID(0)}
	r.sendRequest(gateway, request, time.Minute, func(_ checker.Attempt, answer *wire.Response) { response = answer })
	process := gateway.process
	r.restoreRegion(regionUS, nil)
	r.waitUntilRecovered()
	require.Same(t, process, gateway.process, "the gateway needs no restart")
	require.Equal(t, wire.Code_UNAVAILABLE, response.GetCode())
	require.Contains(t, response.GetMessage(), "the region was restored")
	require.Equal(t, wire.Code_OK, r.callNode(gateway, request).GetCode())
}

func TestGatewaysUnderAllFaults(t *testing.T) {
	skipUnlessLongTestsFit(t)
	t.Parallel()
	for _, changesMembership := range []bool{false, true} {
		result := Run(Options{Seed: 13, Faults: ListFaults(), GatewayCount: 2, ChangeMembership: changesMembership})
		require.NoError(t, result.Err)
		require.Positive(t, result.Counters["sim_gateway_messages"])
		require.Positive(t, result.Counters["sim_gateway_faults"])
	}
}
