//go:build faultsuite

package faultsuite

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/bench"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

const gatewayCount = 3

// countGatewayRequests returns the number of requests that each running gateway of us has had since its start.
func (c *testCluster) countGatewayRequests() map[string]uint64 {
	counts := map[string]uint64{}
	for _, status := range c.getStatuses("us") {
		if status.GetGateway() {
			counts[status.GetName()] = status.GetCounters()["gateway_requests"]
		}
	}
	return counts
}

// A fifth of the payments go to the lost gateway, so a client that stayed there would exceed the limit at the 98th percentile.
func TestLostGatewayDelaysOnlyItsRequests(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, 2, devcluster.Options{GatewaysPerRegion: new(gatewayCount)})
	options := bench.Options{
		Interface: bench.InterfaceSDK, AcceptsPace: true, Rate: 1000, AccountCount: 10_000, Duration: 24 * time.Second, AssumeHealthy: true,
		ClientOptions: bench.ClientOptions{ClientCount: 48},
	}
	outages := []outage{{action: "kill", node: "us-gateway-1"}, {action: "pause", node: "us-gateway-2"}, {action: "stop", node: "us-gateway-3"}}
	c.runLoad("peak", options, func() {
		for index := range outages {
			current := &outages[index]
			startCount := c.countGatewayRequests()[current.node]
			c.waitUntil(current.node+" serves clients", func() bool { return c.countGatewayRequests()[current.node] > startCount+100 })
			current.start = time.Now()
			c.applyToNodes(current.action, current.node)
			time.Sleep(outageLength)
			c.applyToNodes(map[string]string{"kill": "start", "pause": "resume", "stop": "start"}[current.action], current.node)
		}
		c.applyToNodes("kill", "us-gateway-1", "us-gateway-2", "us-gateway-3")
		time.Sleep(outageLength)
		c.requireConfirmation("us")
		c.applyToNodes("start", "us-gateway-1", "us-gateway-2", "us-gateway-3")
	})
	for _, lost := range outages {
		var latencies []time.Duration
		for payment := range c.iterateConfirmations("us", lost.start) {
			if payment.scheduledAt < outageLength && !payment.isCrossRegion {
				latencies = append(latencies, payment.answeredAt-payment.scheduledAt)
			}
		}
		require.NotEmpty(t, latencies)
		slices.Sort(latencies)
		t.Logf("%s: count %d, p50 %v, p98 %v, max %v", lost.action, len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*98/100], slices.Max(latencies))
		require.LessOrEqual(t, latencies[len(latencies)*98/100], failoverLimit, lost.action)
	}
}

func TestPlainClientsSurviveLostGateways(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, 2, devcluster.Options{GatewaysPerRegion: new(gatewayCount)})
	options := bench.Options{
		Interface: bench.InterfaceGRPC, Rate: 500, AccountCount: 10_000, Duration: 12 * time.Second, AssumeHealthy: true,
		ClientOptions: bench.ClientOptions{ClientCount: 8},
	}
	c.runLoad("peak", options, func() {
		c.applyFaults("kill us-gateway-1", "pause us-gateway-2", "pause eu-gateway-1")
		time.Sleep(2 * outageLength) // The paused gateways then forward requests whose retries have been answered.
		c.requireConfirmation("us")
		c.applyFaults("start us-gateway-1", "resume us-gateway-2", "resume eu-gateway-1")
		c.requireConfirmation("us")
	})
}
