package raftgroup

import (
	"strings"
	"testing"
)

// On a slow disk, the next regular checkpoint is due before the last one has ended.
func TestRegularCheckpointsDoNotStarveATransfer(t *testing.T) {
	c := startCluster(t)
	leader, follower := c.nodes[0], c.nodes[2]
	follower.isIsolated = true
	for range 20 {
		c.commitEntry(leader, strings.Repeat("x", 500))
	}
	follower.isIsolated, follower.group.CheckpointBytes = false, 0
	c.runUntil(func() bool { return follower.counters["snapshots_installed"] > 0 })
}
