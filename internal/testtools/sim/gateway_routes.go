package sim

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// routesRetryDelay follows a call of GetGatewayRoutes to a gateway that is down.
	routesRetryDelay = 250 * time.Millisecond
	// handshakeCost is what a new connection costs a gateway.
	handshakeCost = 3 * time.Millisecond
)

// routedClient is an SDK client that follows GetGatewayRoutes. It does not repeat the requests of a stalled gateway.
type routedClient struct {
	s        *simulation
	home     *region
	clientID uint64
	// routes has a gateway for each shard, and connected the processes to which the client has a stream.
	routes    []*node
	connected []*process
}

// selectClientGateway assigns request to a random SDK client, and returns that client's gateway for it. It returns nil if the run
// has no such clients, or that gateway is down.
func (s *simulation) selectClientGateway(home *region, request *wire.Request) *node {
	if s.options.RouteToLeaders || s.options.ClientCount == 0 || len(home.gateways) == 0 {
		return nil
	}
	for len(home.routedClients) < s.options.ClientCount {
		started := &routedClient{s: s, home: home, clientID: s.random.Uint64()}
		home.routedClients = append(home.routedClients, started)
		started.refreshRoutes()
	}
	request.Client = uint32(s.random.IntN(len(home.routedClients)))
	if routes := home.routedClients[request.Client].routes; len(routes) > 0 {
		if gateway := routes[ids.GetShard(request.Account, len(routes))]; gateway.process != nil {
			return gateway
		}
	}
	return nil
}

// refreshRoutes asks a random gateway, and schedules its own next call.
func (c *routedClient) refreshRoutes() {
	s, source := c.s, c.home.gateways[c.s.random.IntN(len(c.home.gateways))].process
	if source == nil {
		s.scheduleAfter(routesRetryDelay, c.refreshRoutes)
		return
	}
	source.processor.addWork(s.now, 2*packetCost+unaryOperationCost)
	answer := source.pacer.Routes.GetGatewayRoutes(c.clientID, s.now)
	c.routes = c.routes[:0]
	for _, name := range answer.GetGateways() {
		c.routes = append(c.routes, c.home.gateways[slices.IndexFunc(c.home.gateways, func(gateway *node) bool { return gateway.name == name })])
	}
	c.updateStreams()
	s.scheduleAfter(time.Duration(answer.GetRefreshMs())*time.Millisecond, c.refreshRoutes)
}

func (c *routedClient) updateStreams() {
	c.connected = slices.DeleteFunc(c.connected, func(connected *process) bool {
		isUnused := !slices.ContainsFunc(c.routes, func(gateway *node) bool { return gateway.process == connected })
		if isUnused {
			connected.pacer.AddStreams(-1)
		}
		return isUnused
	})
	for _, gateway := range c.routes {
		if p := gateway.process; p != nil && !slices.Contains(c.connected, p) {
			c.connected = append(c.connected, p)
			p.pacer.AddStreams(1)
			p.processor.addWork(c.s.now, handshakeCost)
		}
	}
}
