package replica

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/balancing"
	"woodhaven.example/escrowdb/internal/core/withdrawal"
	"woodhaven.example/escrowdb/internal/wire"
)

// maxWeightDelay is what remains of the 3 s in which a failed gateway leaves the routes, after its timeout and the next report of another.
const maxWeightDelay = time.Second

// withdrawalState is a node's part in the weights of the gateways, and in the withdrawal of slow ones.
type withdrawalState struct {
	// gateway is nil unless the node is one.
	gateway *withdrawal.Gateway
	cost    balancing.CostMeter
	rates   balancing.RateMeter
	// weights is the last Envelope.gateway_weights that the node has received or sent.
	weights *wire.GatewayWeights
	// reportTime is when this node last got a GatewayReport, or did not lead the coordinator.
	reportTime time.Duration
	// The planners are those of plannerTerm, in which this node led the coordinator.
	planner       *withdrawal.Planner
	weightPlanner *balancing.Planner
	plannerTerm   uint64
}

// reportGatewayLoad runs on a gateway at the end of each period of its lateness.Meter.
func (h *Host) reportGatewayLoad() {
	sample := withdrawal.Sample{RequestCount: h.requestCount}
	if h.groupNode.meter.IsStalling() {
		sample.StallShare = h.groupNode.meter.GetStallShare()
	}
	if h.options.SampleUtilization != nil {
		sample.Utilization = h.options.SampleUtilization()
	}
	if h.options.GetStolenShare != nil {
		sample.StolenShare = h.options.GetStolenShare()
	}
	h.withdrawal.cost.ObservePeriod(max(0, min(sample.Utilization, 1)-sample.StolenShare), max(sample.StolenShare, sample.StallShare))
	shardRates := h.withdrawal.rates.FinishPeriod(h.Tuning.LatenessPeriod)
	// The report joins the next batch, if the coordinator's leader also leads a shard.
	if report := h.withdrawal.gateway.ObservePeriod(h.Now, sample); report != nil && !h.isDraining() && h.HasLeader(h.GetCoordinatorGroup()) {
		report.Cost, report.ShardRates = float32(h.withdrawal.cost.GetCost()), shardRates
		h.outbox.GetLeaderEnvelope(h.GetCoordinatorGroup()).GatewayReport = report
	}
}

// exchangeWithdrawals takes an envelope from this region.
func (h *Host) exchangeWithdrawals(from config.NodeID, envelope *wire.Envelope) {
	state := &h.withdrawal
	if envelope.WithdrawalLease != nil && h.isGateway {
		wasWithdrawn := h.isWithdrawn()
		if state.gateway.ReceiveLease(envelope.WithdrawalLease); !wasWithdrawn && h.isWithdrawn() {
			h.Counters["gateway_withdrawals"]++
			h.Logger.Warn("this gateway is withdrawn", "cause", h.describeWithdrawal())
		}
	}
	if envelope.GatewayWeights != nil {
		state.weights = envelope.GatewayWeights
	}
	if envelope.GatewayReport == nil {
		return
	}
	group := h.findGroup(h.GetCoordinatorGroup())
	if !h.startup.running || group == nil || !group.IsRaftLeader() {
		return
	}
	if state.reportTime = h.Now; state.plannerTerm != group.GetTerm() {
		state.planner, state.plannerTerm = withdrawal.NewPlanner(h.Tuning.LatenessPeriod, h.Now), group.GetTerm()
		state.weightPlanner = balancing.NewPlanner(withdrawal.GetReportTimeout(h.Tuning.LatenessPeriod), h.Now)
	}
	if weights := state.weightPlanner.ReceiveReport(h.Now, from, envelope.GatewayReport, h.ShardCount); weights != nil {
		h.outbox.GetReadEnvelope(from).GatewayWeights = weights
		h.publishWeights(weights)
	}
	if lease := state.planner.ReceiveReport(h.Now, from, envelope.GatewayReport); lease != nil {
		group.ConfirmQuorum(func() { h.outbox.GetEnvelope(from, false).WithdrawalLease = lease })
	}
}

// expireWeights publishes a weight of 0 once all gateways are silent, since no report then causes new ones.
func (h *Host) expireWeights() {
	state := &h.withdrawal
	if !h.isCoordinatorLeader() || h.ClusterVersion < version.V7 {
		state.reportTime = h.Now
	} else if h.Now-state.reportTime >= withdrawal.GetReportTimeout(h.Tuning.LatenessPeriod) &&
		slices.ContainsFunc(h.Cluster.Regions[h.Region].Nodes, func(node config.Node) bool { return node.Gateway }) {
		h.publishWeights(&wire.GatewayWeights{Gateways: []uint32{0}})
	}
}

// publishWeights runs on the coordinator's leader. The nodes that are no gateways get weights by attachWeights. In a region so large that its
// notices are rarer than maxWeightDelay, they also get them at once if a gateway has left or joined.
func (h *Host) publishWeights(weights *wire.GatewayWeights) {
	previous := h.withdrawal.weights.GetGateways()
	h.withdrawal.weights = weights
	if h.ClusterVersion < version.V7 || h.GetNoticeInterval() <= maxWeightDelay ||
		slices.EqualFunc(previous, weights.Gateways, func(a, b uint32) bool { return (a > 0) == (b > 0) }) {
		return
	}
	for index := range h.Cluster.Regions[h.Region].Nodes {
		if node := config.NewNodeID(h.Region, index); node != h.Node && h.Cluster.GetNode(node).CanHostReplicas() {
			h.outbox.GetEnvelope(node, false).GatewayWeights = weights
		}
	}
}

// attachWeights adds the weights to the leader notices that the coordinator's leader sends to a node that is no gateway.
func (h *Host) attachWeights(envelope *wire.Envelope) {
	if len(envelope.LeaderNotices) > 0 && h.ClusterVersion >= version.V7 && h.isCoordinatorLeader() {
		envelope.GatewayWeights = h.withdrawal.weights
	}
}

func (h *Host) isWithdrawn() bool { return h.isGateway && h.withdrawal.gateway.IsWithdrawn(h.Now) }

// describeWithdrawal returns NodeStatus.withdrawal_cause.
func (h *Host) describeWithdrawal() string {
	if !h.isWithdrawn() {
		return ""
	}
	lostShare, medianShare := h.withdrawal.gateway.GetCause()
	return fmt.Sprintf("its machine lost %.0f%% of its time, and the region's median gateway %.0f%%", 100*lostShare, 100*medianShare)
}
