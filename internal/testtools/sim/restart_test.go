package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

// The start itself takes a round trip to the witnesses in other regions.
func TestRestartedNodeDoesNotWaitForPeriodicLeaderNotice(t *testing.T) {
	r := startIdleAccounts(t, 1, 1, 100_000)
	home := r.regions[regionUS]
	target := home.nodes[home.placement[0][0].Index()]
	for downtime := time.Second; downtime < 1500*time.Millisecond; downtime += 125 * time.Millisecond {
		r.runFor(3 * time.Second)
		target.killProcess()
		r.runFor(downtime)
		target.startProcess()
		startTime := r.now
		response := r.callNode(target, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: r.traffic.getAccountID(0)})
		require.Equal(t, wire.Code_OK, response.Code)
		t.Logf("answered %v after the start", r.now-startTime)
		require.Less(t, r.now-startTime, 150*time.Millisecond)
	}
}

func TestRestartedRegionLoadsLargeShardsInSteps(t *testing.T) {
	r := startOneShard(t, 1, `{name: deposits, accounts: 2000, rate: 500, populations: [{name: all, weight: 1, balance: 100, homes: {us: 1}}],
  classes: [{name: deposit, kind: deposit, weight: 1, payee: {population: all}, amount: 1}]}`, func(s *scenario) {
		s.tuning.MaxBlockingReplay, s.tuning.ImageArrivals, s.tuning.CheckpointBytes = 100, 500, 8<<10
	})
	r.runLoad(time.Second)
	r.client.waitForCalls()
	r.runFor(time.Second)
	servers := r.regions[regionUS].servers
	getDigest := func() string {
		response := r.callNode(servers[0], &wire.Request{Operation: wire.Operation_AUDIT})
		require.Equal(t, wire.Code_OK, response.GetCode(), response.GetMessage())
		return response.Audit.Digest
	}
	expected := getDigest()
	for _, server := range servers {
		server.killProcess()
		server.startProcess()
	}
	require.Equal(t, expected, getDigest())
	r.waitUntilRecovered()
	r.runLoad(time.Second)
	r.finishRun()
}
