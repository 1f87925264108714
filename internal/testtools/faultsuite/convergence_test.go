//go:build faultsuite

package faultsuite

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// convergenceLimit is the promised time from a heal until all regions show the same balances.
const convergenceLimit = 5 * time.Second

// watchConvergence times each heal under load in the background, so that the scenario keeps its timing. The next fault
// ends the measurement.
func (c *testCluster) watchConvergence(action string, startTime time.Time) {
	if !c.isUnderLoad || action == "start" || action == "resume" {
		return
	}
	if c.cancelConvergenceWatch != nil {
		c.cancelConvergenceWatch()
	}
	if action == "heal" {
		ctx, cancel := context.WithCancel(c.t.Context())
		c.cancelConvergenceWatch = cancel
		c.convergenceWatches.Go(func() error { return c.checkConvergence(ctx, startTime) })
	}
}

// checkConvergence returns an error unless every shard applies a cut of every other region from after healTime within
// convergenceLimit. It returns nil if ctx ends before that limit. The cluster cannot converge while the whole machine is stalled, so that time does not count.
func (c *testCluster) checkConvergence(ctx context.Context, healTime time.Time) error {
	for _, region := range c.regions {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			count := c.countConvergedShards(region, healTime)
			if elapsed := machineStalls.GetRunningTime(healTime); elapsed > convergenceLimit && ctx.Err() == nil {
				return fmt.Errorf("%d of %d shards of %s had converged %v after the heal, expected all within %v",
					count, shardCount, region, elapsed, convergenceLimit)
			}
			if count == shardCount {
				break
			}
		}
	}
	return nil
}

// countConvergedShards counts the shards of region whose leader lags behind no region by more than the time since healTime.
func (c *testCluster) countConvergedShards(region string, healTime time.Time) int {
	maxLagSeconds, groups := time.Since(healTime).Seconds(), map[string]bool{}
	for _, status := range c.getStatuses(region) {
		convergedPeerCount := 0
		for _, peer := range status.GetPeers() {
			if peer.GetLagSeconds() < maxLagSeconds {
				convergedPeerCount++
			}
		}
		for _, replica := range status.GetReplicas() {
			if convergedPeerCount == len(c.regions)-1 && replica.GetRole() == "leader" && strings.HasPrefix(replica.GetGroup(), "shard-") {
				groups[replica.GetGroup()] = true
			}
		}
	}
	return len(groups)
}

func TestLateConvergenceIsReported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, len(regions))
	_, err := c.clients["eu"].CreateAccount(t.Context(), "eu.shop", "USD", 1)
	require.NoError(t, err)
	c.waitForEqualAudits()
	c.applyFaults("isolate eu")
	require.ErrorContains(t, c.checkConvergence(t.Context(), time.Now()), "0 of 4 shards of us had converged")
	healTime := time.Now()
	c.applyFaults("heal")
	require.NoError(t, c.checkConvergence(t.Context(), healTime))
}
