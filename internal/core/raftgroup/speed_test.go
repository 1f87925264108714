package raftgroup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

// testLoad is what the replicas measure in each tick. costs holds the nanoseconds per byte of each node.
type testLoad struct {
	byteCount int
	costs     [3]time.Duration
	// leaderPercent is added to the cost of whichever replica leads.
	leaderPercent time.Duration
	isLate        func(leader *testNode) bool
}

const busyByteCount = 5000

func isAlwaysLate(*testNode) bool      { return true }
func isFirstNodeLate(n *testNode) bool { return n.id == 0 }

type leaderChange struct {
	index int
	time  time.Duration
}

// runLoad returns the new leaders, with the time since the call.
func (c *testCluster) runLoad(load testLoad, duration time.Duration) (changes []leaderChange) {
	findLeader := func() int { return slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.isLeading }) }
	for startTime, lastLeader := c.now, findLeader(); c.now < startTime+duration; c.runFor(testTickInterval) {
		for index, node := range c.nodes {
			applyTime := time.Duration(load.byteCount) * load.costs[index]
			if node.isLeading {
				applyTime += applyTime * load.leaderPercent / 100
				node.group.ObserveCommit(load.isLate != nil && load.isLate(node))
			}
			node.group.ObserveApply(load.byteCount, applyTime)
		}
		if leader := findLeader(); leader >= 0 && leader != lastLeader {
			changes, lastLeader = append(changes, leaderChange{leader, c.now - startTime}), leader
		}
	}
	return changes
}

func newSlowLeaderLoad() testLoad {
	return testLoad{byteCount: busyByteCount, costs: [3]time.Duration{80, 50, 40}, isLate: isFirstNodeLate}
}

func TestSlowLeaderMovesOnceToFastestReplica(t *testing.T) {
	c := startCluster(t)
	changes := c.runLoad(newSlowLeaderLoad(), 5*time.Minute)
	require.Len(t, changes, 1)
	require.Equal(t, 2, changes[0].index)
	require.InDelta(t, 4.5, changes[0].time.Seconds(), 1)
	require.Equal(t, 1, c.nodes[0].counters["speed_handovers"])

	changes = c.runLoad(testLoad{}, time.Minute)
	require.Len(t, changes, 1, "an idle group returns to its preferred leader")
	require.Equal(t, 0, changes[0].index)
	require.Greater(t, changes[0].time, idlePeriodCount*time.Second)
}

func TestLeaderStays(t *testing.T) {
	for name, adjust := range map[string]func(*testCluster, *testLoad){
		"commits are on time":         func(_ *testCluster, load *testLoad) { load.isLate = nil },
		"load is light":               func(_ *testCluster, load *testLoad) { load.byteCount = 100 },
		"difference is within margin": func(_ *testCluster, load *testLoad) { load.costs = [3]time.Duration{56, 40, 40} },
		"followers lead other groups": func(c *testCluster, _ *testLoad) { c.nodes[1].otherLedCount, c.nodes[2].otherLedCount = 1, 1 },
		"followers cannot lead":       func(c *testCluster, _ *testLoad) { c.nodes[1].isStopping, c.nodes[2].isStopping = true, true },
		"followers are warming up": func(c *testCluster, _ *testLoad) {
			c.nodes[1].group.SetWarmingUp(true)
			c.nodes[2].group.SetWarmingUp(true)
		},
		"followers report no speed": func(c *testCluster, _ *testLoad) {
			c.observeMessage = func(_ *testNode, message *wire.RaftMessage) { message.Speed = nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, load := startCluster(t), newSlowLeaderLoad()
			adjust(c, &load)
			require.Empty(t, c.runLoad(load, time.Minute))
		})
	}
}

func TestPreferredLeaderGetsLeadershipBackOnceItIsWarm(t *testing.T) {
	c := startCluster(t)
	c.nodes[0].isStopping = true
	c.nodes[1].group.SetWarmingUp(true)
	c.nodes[2].group.SetWarmingUp(true)
	require.Len(t, c.runLoad(testLoad{}, time.Second), 1, "a stopping leader yields to a cold replica")
	c.nodes[0].isStopping = false
	c.nodes[0].group.SetWarmingUp(true)
	require.Empty(t, c.runLoad(testLoad{}, time.Minute))
	c.nodes[0].group.SetWarmingUp(false)
	require.Len(t, c.runLoad(testLoad{}, 2*preferredLeaderDelay), 1)
	require.True(t, c.nodes[0].isLeading)
}

func TestShortSlowdownsCauseNoMove(t *testing.T) {
	c := startCluster(t)
	for range 10 {
		require.Empty(t, c.runLoad(testLoad{byteCount: busyByteCount, costs: [3]time.Duration{40, 40, 40}}, 4*time.Second))
		require.Empty(t, c.runLoad(newSlowLeaderLoad(), 2*time.Second))
	}
}

func TestMovesThatDoNotHelpBackOff(t *testing.T) {
	load := testLoad{byteCount: busyByteCount, costs: [3]time.Duration{40, 40, 40}, leaderPercent: 80, isLate: isAlwaysLate}
	c := startCluster(t)
	require.LessOrEqual(t, len(c.runLoad(load, 10*time.Minute)), 15)
	require.LessOrEqual(t, len(c.runLoad(load, 10*time.Minute)), 3)
}

func TestPreferredLeaderReturnsAfterSpeedMove(t *testing.T) {
	for name, change := range map[string]func(*testCluster){
		"it restarts":          func(c *testCluster) { c.nodes[0].restart() },
		"leaders are piled up": func(c *testCluster) { c.nodes[2].otherLedCount = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			require.Len(t, c.runLoad(newSlowLeaderLoad(), 10*time.Second), 1)
			change(c)
			c.runLoad(testLoad{byteCount: busyByteCount, costs: [3]time.Duration{40, 40, 40}}, 6*time.Second)
			require.True(t, c.nodes[0].isLeading)
		})
	}
}

func TestSlowPreferredLeaderGetsNoHandbackUnderLoad(t *testing.T) {
	c, load := startCluster(t), newSlowLeaderLoad()
	load.isLate = nil
	c.runLoad(load, 10*time.Second)
	c.nodes[0].isIsolated = true
	require.Len(t, c.runLoad(load, time.Second), 1)
	c.nodes[0].isIsolated = false
	c.runLoad(load, time.Minute)
	require.False(t, c.nodes[0].isLeading)
	require.Zero(t, c.nodes[1].counters["leadership_handovers"])

	load.costs[0] = load.costs[1]
	c.runLoad(load, 10*time.Second)
	require.True(t, c.nodes[0].isLeading)
}

func TestCostIncludesTheWaitForTheCPUButNotLongTurns(t *testing.T) {
	for tickWait, expectedCost := range map[time.Duration]uint32{0: 40_000, testTickInterval: 80_000} {
		group := Group{speed: speedTracker{period: time.Second}}
		for now := 2 * testTickInterval; now <= 5*time.Second; now += 2 * testTickInterval {
			group.ObserveApply(1024, 40*time.Microsecond)
			group.ObserveTickWait(tickWait)
			group.speed.observeTick(now)
		}
		require.Equal(t, expectedCost, group.speed.cost)
	}
}

func TestStoppingLeaderAvoidsSlowPreferredLeader(t *testing.T) {
	c := startCluster(t)
	c.runLoad(newSlowLeaderLoad(), 10*time.Second)
	c.nodes[2].isStopping = true
	changes := c.runLoad(newSlowLeaderLoad(), 10*time.Second)
	require.Len(t, changes, 1)
	require.Equal(t, 1, changes[0].index)
}

func TestElectedLeaderOfAnotherGroupMovesToASpareNode(t *testing.T) {
	c := startCluster(t)
	c.nodes[1].otherLedCount, c.nodes[0].isIsolated = 1, true
	c.runFor(10 * time.Second)
	require.True(t, c.nodes[2].isLeading)
	require.Equal(t, 1, c.nodes[1].counters["leadership_handovers"])
	require.Zero(t, c.nodes[2].counters["leadership_handovers"])
}
