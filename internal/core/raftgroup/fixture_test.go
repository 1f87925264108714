package raftgroup

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const testTickInterval = 5 * time.Millisecond

var (
	testPlacement    = []config.NodeID{0, 1, 2}
	testJoinVersions = make([]uint64, len(testPlacement))
)

// testCluster runs three replicas on a clock, network and disks that the test controls.
type testCluster struct {
	t     *testing.T
	now   time.Duration
	nodes []*testNode
	// isBlocked, if set, selects the links that lose their messages.
	isBlocked func(from, to *testNode) bool
	// observeMessage, if set, is called before each delivery.
	observeMessage func(to *testNode, message *wire.RaftMessage)
}

// testNode implements Node, and a StateMachine whose state is the concatenation of the entries.
type testNode struct {
	cluster      *testCluster
	id           config.NodeID
	incarnation  uint64
	rebuildCount uint64
	group        *Group
	state        []byte
	counters     map[string]int

	isLeading, isIsolated, isStalled, isStopping, isUnreadyToLead, isBacklogged bool
	// otherLedCount is the number of other groups that the node leads.
	otherLedCount                           int
	lateness                                *wire.Lateness
	hasStartedBackoff, isBusy, isOverloaded bool
	// syncTime is the duration of a sync. syncingWrites run at syncEnd.
	syncTime, syncEnd time.Duration
	syncingWrites     []func()

	outbox map[config.NodeID]*wire.Envelope
	// records is what a restart recovers. pendingWrites run at the next sync.
	records       [][]byte
	pendingWrites []func()
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t}
	for _, id := range testPlacement {
		c.nodes = append(c.nodes, &testNode{
			cluster: c, id: id, incarnation: 1, counters: map[string]int{},
			records: [][]byte{testBootstrap.Encode()},
		})
		c.nodes[id].restart()
	}
	c.runUntil(func() bool { return c.nodes[0].isLeading })
	return c
}

// restart drops everything that was not synced.
func (n *testNode) restart() {
	stored, err := DecodeRecords(n.records)
	require.NoError(n.cluster.t, err)
	state, _ := stored.GetCheckpoint()
	require.NoError(n.cluster.t, n.RestoreState(state))
	n.isLeading, n.pendingWrites, n.outbox = false, nil, map[config.NodeID]*wire.Envelope{}
	n.group, err = Start(Options{
		Self: n.id, Placement: testPlacement, JoinVersions: testJoinVersions, CheckpointBytes: 1000, Node: n,
		RebuildCount: n.rebuildCount, Random: rand.New(rand.NewPCG(1, uint64(n.id))), Logger: slog.New(slog.DiscardHandler),
		ReadTime:        func() time.Duration { return n.cluster.now },
		MustSavePackets: func() bool { return n.isBusy },
		OnLeadership:    func(leading bool) { n.isLeading = leading },
	}, stored, n, n.cluster.now)
	require.NoError(n.cluster.t, err)
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += testTickInterval {
		for _, node := range c.nodes {
			node.runTurn()
		}
	}
}

func (c *testCluster) runUntil(condition func() bool) {
	c.t.Helper()
	for deadline := c.now + time.Minute; !condition(); c.runFor(testTickInterval) {
		require.Less(c.t, c.now, deadline, "the condition never held")
	}
}

func (c *testCluster) commitEntry(leader *testNode, entry string) {
	expected := string(leader.state) + entry
	require.True(c.t, leader.group.Propose([]byte(entry)))
	c.runUntil(func() bool { return string(leader.state) == expected })
}

func (n *testNode) runTurn() {
	if writes := n.pendingWrites; !n.isStalled && n.cluster.now >= n.syncEnd {
		if n.pendingWrites = nil; n.syncTime > 0 {
			writes, n.syncingWrites, n.syncEnd = n.syncingWrites, writes, n.cluster.now+n.syncTime
		}
		for _, write := range writes {
			write()
		}
	}
	if n.group.Tick(n.cluster.now); n.isLeading && n.group.CanStartReads() {
		n.group.StartReads()
	}
	n.group.Process()
	for _, peer := range n.cluster.nodes {
		if n.cluster.isBlocked != nil && n.cluster.isBlocked(n, peer) {
			continue
		}
		if envelope := n.outbox[peer.id]; envelope != nil && !n.isIsolated && !peer.isIsolated {
			received := new(wire.Envelope)
			require.NoError(n.cluster.t, received.UnmarshalVT(wire.Marshal(envelope)))
			for _, message := range received.RaftMessages {
				if n.cluster.observeMessage != nil {
					n.cluster.observeMessage(peer, message)
				}
				peer.group.Receive(message)
			}
		}
	}
	clear(n.outbox)
	n.group.EndTurn()
}

func (n *testNode) GetEnvelope(to config.NodeID, _ bool) *wire.Envelope {
	if n.outbox[to] == nil {
		n.outbox[to] = new(wire.Envelope)
	}
	return n.outbox[to]
}

func (*testNode) BeginBaseRecord(uint32)               {}
func (*testNode) FinishBaseRecord(uint32, []byte) bool { return false }

func (n *testNode) AppendRecord(_ uint32, base bool, record []byte) {
	record = slices.Clone(record)
	n.AfterSync(func() {
		if base {
			n.records = nil
		}
		n.records = append(n.records, record)
	})
}

func (n *testNode) AfterSync(done func()) { n.pendingWrites = append(n.pendingWrites, done) }
func (n *testNode) GetIncarnation(node config.NodeID) uint64 {
	return n.cluster.nodes[node].incarnation
}
func (n *testNode) IsPlacementCurrent() bool     { return true }
func (n *testNode) IsStopping() bool             { return n.isStopping }
func (n *testNode) IncrementCounter(name string) { n.counters[name]++ }
func (n *testNode) Fail(err error)               { require.NoError(n.cluster.t, err) }

func (n *testNode) CountLedGroups(node config.NodeID) int {
	peer := n.cluster.nodes[node]
	if peer.isLeading {
		return peer.otherLedCount + 1
	}
	return peer.otherLedCount
}

func (n *testNode) GetLateness(node config.NodeID) *wire.Lateness {
	return n.cluster.nodes[node].lateness
}
func (n *testNode) IsOverloaded() bool { return n.isOverloaded }
func (n *testNode) StartBackoff()      { n.hasStartedBackoff = true }

func (n *testNode) GetAvoidableStallShare() (share float64, isBusy bool) {
	if !n.lateness.GetIsSlow() {
		return 0, false
	}
	return float64(n.lateness.LateShare), n.isBusy
}

func (n *testNode) CanLead(node config.NodeID) bool {
	peer := n.cluster.nodes[node]
	return !peer.isIsolated && !peer.isStalled && !peer.isStopping
}

func (n *testNode) Apply(entry []byte) error {
	n.state = append(n.state, entry...)
	return nil
}

func (n *testNode) RestoreState(state []byte) error {
	n.state = []byte(string(state))
	return nil
}

func (n *testNode) EncodeState() []byte                               { return []byte(string(n.state)) }
func (n *testNode) IsReadyToLead() bool                               { return !n.isUnreadyToLead }
func (n *testNode) CanApply() bool                                    { return true }
func (n *testNode) IsBacklogged() bool                                { return n.isBacklogged }
func (n *testNode) SyncFiles(done func([]byte, func()))               { done(nil, func() {}) }
func (n *testNode) FindMissingHistory([]byte) (*wire.LogChunk, error) { return nil, nil }
func (n *testNode) ReadHistory(*wire.LogChunk, int) ([]byte, error)   { return nil, nil }
func (n *testNode) ExtendHistory(*wire.LogChunk) bool                 { return false }

var testBootstrap = Bootstrap{Placement: testPlacement, JoinVersions: testJoinVersions, Incarnation: 1, Term: 1}
