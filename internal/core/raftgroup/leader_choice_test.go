package raftgroup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

// Node 0 is the preferred leader. The commands are:
//
//	set node=N [late=PERCENT] [as-leader=PERCENT] [leads=COUNT] [slow] [busy] [substitute] [stopping] [warming-up] [isolated]
//	run for=DURATION [postponed]    prints the changes of the leader, and of the backoffs
//
// set replaces all of the node's conditions, and leads counts its other groups.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := startCluster(t)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "run" {
				duration, err := time.ParseDuration(data.CmdArgs[0].Vals[0])
				require.NoError(t, err)
				return c.listLeaderChanges(duration, data.HasArg("postponed"))
			}
			var index, latePercent, leaderPercent, ledCount int
			for name, value := range map[string]*int{"node": &index, "late": &latePercent, "as-leader": &leaderPercent, "leads": &ledCount} {
				if data.HasArg(name) {
					data.ScanArgs(t, name, value)
				}
			}
			node := c.nodes[index]
			node.lateness = &wire.Lateness{
				LateShare: float32(latePercent) / 100, LeaderShare: float32(leaderPercent) / 100, IsSlow: data.HasArg("slow"), IsSubstitute: data.HasArg("substitute"),
			}
			node.otherLedCount, node.isStopping, node.isIsolated, node.isBusy = ledCount, data.HasArg("stopping"), data.HasArg("isolated"), data.HasArg("busy")
			node.group.SetWarmingUp(data.HasArg("warming-up"))
			return ""
		})
	})
}

func (c *testCluster) listLeaderChanges(duration time.Duration, isPostponed bool) string {
	var lines []string
	findLeader := func() int { return slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.isLeading }) }
	for startTime, lastLeader := c.now, findLeader(); c.now < startTime+duration; c.runFor(testTickInterval) {
		for _, node := range c.nodes {
			if isPostponed {
				node.group.PostponeHandback()
			}
			if node.hasStartedBackoff {
				lines, node.hasStartedBackoff = append(lines, fmt.Sprintf("%d starts a backoff", node.id)), false
			}
		}
		if leader := findLeader(); leader >= 0 && leader != lastLeader {
			lines, lastLeader = append(lines, fmt.Sprintf("%d leads after %v", leader, (c.now-startTime).Round(100*time.Millisecond))), leader
		}
	}
	return strings.Join(lines, "\n")
}
