package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestBusyShardGetsMoreGateways(t *testing.T) {
	r, gateways, _ := startGatewayRegion(t)
	const accountID = "us.busy"
	for range 300 {
		for range 30 {
			gateways[0].process.submitRequest(&wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: accountID, TimeoutMs: 1000}, func(*wire.Response) {})
		}
		r.runFor(10 * time.Millisecond)
	}
	named := map[string]bool{}
	for clientID := range uint64(600) {
		named[gateways[1].process.pacer.Routes.GetGatewayRoutes(clientID, r.now).GetGateways()[ids.GetShard(accountID, r.cluster.ShardCount)]] = true
	}
	require.GreaterOrEqual(t, len(named), len(gateways)-1)
}

func TestNoNodeListsADeadGateway(t *testing.T) {
	t.Parallel()
	for _, zoneSize := range []int{1, 43} {
		t.Run(fmt.Sprint(zoneSize), func(t *testing.T) {
			r := newClockRun(t, 1, func(s *scenario) {
				setZoneSize(s.cluster, zoneSize)
				configtest.AddGateways(s.cluster, regionUS, 4)
			})
			home := r.regions[regionUS]
			requireRoutesWithoutGateway := func() {
				for _, server := range home.servers {
					for clientID := range uint64(100) {
						routes := server.process.pacer.Routes.GetGatewayRoutes(clientID, r.now).GetGateways()
						require.NotEmpty(t, routes)
						require.NotContains(t, routes, home.gateways[0].name, server.name)
					}
				}
			}
			r.waitUntilRecovered()
			r.runFor(5 * time.Second)
			home.gateways[0].killProcess()
			r.runFor(3 * time.Second)
			requireRoutesWithoutGateway()
			for _, server := range home.servers[:config.ReplicaCount] {
				server.killProcess()
				server.startProcess()
				r.runFor(3 * time.Second)
				requireRoutesWithoutGateway()
			}
			killProcesses(home.gateways...)
			r.runFor(3 * time.Second)
			for _, server := range home.servers {
				require.Empty(t, server.process.pacer.Routes.GetGatewayRoutes(1, r.now).GetGateways(), server.name)
			}
			home.gateways[1].startProcess()
			r.runFor(10 * time.Second)
			requireRoutesWithoutGateway()
		})
	}
}

const routedClientCount = 600

// countRoutes returns the number of routes from source that name each gateway.
func (r *scriptedRun) countRoutes(source *node) map[string]int {
	counts := map[string]int{}
	for clientID := range uint64(routedClientCount) {
		routes := source.process.pacer.Routes.GetGatewayRoutes(clientID, r.now).GetGateways()
		require.Len(r.t, routes, r.cluster.ShardCount)
		for _, name := range routes {
			counts[name]++
		}
	}
	return counts
}

// The cost of a gateway falls from its start on, so the weights of gateways that have started at different times converge only after several time constants.
func TestEqualGatewaysGetEqualSharesOfTheRoutes(t *testing.T) {
	r, gateways, _ := startGatewayRegion(t)
	r.runLoad(23 * time.Second)
	counts, evenCount := r.countRoutes(gateways[5]), routedClientCount*r.cluster.ShardCount/len(gateways)
	for _, gateway := range gateways {
		require.Greater(t, counts[gateway.name], evenCount*3/4, gateway.name)
	}
}

func TestRoutesAvoidSlowAndLostGatewaysAcrossAChangeOfLeader(t *testing.T) {
	r, gateways, _ := startGatewayRegion(t)
	// countClients returns the number of routes that name each gateway, after the load has run for duration.
	countClients := func(duration time.Duration) map[string]int {
		r.runLoad(duration)
		return r.countRoutes(gateways[5])
	}
	evenCount := routedClientCount * r.cluster.ShardCount / len(gateways)
	counts := countClients(3 * time.Second)
	for _, gateway := range gateways {
		require.Greater(t, counts[gateway.name], evenCount/2, gateway.name)
	}

	r.slowDown(gateways[0], 0.3, time.Minute)
	gateways[1].pausedUntil = r.now + 8*time.Second
	require.Zero(t, countClients(2500 * time.Millisecond)[gateways[1].name])
	require.Less(t, countClients(2500 * time.Millisecond)[gateways[0].name], evenCount/10)

	// The next leader must not name only the gateways that it has heard first.
	r.listLeaders()[r.cluster.ShardCount].pausedUntil = r.now + time.Minute
	for range 25 {
		counts = countClients(100 * time.Millisecond)
		for _, gateway := range gateways[2:] {
			require.Positive(t, counts[gateway.name], gateway.name)
		}
	}
	require.Positive(t, countClients(12 * time.Second)[gateways[1].name], "after its pause")
}
