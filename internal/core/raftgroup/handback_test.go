package raftgroup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateLeaderOfTwoMoreGroupsHandsBackEarly(t *testing.T) {
	for name, test := range map[string]struct {
		turnInterval     time.Duration
		otherLedCount    int
		expectedHandback bool
	}{
		"late, and two groups more":    {60 * time.Millisecond, 2, true},
		"late, and one group more":     {60 * time.Millisecond, 1, false},
		"on time, and two groups more": {testTickInterval, 2, false},
	} {
		c := startCluster(t)
		preferred, leader := c.nodes[0], c.nodes[1]
		preferred.isIsolated = true
		c.runUntil(func() bool { return leader.isLeading })
		preferred.isIsolated, preferred.otherLedCount, leader.otherLedCount, c.nodes[2].otherLedCount = false, 1, test.otherLedCount, 1
		for end := c.now + preferredLeaderDelay*3/4; c.now < end; c.now += testTickInterval {
			for _, node := range c.nodes {
				if node != leader || c.now%test.turnInterval == 0 {
					node.runTurn()
				}
			}
		}
		require.Equal(t, test.expectedHandback, preferred.isLeading, name)
	}
}
