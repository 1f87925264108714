package sim

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// Of the seeds that start at the latest cluster version, two in gatewaySeedInterval have gateways.
	gatewaySeedInterval = 7
	maxGatewayCount     = 3
	// gatewayRequestShare is the fraction of the requests that a region's gateways get, unless a Workload sends them all.
	gatewayRequestShare = 0.6
)

// drawGateways adds gateways to the scenario. It must follow selectClusterVersion.
func (s *simulation) drawGateways() {
	cluster := s.scenario.cluster
	isDrawn := s.options.Workload == nil && s.options.Seed%gatewaySeedInterval >= gatewaySeedInterval-2 && cluster.GetClusterVersion() >= version.V6
	for index := range cluster.Regions {
		region, count := &cluster.Regions[index], s.options.GatewayCount
		if isDrawn && count == 0 {
			count = s.random.IntN(maxGatewayCount + 1)
		}
		for number := range count {
			settings := newNodeSettings(config.NewNodeID(index, len(region.Nodes)), fmt.Sprintf("%s-gateway-%d", region.Name, number+1), "", false)
			settings.Gateway = true
			region.Nodes = append(region.Nodes, settings)
		}
	}
}

func (n *node) isGateway() bool { return n.s.cluster.IsGateway(n.id) }

// removeGateways returns the nodes that have a disk.
func removeGateways(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), (*node).isGateway)
}

// drawEntryNode returns the node to which a client without leader routing sends a request.
func (s *simulation) drawEntryNode(region int) *node {
	if gateways := s.regions[region].gateways; len(gateways) > 0 && (s.options.Workload != nil || s.random.drawChance(gatewayRequestShare)) {
		return drawElement(s.random, gateways...)
	}
	return s.drawServer(region)
}

// checkGatewayMessage fails the run if a gateway exchanges a message with another gateway or region, or takes part in an exchange
// that a node must be able to rely on.
func (s *simulation) checkGatewayMessage(sent message) {
	if !sent.from.isGateway() && !sent.to.isGateway() {
		return
	}
	s.counters["sim_gateway_messages"]++
	if sent.from.isGateway() == sent.to.isGateway() || sent.from.id.Region() != sent.to.id.Region() {
		failRun("%s sent a message to %s, but a gateway's peers are the replicas of its region", sent.from.name, sent.to.name)
	}
	envelope := new(wire.Envelope)
	if s.options.Workload == nil && envelope.UnmarshalVTUnsafe(sent.payload) == nil && (envelope.Disk != nil || envelope.Clock != nil || envelope.WitnessQuery != nil ||
		envelope.RollbackNotice != nil || envelope.RequestsNodeReport || len(envelope.PayeeRequests) > 0) {
		failRun("%s sent {%v} to %s, but a gateway is no witness, clock source or spare, and has no payee table", sent.from.name, envelope, sent.to.name)
	}
}

// disturbGateways injects faults of the enabled kinds into single gateways until the load ends, besides those of whole regions.
func (i *injector) disturbGateways() {
	s := i.s
	gateways := slices.DeleteFunc(slices.Clone(s.nodes), func(target *node) bool { return !target.isGateway() })
	if len(gateways) == 0 || len(i.kinds) == 0 {
		return
	}
	s.scheduleAfter(s.random.drawUniform(time.Second), func() {
		if s.now >= i.loadEnd {
			return
		}
		defer i.disturbGateways()
		target, kind := drawElement(s.random, gateways...), drawElement(s.random, "kill", "graceful_stop", "pause", "partition", "clock_step")
		if !slices.Contains(s.options.Faults, kind) {
			return
		}
		s.logger.Info("gateway fault", "kind", kind, "node", target.name)
		s.counters["sim_gateway_faults"]++
		switch kind {
		case "kill":
			i.stopNodes([]*node{target}, (*node).killProcess)
		case "graceful_stop":
			i.stopNodes([]*node{target}, func(*node) { target.stopGracefully(target.startProcess) })
		case "pause":
			target.pausedUntil = max(target.pausedUntil, s.now+i.drawDuration()/2)
		case "partition":
			i.raiseCounts(s.listOutgoingLinks(target, i.drawSubset(s.regions[target.id.Region()].nodes)), i.drawDuration(), getBlockedCount)
		default:
			target.clockOffset = s.random.drawUniform(2*time.Hour) - time.Hour // It is no clock source, so this affects no promise.
		}
	})
}

// findGatewayDefect returns why a gateway of a region has not recovered, or "". It fails the run if one has used its disk.
func (s *simulation) findGatewayDefect(home *region) string {
	for _, target := range home.gateways {
		if names, _ := target.disk.List(); len(names) > 0 {
			failRun("%s has stored %q", target.name, names)
		}
		status := s.callNode(target, &wire.Request{Operation: wire.Operation_STATUS}).GetStatus()
		if isActive := s.cluster.GetNode(target.id).State == ""; isActive && !status.GetReady() {
			return fmt.Sprintf("%s is not ready: it knows the leaders %q", target.name, status.GetShardLeaders())
		}
	}
	return ""
}
