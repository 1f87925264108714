//go:build faultsuite

package faultsuite

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/bench"
)

// The sleeps in the scenarios are the durations of faults. Nothing depends on them for synchronisation.

var regions = []string{"us", "eu", "sa"}

const loadDuration = 12 * time.Second

var loadRate = flag.Float64("rate", 150, "payments per second of each scenario")

// secondsPerPayment is, by workload, the mean time between two payments of an account. In circular, most payments
// borrow rights.
var secondsPerPayment = map[string]float64{"circular": 0.4, "peak": 13, "payee": 2, "transactions": 2}

// runScenario checks deadlines too, so a scenario that pauses a node must use the SDK.
func runScenario(t *testing.T, workloadName string, api bench.Interface, injectFaults func(c *testCluster)) {
	t.Parallel()
	c := startCluster(t, len(regions))
	options := bench.Options{
		Interface: api, AccountCount: int(*loadRate * secondsPerPayment[workloadName]), Rate: *loadRate,
		Duration: loadDuration, CheckDeadlines: true,
	}
	c.runLoad(workloadName, options, func() {
		time.Sleep(time.Second)
		injectFaults(c)
		for _, region := range regions {
			c.waitForVoters(region)
		}
	})
}

func TestKillAllNodes(t *testing.T) {
	runScenario(t, "circular", bench.InterfaceSDK, func(c *testCluster) {
		for range 2 {
			c.applyToNodes("kill", listProcesses(regions...)...)
			c.applyToNodes("start", listProcesses(regions...)...)
			c.requireAvailable(regions...)
			time.Sleep(time.Second)
		}
	})
}

func TestKillOneNodePerRegion(t *testing.T) {
	runScenario(t, "peak", bench.InterfaceGRPC, func(c *testCluster) {
		for _, names := range [][]string{{"us-1", "eu-2", "sa-3"}, {"us-2", "eu-3", "sa-1"}} {
			c.applyToNodes("kill", names...)
			c.requireAvailable(regions...)
			time.Sleep(2 * time.Second)
			c.applyToNodes("start", names...)
			time.Sleep(time.Second)
		}
	})
}

func TestKillAndPauseLeaders(t *testing.T) {
	runScenario(t, "circular", bench.InterfaceSDK, killAndPauseLeaders)
}

func TestPayeesSeeCreditsWhileLeadersFail(t *testing.T) {
	runScenario(t, "payee", bench.InterfaceSDK, killAndPauseLeaders)
}

func TestTransactionsWhileLeadersAndLinksFail(t *testing.T) {
	runScenario(t, "transactions", bench.InterfaceSDK, func(c *testCluster) {
		c.applyFaults("isolate us")
		killAndPauseLeaders(c)
		c.applyFaults("heal")
	})
}

func killAndPauseLeaders(c *testCluster) {
	for round, group := range []string{"shard-0", "coordinator", "shard-1", "shard-2", "coordinator", "shard-3"} {
		region, actions := regions[round%2], [][2]string{{"kill", "start"}, {"pause", "resume"}}[round/3]
		leader := c.waitForLeaders(region)[group]
		c.applyToNodes(actions[0], leader)
		c.requireAvailable(region)
		time.Sleep(700 * time.Millisecond)
		c.applyToNodes(actions[1], leader)
	}
}

func TestPauseMajorityAndRegion(t *testing.T) {
	runScenario(t, "peak", bench.InterfaceSDK, func(c *testCluster) {
		for _, names := range [][]string{{"us-1", "us-2"}, listProcesses("eu")} {
			c.applyToNodes("pause", names...)
			c.requireAvailable("sa")
			time.Sleep(3 * time.Second)
			c.applyToNodes("resume", names...)
			time.Sleep(time.Second)
		}
	})
}

func TestIsolatedAndPartialPartitions(t *testing.T) {
	runScenario(t, "peak", bench.InterfaceJSON, func(c *testCluster) {
		for _, action := range []string{"isolate us", "block eu sa", "partition us sa"} {
			c.applyFaults(action)
			if action == "isolate us" {
				c.requireConfirmation("us")
			}
			time.Sleep(3 * time.Second)
			c.requireAvailable(regions...)
			c.applyFaults("heal")
		}
	})
}

func TestFlappingPartitionsWithLoss(t *testing.T) {
	runScenario(t, "circular", bench.InterfaceGRPC, func(c *testCluster) {
		for round := range 12 {
			c.applyFaults("loss 5", "isolate "+regions[round%len(regions)])
			time.Sleep(time.Duration(1+round%4) * 150 * time.Millisecond)
			c.applyFaults("heal", "loss 20")
			time.Sleep(400 * time.Millisecond)
		}
		c.applyFaults("heal")
	})
}

func TestGracefulStopHandsOverLeadership(t *testing.T) {
	runScenario(t, "peak", bench.InterfaceSDK, func(c *testCluster) {
		for range 3 {
			c.waitForVoters("us")
			leader := c.waitForLeaders("us")["shard-0"]
			logLength := len(c.readLog(leader))
			require.NoError(t, c.StopNode(leader))
			// Without a handover, the node would exit without having seen its leadership end.
			require.Contains(t, c.readLog(leader)[logLength:], `"leading":false`)
			require.NotContains(t, slices.Collect(maps.Values(c.waitForLeaders("us"))), leader)
			c.applyToNodes("start", leader)
			time.Sleep(time.Second)
		}
	})
}

func TestRestartInIsolatedRegionWithNodeDown(t *testing.T) {
	runScenario(t, "circular", bench.InterfaceSDK, func(c *testCluster) {
		c.applyFaults("isolate us", "kill us-3", "kill us-1", "start us-1")
		c.requireAvailable("us")
		time.Sleep(2 * time.Second)
		c.applyFaults("heal", "start us-3")
	})
}
