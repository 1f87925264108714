package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A load balancer routes by NodeStatus.serving, so the outage of one shard must not clear it.
func TestNodeServesWhileAnyGroupHasALeader(t *testing.T) {
	t.Parallel()
	r := startRollbackRun(t, 6, 2)
	placement := r.us[0].cluster.PlaceAllGroups()[regionUS][0]
	survivors := slices.DeleteFunc(slices.Clone(r.regions[regionUS].servers), func(target *node) bool {
		if slices.Contains(placement[:2], target.id) {
			target.pausedUntil = r.now + time.Minute
		}
		return target.pausedUntil > r.now
	})
	r.runFor(3 * time.Second)
	for _, target := range survivors {
		require.False(t, target.getStatus().GetReady(), target.name)
		require.True(t, target.getStatus().GetServing(), target.name)
	}
	for _, target := range survivors[1:] {
		target.pausedUntil = r.now + time.Minute
	}
	r.runFor(3 * time.Second)
	require.False(t, survivors[0].getStatus().GetServing())
}
