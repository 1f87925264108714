// Package recreation decides when and where a region re-creates the replicas of its dead or slow nodes. It only plans changes of the
// placement: the coordinator commits them, and each group's leader carries them out like an operator's moves.
package recreation

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// DefaultDelay is how long a node must be silent before its replicas are re-created.
	DefaultDelay = time.Minute
	// MinDelay keeps a restart from counting as a death.
	MinDelay = 10 * time.Second
	// roundsPerDelay is the number of polls of each node within the delay.
	roundsPerDelay = 20
	// silentPollCount is the number of consecutive unanswered polls from which a node is silent.
	silentPollCount = 3
)

// Monitor is the volatile state of a coordinator's leader. It polls the nodes of its region in rounds, and plans after each.
//
// Silence is counted in polls, not in time, so a new or a paused leader declares no node dead before it has polled it for
// the whole delay.
type Monitor struct {
	region        int
	roundInterval time.Duration
	roundStart    time.Duration
	// polledCount is the number of nodes whose turn in this round has passed.
	polledCount int
	// nodes is indexed like config.Region.Nodes.
	nodes  []nodeState
	groups []groupState
}

type nodeState struct {
	// report is nil before the first answer, and while the node is silent.
	report          *wire.NodeReport
	unansweredCount int
}

func (n *nodeState) isSilent() bool { return n.unansweredCount >= silentPollCount }
func (n *nodeState) isDead() bool   { return n.unansweredCount > roundsPerDelay }

// findReplica returns nil unless the node reports a replica of the group with the given number.
func (n *nodeState) findReplica(number uint32) *wire.ReplicaReport {
	replicas := n.report.GetReplicas()
	if index := slices.IndexFunc(replicas, func(replica *wire.ReplicaReport) bool { return replica.Group == number }); index >= 0 {
		return replicas[index]
	}
	return nil
}

// hasRoom reports whether the node, which has answered, can take a copy of source. That replaces its departing replica, if it has one.
func (n *nodeState) hasRoom(source *wire.ReplicaReport) bool {
	departing := n.findReplica(source.Group)
	return n.report.AvailableMemory+departing.GetMemorySize() >= source.MemorySize && n.report.AvailableDisk+departing.GetDiskSize() >= source.DiskSize
}

// NewMonitor returns a Monitor whose first round starts at now.
func NewMonitor(region int, delay, now time.Duration) *Monitor {
	return &Monitor{region: region, roundInterval: delay / roundsPerDelay, roundStart: now}
}

// ReceiveReport takes the answer of a node of the region.
func (m *Monitor) ReceiveReport(from config.NodeID, report *wire.NodeReport) {
	if from.Index() < len(m.nodes) {
		m.nodes[from.Index()] = nodeState{report: report}
	}
}

// Tick calls pollNode for each node that is due, spread evenly over the round. It returns a Plan at the end of a round,
// and otherwise nil.
func (m *Monitor) Tick(now time.Duration, cluster *config.Cluster, pollNode func(config.NodeID)) *Plan {
	nodes, elapsed := cluster.Regions[m.region].Nodes, now-m.roundStart
	m.nodes = append(m.nodes, make([]nodeState, len(nodes)-len(m.nodes))...)
	for ; m.polledCount < len(nodes) && elapsed*time.Duration(len(nodes)) >= m.roundInterval*time.Duration(m.polledCount); m.polledCount++ {
		if state := &m.nodes[m.polledCount]; nodes[m.polledCount].CanHostReplicas() {
			if state.unansweredCount++; state.isSilent() {
				state.report = nil
			}
			pollNode(config.NewNodeID(m.region, m.polledCount))
		}
	}
	if elapsed < m.roundInterval {
		return nil
	}
	m.roundStart, m.polledCount = now, 0
	if count := cluster.GetGroupTable(m.region).CountGroups(); len(m.groups) != count {
		m.groups = make([]groupState, count)
	}
	return newPlanner(cluster, m.region, m.nodes).buildPlan(m.groups)
}
