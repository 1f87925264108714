package config

// IsGateway reports whether id is the ID of a gateway, which may have been removed.
func (c *Cluster) IsGateway(id NodeID) bool {
	node := c.GetNode(id)
	return node != nil && node.Gateway
}

// ListGateways returns the indexes in Nodes of the gateways that have not been removed.
func (r *Region) ListGateways() (indexes []int) {
	for index, node := range r.Nodes {
		if node.Gateway && node.State != NodeRemoved {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
