package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/timing"
)

const (
	leaderRefreshInterval    = 2 * time.Second
	minLeaderRefreshInterval = 200 * time.Millisecond
	// electionRefreshInterval replaces minLeaderRefreshInterval once a node has reported an election.
	electionRefreshInterval = 20 * time.Millisecond
	// A client of the gateways refreshes when they report a change, and otherwise only after gatewayRefreshInterval. All their
	// clients learn of a change together, so each waits for up to refreshDelayPerStream for each of its source's streams.
	gatewayRefreshInterval = time.Minute
	refreshDelayPerStream  = 5 * time.Millisecond
)

// selectNode returns the responsive node for the next attempt of a call on accountID, or nil. It prefers the client's gateway or the
// leader of the account's shard, then any node with replicas, and returns previous, the node of the last attempt, only if there
// is no other.
func (c *Client) selectNode(accountID string, previous *node, rotation uint32) *node {
	if c.route.isActive.Load() {
		if gateway := c.route.selector.selectGateway(accountID, previous); gateway != nil {
			return gateway
		}
	}
	if leaders := c.leaders.Load(); leaders != nil && accountID != "" {
		leader := (*leaders)[ids.GetShard(accountID, len(*leaders))]
		if leader != nil && leader != previous && leader.isAvailable() {
			return leader
		}
	}
	nodes := c.getNodes()
	start := findReplicaNode(nodes, rotation)
	if previous != nil {
		start = previous.index + 1
	}
	var fallback *node
	for offset := range nodes {
		switch candidate := nodes[(start+offset)%len(nodes)]; {
		case !candidate.isAvailable():
		case !candidate.isGateway && candidate != previous:
			return candidate
		case fallback == nil || !fallback.isUsable():
			fallback = candidate
		}
	}
	return fallback
}

// findReplicaNode returns the index of a node that is no gateway, each in turn as rotation rises, or 0.
func findReplicaNode(nodes []*node, rotation uint32) int {
	indexes := make([]int, 0, 64)
	for index, candidate := range nodes {
		if !candidate.isGateway {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return 0
	}
	return indexes[rotation%uint32(len(indexes))]
}

// reportStaleLeaders asks for a refresh, unless the client sends to a gateway.
func (c *Client) reportStaleLeaders() {
	if !c.route.isActive.Load() {
		c.staleLeaders.notify()
	}
}

func (c *Client) hasResponsiveNode() bool {
	return slices.ContainsFunc(c.getNodes(), (*node).isAvailable)
}

// trackLeaders refreshes c.nodes and c.leaders periodically, after failures and when a node reports an election. It asks one
// node at a time, so that the cost does not depend on the number of nodes. A stale table costs a hop, never an answer.
func (c *Client) trackLeaders() {
	nodesByName := map[string]*node{}
	for _, target := range c.getNodes() {
		nodesByName[target.name] = target
	}
	for {
		interval := leaderRefreshInterval
		if c.route.isActive.Load() {
			interval = gatewayRefreshInterval
		}
		select {
		case <-c.lifetime.Done():
			return
		case <-c.staleLeaders:
		case <-time.After(interval):
		}
		source := c.leaderSource.Swap(nil)
		if source == nil || !source.isResponsive() {
			source = c.selectNode("", nil, rand.Uint32())
		}
		if source == nil {
			// A node that recovers asks for no refresh while the client sends to a gateway, so this one must stay due.
			if c.route.isActive.Load() && timing.WaitFor(c.lifetime, minLeaderRefreshInterval) {
				c.staleLeaders.notify()
			}
			continue
		}
		if c.route.isActive.Load() {
			timing.WaitFor(c.lifetime, rand.N(1+time.Duration(source.streamCount.Load())*refreshDelayPerStream))
		}
		if !c.refreshLeaders(source, nodesByName) {
			c.staleLeaders.notify()
		}
		for range minLeaderRefreshInterval / electionRefreshInterval {
			if !timing.WaitFor(c.lifetime, electionRefreshInterval) || c.leaderSource.Load() != nil {
				break
			}
		}
	}
}

// refreshLeaders reports whether source named a leader for every shard. The other shards keep their last leader,
// since source may be cut off from its region. The call ends at the node's default timeout, or when the node is silent.
func (c *Client) refreshLeaders(source *node, nodesByName map[string]*node) bool {
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	defer source.watchUnaryCall(new(call), cancel)()
	status, err := source.connection.GetStatus(ctx, &pb.GetStatusRequest{})
	c.addRevocations(status.GetRevokedCertificates())
	c.discoverNodes(status, nodesByName)
	names := status.GetShardLeaders()
	if len(names) == 0 || c.route.isActive.Load() {
		return err == nil
	}
	leaders := make([]*node, len(names))
	if previous := c.leaders.Load(); previous != nil {
		copy(leaders, *previous)
	}
	for shard, name := range names {
		if name != "" {
			leaders[shard] = nodesByName[name]
		}
	}
	c.leaders.Store(&leaders)
	c.route.shardCount.Store(int64(len(leaders)))
	return !slices.Contains(names, "")
}
