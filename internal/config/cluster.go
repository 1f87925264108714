// Package config defines the cluster configuration file that every node reads.
package config

// MaxRegions is the limit on regions in a cluster.
const MaxRegions = 16

// Cluster is the configuration file. Stored data refers to regions by their index in Regions, to nodes by their
// index in Region.Nodes, and to accounts by shard, so neither the order of those lists nor ShardCount may change.
type Cluster struct {
	// ID is random. It keeps nodes and disks of different clusters apart.
	ID         string   `json:"id"`
	ShardCount int      `json:"shard_count"`
	Regions    []Region `json:"regions"`
}

// Region lists the nodes of one region.
type Region struct {
	Name  string `json:"name"`
	Nodes []Node `json:"nodes"`
}

// Node is one process.
type Node struct {
	Name string `json:"name"`
	Zone string `json:"zone"`
	// Witness marks a node that hosts no replica and serves no API. It only records its peers' disk sequence numbers.
	Witness bool `json:"witness,omitempty"`
	// PeerAddress is the host:port for traffic between nodes.
	PeerAddress string `json:"peer_address"`
	// PeerAddressFrom overrides the address that nodes of the named regions dial, for NAT or a proxy.
	PeerAddressFrom map[string]string `json:"peer_address_from,omitempty"`
	HTTPAddress     string            `json:"http_address,omitempty"`
	GRPCAddress     string            `json:"grpc_address,omitempty"`
}

// NodeID identifies a node in its cluster: the region's index in the high 4 bits, the node's index in the low 12.
type NodeID uint16

const nodeIndexBits = 12

// MaxNodesPerRegion is the limit on nodes in a region.
const MaxNodesPerRegion = 1<<nodeIndexBits - 1

// NewNodeID returns the ID of Regions[region].Nodes[index].
func NewNodeID(region, index int) NodeID { return NodeID(region<<nodeIndexBits | index) }

// Region returns the index of the node's region.
func (id NodeID) Region() int { return int(id >> nodeIndexBits) }

// Index returns the node's index in its region.
func (id NodeID) Index() int { return int(id & MaxNodesPerRegion) }

// GetNode returns the node with the given ID, or nil.
func (c *Cluster) GetNode(id NodeID) *Node {
	if id.Region() >= len(c.Regions) || id.Index() >= len(c.Regions[id.Region()].Nodes) {
		return nil
	}
	return &c.Regions[id.Region()].Nodes[id.Index()]
}

// FindRegion returns the index of the region with the given name.
func (c *Cluster) FindRegion(name string) (index int, found bool) {
	for index := range c.Regions {
		if c.Regions[index].Name == name {
			return index, true
		}
	}
	return 0, false
}
