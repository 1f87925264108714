package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/gatewayset"
	"woodhaven.example/escrowdb/internal/core/pace"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// selectorInterval is the time between two updates of a client's gatewayset.Selector, as in the SDK.
	selectorInterval = 40 * time.Millisecond
	// handshakeCost is what a new connection costs a gateway.
	handshakeCost = 3 * time.Millisecond
)

// selectClientGateway assigns request to a random SDK client, and returns that client's gateway for it. It returns nil if the run
// has no such clients, or the client has no usable gateway. The clients do not repeat the requests of a stalled gateway.
func (s *simulation) selectClientGateway(home *region, request *wire.Request) *node {
	if s.options.RouteToLeaders || s.options.ClientCount == 0 || len(home.gateways) == 0 {
		return nil
	}
	for len(home.selectors) < s.options.ClientCount {
		home.selectors = append(home.selectors, s.startSelector(home, len(home.selectors)))
	}
	request.Client = uint32(s.random.IntN(len(home.selectors)))
	if link, isSelected := home.selectors[request.Client].SelectGateway(request.Account, nil, 0).(*gatewayLink); isSelected {
		return link.target
	}
	return nil
}

func (s *simulation) startSelector(home *region, clientIndex int) *gatewayset.Selector {
	selector, listing := gatewayset.NewSelector(rand.New(rand.NewPCG(s.random.Uint64(), 0))), gatewayset.Listing{ShardCount: s.cluster.ShardCount}
	var links []gatewayset.Link
	for _, target := range home.gateways {
		links, listing.SortedNames = append(links, &gatewayLink{target: target, clientIndex: clientIndex}), append(listing.SortedNames, target.name)
	}
	slices.Sort(listing.SortedNames)
	selector.SetGateways(links, listing)
	var update func()
	update = func() {
		selector.Update(time.Unix(0, int64(s.now)), true)
		s.scheduleAfter(selectorInterval, update)
	}
	s.scheduleAfter(s.random.drawUniform(selectorInterval), update)
	return selector
}

// gatewayLink implements gatewayset.Link.
type gatewayLink struct {
	target      *node
	clientIndex int
	// stream is nil while the link is not selected, or its gateway is down.
	stream     *executeStream
	isSelected bool
}

func (l *gatewayLink) SetSelected(isSelected bool) {
	p := l.target.process
	if l.isSelected = isSelected; l.stream != nil && (!isSelected || l.stream.process != p) {
		l.stream.pacer.AddStreams(-1)
		l.stream.hasAnswer, l.stream = false, nil
	}
	if isSelected && l.stream == nil && p != nil {
		l.stream = p.getStream(l.clientIndex)
		p.pacer.AddStreams(1)
		l.stream.sendProbe(handshakeCost)
	}
}

func (l *gatewayLink) GetName() string  { return l.target.name }
func (l *gatewayLink) IsSelected() bool { return l.isSelected }
func (l *gatewayLink) IsAwaited() bool  { return l.target.process != nil }
func (l *gatewayLink) IsProbing() bool  { return l.stream != nil && l.stream.isProbing }
func (l *gatewayLink) RequestProbe()    { l.stream.sendProbe(0) }

func (l *gatewayLink) IsUsable() bool     { return l.isResponsive() && !l.getAdvice().IsNotServing }
func (l *gatewayLink) IsNotServing() bool { return l.isResponsive() && l.getAdvice().IsNotServing }

func (l *gatewayLink) isResponsive() bool {
	return l.stream != nil && l.stream.hasAnswer && l.stream.process == l.target.process
}

func (l *gatewayLink) GetLoad() int         { return int(l.getAdvice().GetLoadPercent()) }
func (l *gatewayLink) GetStallPercent() int { return int(l.getAdvice().GetStallPercent()) }
func (l *gatewayLink) GetStreamCount() int  { return l.getAdvice().StreamCount }

func (l *gatewayLink) getAdvice() *pace.Advice {
	if l.stream == nil {
		return new(pace.Advice)
	}
	return &l.stream.receivedAdvice
}

// sendProbe exchanges an empty batch, which costs the node extraCost besides its packets.
func (e *executeStream) sendProbe(extraCost time.Duration) {
	s := e.s
	e.isProbing = true
	s.scheduleAfter(s.drawHopDelay(), func() {
		e.runAfterWork(2*packetCost+extraCost, func() {
			advice := e.pacer.ObserveBatch(&e.activity, 0, s.now)
			s.scheduleAfter(s.drawHopDelay(), func() { e.receivedAdvice, e.hasAnswer, e.isProbing = advice, true, false })
		})
	})
}
