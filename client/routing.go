package client

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/ids"
)

const (
	leaderRefreshInterval    = 2 * time.Second
	minLeaderRefreshInterval = 200 * time.Millisecond
	leaderRefreshTimeout     = time.Second
	// maxRoutedShardCount bounds the table that a node's answer can make the client allocate.
	maxRoutedShardCount = 1 << 16
)

// selectNode returns the responsive node for the next attempt of a call on accountID, or nil. It prefers the leader
// of the account's shard, and returns previous, the node of the last attempt, only if there is no other.
func (c *Client) selectNode(accountID string, previous *node, rotation uint32) *node {
	if leaders := c.leaders.Load(); leaders != nil && accountID != "" {
		leader := (*leaders)[ids.GetShard(accountID, len(*leaders))]
		if leader != nil && leader != previous && leader.isResponsive() {
			return leader
		}
	}
	start := int(rotation % uint32(len(c.nodes)))
	if previous != nil {
		start = previous.index + 1
	}
	for offset := range c.nodes {
		if candidate := c.nodes[(start+offset)%len(c.nodes)]; candidate.isResponsive() {
			return candidate
		}
	}
	return nil
}

func (c *Client) hasResponsiveNode() bool { return slices.ContainsFunc(c.nodes, (*node).isResponsive) }

// trackLeaders refreshes c.leaders periodically and after failures. A stale table costs a hop, never an answer.
func (c *Client) trackLeaders() {
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.staleLeaders:
		case <-time.After(leaderRefreshInterval):
		}
		responsive := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.isResponsive() })
		ctx, cancel := context.WithTimeout(c.lifetime, leaderRefreshTimeout)
		leaders := c.findLeaders(getStatuses(ctx, responsive))
		cancel()
		if len(leaders) > 0 {
			c.leaders.Store(&leaders)
		}
		if slices.Contains(leaders, nil) {
			c.staleLeaders.notify()
		}
		waitFor(c.lifetime, minLeaderRefreshInterval)
	}
}

// findLeaders returns, per shard, the leader that the replica with the highest term names.
func (c *Client) findLeaders(reports []NodeReport) []*node {
	shardCount := 0
	for _, report := range reports {
		shardCount = max(shardCount, int(report.Status.GetShardCount()))
	}
	if shardCount > maxRoutedShardCount {
		return nil
	}
	leaders, terms := make([]*node, shardCount), make([]uint64, shardCount)
	for _, report := range reports {
		for _, replica := range report.Status.GetReplicas() {
			shard, err := strconv.Atoi(strings.TrimPrefix(replica.GetGroup(), "shard-"))
			if err != nil || shard < 0 || shard >= shardCount || replica.GetTerm() < terms[shard] {
				continue
			}
			if index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == replica.GetLeader() }); index >= 0 {
				leaders[shard], terms[shard] = c.nodes[index], replica.GetTerm()
			}
		}
	}
	return leaders
}
