package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestAuditRunsOnAFollowerAndFallsBackToTheLeader(t *testing.T) {
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	run := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 500, Rate: 500, NodeCount: 3, ShardCount: 1}, func(*scenario) {})
	run.network.observe = nil
	run.runFor(3 * time.Second) // The preferred leader takes over.
	run.runLoad(time.Second)
	run.client.waitForCalls()
	run.runFor(2 * time.Second)
	home := run.regions[regionUS]
	leader, follower := home.nodes[home.placement[0][0].Index()], home.nodes[home.placement[0][2].Index()]
	getDigest := func(requireLeader bool) string {
		response := run.callNode(leader, &wire.Request{Operation: wire.Operation_AUDIT, RequireLeader: requireLeader})
		require.Equal(t, wire.Code_OK, response.GetCode(), response.GetMessage())
		return response.Audit.Digest
	}
	followerCount := follower.process.host.GetCounter("follower_audits")
	expected := getDigest(true)
	require.Equal(t, followerCount, follower.process.host.GetCounter("follower_audits"))
	require.Equal(t, expected, getDigest(false))
	require.Equal(t, followerCount+1, follower.process.host.GetCounter("follower_audits"))
	follower.killProcess()
	require.Equal(t, expected, getDigest(false))
}
