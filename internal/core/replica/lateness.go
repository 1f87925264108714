package replica

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/lateness"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// latenessTable holds this node's lateness and the last report of each other node of the region. A report joins the first
// envelope to each node after a change, so it costs no message.
type latenessTable struct {
	topology *turn.Topology
	meter    *lateness.Meter
	// own is replaced, not modified, since an envelope may outlast its turn.
	own *wire.Lateness
	// received and sent hold the last report from and to a node.
	received, sent map[config.NodeID]*wire.Lateness
}

func newLatenessTable(topology *turn.Topology, period, now time.Duration) *latenessTable {
	return &latenessTable{
		topology: topology, meter: lateness.NewMeter(period, now),
		received: map[config.NodeID]*wire.Lateness{}, sent: map[config.NodeID]*wire.Lateness{},
	}
}

// measureLateness runs at every tick.
func (h *Host) measureLateness() {
	tick := lateness.Tick{Delay: h.TickWait}
	if !h.isGateway && h.disk.wal.IsSyncing() {
		tick.SyncAge = h.Now - h.disk.syncStartTime
	}
	if h.options.ReadCPUTime != nil {
		tick.CPUTime = h.options.ReadCPUTime()
	}
	if h.groupNode.meter.ObserveTick(h.Now, tick) {
		if h.groupNode.updateReport(); h.isGateway {
			h.reportGatewayLoad()
		}
	}
	if stall := h.groupNode.meter.GetTickStall(); stall > 0 {
		if h.Counters["stall_microseconds"] += uint64(stall.Microseconds()); h.options.OnStall != nil {
			h.options.OnStall(stall)
		}
	}
}

func (t *latenessTable) updateReport() {
	t.own = t.meter.BuildReport()
	for group, leader := range t.topology.Leaders {
		if preferred := t.topology.Placement[t.topology.Region][group][0]; leader.Term != 0 && leader.Node == t.topology.Node && preferred != leader.Node {
			t.own.IsSubstitute = t.own.IsSubstitute || lateness.IsAvoided(t.received[preferred])
		}
	}
}

// TakeReport returns the report for a live envelope to a node, or nil.
func (t *latenessTable) TakeReport(to config.NodeID) *wire.Lateness {
	if to.Region() != t.topology.Region || t.topology.ClusterVersion < version.V6 || t.sent[to] == t.own {
		return nil
	}
	t.sent[to] = t.own
	return t.own
}

func (t *latenessTable) GetLateness(node config.NodeID) *wire.Lateness {
	if node == t.topology.Node {
		return t.own
	}
	return t.received[node]
}

func (t *latenessTable) IsOverloaded() bool { return t.meter.IsOverloaded() }

func (t *latenessTable) StartBackoff() {
	t.meter.StartBackoff()
	t.updateReport()
}

func (t *latenessTable) GetAvoidableStallShare() (share float64, isBusy bool) {
	if t.topology.ClusterVersion < version.V6 || !t.meter.IsStalling() || t.meter.IsBusy() && t.isLatenessCommon() {
		return 0, false
	}
	return t.meter.GetStallShare(), t.meter.IsBusy()
}

// isLatenessCommon reports whether most other leaders of the region's shards are about as late as this node, as in an overload.
func (t *latenessTable) isLatenessCommon() bool {
	var shares []float64
	for _, leader := range t.topology.Leaders[:t.topology.ShardCount] {
		if leader.Term != 0 && leader.Node != t.topology.Node {
			shares = append(shares, float64(t.received[leader.Node].GetLateShare()))
		}
	}
	slices.Sort(shares)
	return len(shares) > 0 && !lateness.IsClearlyWorse(t.meter.GetStallShare(), shares[(len(shares)-1)/2])
}
