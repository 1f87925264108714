package sim

import (
	"woodhaven.example/escrowdb/internal/base/gatewayset"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/pace"
)

func (s *simulation) getGatewayLayout(home *region) gatewayset.Layout {
	return gatewayset.Layout{GatewayCount: len(home.gateways), ShardCount: s.cluster.ShardCount}
}

// drawSetGateway returns the gateway of a random SDK client for accountID: a member of the account's set that is not slow, or else
// the nearest other gateway. It leaves out the SDK's comparison of loads.
func (s *simulation) drawSetGateway(home *region, accountID string) *node {
	layout := s.getGatewayLayout(home)
	set := layout.GetSet(ids.GetShard(accountID, layout.ShardCount))
	var selected *node
	totalOverlap, nearestOverlap := 0.0, 0.0
	for index, gateway := range home.gateways {
		switch overlap := layout.GetOverlap(set, index); {
		case gateway.isAvoidedGateway():
		case overlap > 0:
			if totalOverlap += overlap; s.random.Float64()*totalOverlap <= overlap {
				selected = gateway
			}
		case totalOverlap == 0 && (selected == nil || overlap > nearestOverlap):
			selected, nearestOverlap = gateway, overlap
		}
	}
	if selected == nil {
		return drawElement(s.random, home.gateways...)
	}
	return selected
}

// isAvoidedGateway reports whether the gateway is down, or would answer a probe with stalls.
func (n *node) isAvoidedGateway() bool {
	if n.process == nil {
		return true
	}
	advice := n.process.pacer.ObserveBatch(new(pace.Stream), 0, n.s.now)
	return advice.GetStallPercent() >= gatewayset.SlowStallPercent
}
