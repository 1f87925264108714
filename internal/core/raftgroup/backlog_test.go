package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderWithBackloggedHistoryHandsOver(t *testing.T) {
	c := startCluster(t)
	c.commitEntry(c.nodes[0], "a")
	c.nodes[0].isBacklogged = true
	c.runFor(time.Second)
	require.True(t, c.nodes[1].isLeading)
}
