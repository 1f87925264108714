package replica

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/core/raftgroup"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// leaderEligibilityTimeout is how long a node's claim that it can lead is valid. A follower renews it at every heartbeat.
const leaderEligibilityTimeout = 100 * time.Millisecond

// groupNode implements raftgroup.Node for all Raft groups of a node.
type groupNode struct {
	*latenessTable
	clock       *turn.Clock
	topology    *turn.Topology
	diagnostics *turn.Diagnostics
	counters    turn.Counters
	outbox      *outbox.Outbox
	disk        *disk
	load        *pace.LoadMeter
	membership  *membership
	// findGroup returns this node's running replica of a group, or nil.
	findGroup func(group int) *raftgroup.Group

	// leaderEligibleUntil says, by node index, until when a node of this region counts as able to lead.
	leaderEligibleUntil []time.Duration
	// lastReceiveTimes has, by node index, the time of the last envelope from a node of this region that needed no relay.
	lastReceiveTimes []time.Duration
	isStopping       bool
}

// setNodeCount takes the number of nodes in the region, which never decreases.
func (n *groupNode) setNodeCount(nodeCount int) {
	n.leaderEligibleUntil = append(n.leaderEligibleUntil, make([]time.Duration, nodeCount-len(n.leaderEligibleUntil))...)
	n.lastReceiveTimes = append(n.lastReceiveTimes, make([]time.Duration, nodeCount-len(n.lastReceiveTimes))...)
}

// observeEligibility takes the field can_lead of an envelope from a node of this region.
func (n *groupNode) observeEligibility(from config.NodeID, canLead bool) {
	n.leaderEligibleUntil[from.Index()] = 0
	if canLead {
		n.leaderEligibleUntil[from.Index()] = n.clock.Now + leaderEligibilityTimeout
	}
}

func (n *groupNode) observeArrival(from config.NodeID) {
	if from.Region() == n.topology.Region && from.Index() < len(n.lastReceiveTimes) {
		n.lastReceiveTimes[from.Index()] = n.clock.Now
	}
}

func (n *groupNode) CanLead(node config.NodeID) bool {
	return n.clock.Now < n.leaderEligibleUntil[node.Index()]
}

func (n *groupNode) GetEnvelope(to config.NodeID, bulk bool) *wire.Envelope {
	return n.outbox.GetEnvelope(to, bulk)
}

func (n *groupNode) AppendRecord(group uint32, base bool, record []byte) {
	n.load.AddBytes(len(record))
	n.disk.append(group, base, record)
}

func (n *groupNode) BeginBaseRecord(group uint32) { n.disk.wal.BeginBase(group) }

func (n *groupNode) FinishBaseRecord(group uint32, record []byte) bool {
	isAppended := n.disk.wal.FinishBase(group, record)
	n.disk.hasUnflushed = n.disk.hasUnflushed || isAppended
	return isAppended
}

func (n *groupNode) AfterSync(done func())        { n.disk.wal.AfterSync(done) }
func (n *groupNode) IsStopping() bool             { return n.isStopping }
func (n *groupNode) IncrementCounter(name string) { n.counters[name]++ }
func (n *groupNode) Fail(err error)               { n.diagnostics.RecordFailure(err) }

func (n *groupNode) IsPlacementCurrent() bool {
	return n.topology.Cluster.Regions[n.topology.Region].Version >= n.membership.newestVersion
}

func (n *groupNode) CountLedGroups(node config.NodeID) (count int) {
	for group, leader := range n.topology.Leaders {
		if leader.Term != 0 && leader.Node == n.topology.Node {
			if local := n.findGroup(group); local != nil {
				leader.Node = local.GetSuccessor()
			}
		}
		if leader.Term != 0 && leader.Node == node {
			count++
		}
	}
	return count
}

func (n *groupNode) GetIncarnation(node config.NodeID) uint64 {
	if node == n.topology.Node {
		return n.disk.record.Starts[0].Incarnation
	}
	return n.disk.witnessTable.GetRecord(node).GetIncarnation()
}
