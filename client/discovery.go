package client

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// maxNodeCount bounds the nodes, removed ones included, that answers can make the client track.
const maxNodeCount = 1 << 12

// getNodes returns every node that the client has known. The list only grows, so a node's index stays valid.
func (c *Client) getNodes() []*node { return *c.nodes.Load() }

// addNode must not be called concurrently with itself.
func (c *Client) addNode(name, address string, isGateway bool) (*node, error) {
	connection, err := newConnection(address, c.options.Region, c.endpoints, c.revoked)
	if err != nil {
		return nil, err
	}
	nodes := c.getNodes()
	added := newNode(c, len(nodes), name, connection)
	added.address, added.isGateway = address, isGateway
	c.nodes.Store(new(append(slices.Clip(nodes), added)))
	return added, nil
}

// discoverNodes follows the list of the region's nodes in status, unless a newer one is known. It ignores a list that
// contains none of the client's own addresses, since the client then reaches the region through a proxy or a tunnel.
func (c *Client) discoverNodes(status *pb.NodeStatus, nodesByName map[string]*node) {
	listed := status.GetNodes()
	isKnown := func(entry *pb.NodeAddress) bool {
		known := nodesByName[entry.GetName()]
		return known != nil && (known.isDirect.Load() || known.address == entry.GetGrpcAddress())
	}
	c.discoveryMutex.Lock()
	defer c.discoveryMutex.Unlock()
	if c.lifetime.Err() != nil || status.GetConfigurationVersion() < c.configurationVersion || !slices.ContainsFunc(listed, isKnown) {
		return
	}
	c.configurationVersion = status.GetConfigurationVersion()
	isListed := map[*node]bool{}
	for _, entry := range listed {
		current := nodesByName[entry.GetName()]
		hasMoved := current != nil && current.isDirect.Load() && current.address != entry.GetGrpcAddress()
		if (current == nil || hasMoved) && len(c.getNodes()) < maxNodeCount {
			if added, err := c.addNode(entry.GetName(), entry.GetGrpcAddress(), entry.GetGateway()); err == nil {
				current, nodesByName[added.name] = added, added
				c.goroutines.Go(added.maintainStream)
			}
		}
		if current != nil {
			isListed[current] = true
			current.isDirect.CompareAndSwap(false, current.address == entry.GetGrpcAddress())
		}
	}
	// A node that has moved keeps serving at its old address until it restarts.
	for _, known := range c.getNodes() {
		successor := nodesByName[known.name]
		isReplaced := !isListed[known] && (!isListed[successor] || successor.isResponsive() || !known.isSelected.Load())
		if isReplaced && known.wasListed && !known.isResponsive() && !known.isRemoved.Swap(true) {
			_ = known.connection.close() // It fails only if the channel is closed already.
		}
		known.wasListed = known.wasListed || isListed[known]
	}
}
