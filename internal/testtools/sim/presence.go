package sim

import (
	"slices"
	"time"
)

// presenceProbeInterval is that of the transport.
const presenceProbeInterval = 80 * time.Millisecond

// getProbeSilence implements replica.Options.GetProbeSilence, with the worst phase of the transport's UDP probes. Every fifth seed stands
// for a network that blocks them.
func (p *process) getProbeSilence(region int) (age time.Duration, isSilent bool) {
	if region >= len(p.s.regions) {
		return 0, false // The run has removed a retired region.
	}
	s, peers := p.s, p.s.regions[region].servers
	isOpen := func(from, to *node) bool {
		path := &s.network.links[from.index][to.index]
		return path.blocked == 0 || path.isReconnecting
	}
	if !slices.ContainsFunc(peers, func(target *node) bool {
		return target.process != nil && s.now >= target.pausedUntil && isOpen(p.node, target) && isOpen(target, p.node)
	}) {
		p.blockedProbeTimes[region] = s.now
	}
	roundTrip := 2 * s.scenario.topology.GetLink(p.id.Region(), region).GetOneWayDelay()
	hasEcho := s.now-p.blockedProbeTimes[region] >= roundTrip+presenceProbeInterval
	return roundTrip*9/8 + 2*presenceProbeInterval, !hasEcho && s.options.Seed%5 != 0
}
