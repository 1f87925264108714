// Package config defines the cluster configuration file that every node reads.
package config

import (
	"iter"
	"net"
	"net/netip"

	"woodhaven.example/escrowdb/internal/base/version"
)

const (
	// MaxRegions is the limit on regions in a cluster.
	MaxRegions = 16
	// MaxShardCount is the limit on Cluster.ShardCount.
	MaxShardCount = 4096
	// ReplicaCount is the number of replicas in a Raft group.
	ReplicaCount = 3
)

// Cluster is the configuration file. Stored data refers to regions by their index in Regions, to nodes by their
// index in Region.Nodes, and to accounts by shard, so the order of those lists may not change, and ShardCount only by a split.
type Cluster struct {
	// ID is random. It keeps nodes and disks of different clusters apart.
	ID string `json:"id"`
	// Version is a Lamport clock: every change raises it, and Merge takes the maximum. Concurrent changes can have equal
	// versions, so it does not show that a configuration includes a change.
	Version    uint64   `json:"version"`
	ShardCount int      `json:"shard_count"`
	Regions    []Region `json:"regions"`
	Tokens     []Token  `json:"tokens"`
	// InitialShardCount and InitialRegionCount are the counts with which the cluster was created. They number its groups and logs,
	// and are the lengths of stored vectors that state none. Zero stands for ShardCount, and for the length of Regions.
	InitialShardCount  int `json:"initial_shard_count,omitempty"`
	InitialRegionCount int `json:"initial_region_count,omitempty"`
	// IssuedTokens lists the SHA256 of every token that has existed. Those that Tokens lacks are revoked.
	IssuedTokens []string `json:"issued_tokens,omitempty"`
	// RightsPolicy may change at any time. A shard adopts it with its next leader.
	RightsPolicy RightsPolicy `json:"rights_policy,omitempty"`
	// FailoverRegions maps a region's name to that of the region in which its customers arrive while it is down, and which therefore
	// keeps a larger reserve. It changes like RightsPolicy, has the same stamp, and needs version.V6. Copies of a Cluster share it.
	//
	// With five regions and card payments, it lowers the refusals during such an outage from 15% to 9%. It is empty by default, since
	// 0.2% more payments then borrow at all other times. Set it where refusals cost more than latency (journal/rights-placement.md).
	FailoverRegions   map[string]string `json:"failover_regions,omitempty"`
	RightsPolicyStamp Stamp             `json:"rights_policy_stamp,omitzero"`
	// Archive is nil if nodes keep all history. ArchiveStamp is then zero, so Merge never removes an archive.
	Archive      *Archive `json:"archive,omitempty"`
	ArchiveStamp Stamp    `json:"archive_stamp,omitzero"`
	// ArchiveStamps has a stamp for each setting of Archive. Copies of a Cluster share it.
	ArchiveStamps map[string]Stamp `json:"archive_stamps,omitempty"`
	// RevokedCertificates lists the serial numbers of node certificates that no node accepts.
	RevokedCertificates []string `json:"revoked_certificates,omitempty"`
	// ClusterVersion enables the commands and formats of that version. It only rises. A lower one stands for version.Oldest.
	ClusterVersion version.Number `json:"cluster_version,omitempty"`
	// MigratedVersion is the highest Version of the files of format 1 that the configuration descends from.
	MigratedVersion uint64 `json:"migrated_version,omitempty"`
	// History lists the newest changes, oldest first. Copies of a Cluster share it, so a change must replace it.
	History []Change `json:"history,omitempty"`
}

// Region lists the nodes of one region. All of it but their addresses and Lifecycle is the region's membership.
type Region struct {
	Name string `json:"name"`
	// Version rises by 1 with each change of the membership. It is at most Cluster.Version.
	Version uint64 `json:"membership_version"`
	Nodes   []Node `json:"nodes"`
	// ShardCount is the number of shards after the region's last finished split, or 0 before the first. It needs version.V6.
	ShardCount int `json:"shard_count,omitempty"`
	// IsSplitLocked is set from just before the commit of a split until its end. See Cluster.RefusesNetChanges.
	IsSplitLocked bool `json:"is_split_locked,omitempty"`
	// SplitLockOwner is, with IsSplitLocked, the Version of the decision after which a command has set the lock. It needs version.V7.
	SplitLockOwner uint64 `json:"split_lock_owner,omitempty"`
	// Decision is the last one that the region has ordered, or nil. Copies of a Region share it.
	Decision *Decision `json:"decision,omitempty"`
	// Groups is the placement of the shards, of their children while a split is pending, and then of the coordinator. It is empty until
	// the first membership change.
	Groups    []Group   `json:"groups,omitempty"`
	Restore   Restore   `json:"restore,omitzero"`
	Lifecycle Lifecycle `json:"lifecycle,omitzero"`
}

// Node is one process.
type Node struct {
	Name string `json:"name"`
	Zone string `json:"zone"`
	// Witness marks a node that hosts no replica and serves no API. It only records its peers' disk sequence numbers.
	Witness bool `json:"witness,omitempty"`
	// Gateway marks a node that hosts no replica and stores no data. It serves the API, and batches its clients' requests to the
	// leaders. It needs version.V6.
	Gateway bool      `json:"gateway,omitempty"`
	State   NodeState `json:"state,omitempty"`
	// PeerAddress is the host:port for traffic between nodes.
	PeerAddress string `json:"peer_address"`
	// PeerAddressFrom overrides the address that nodes of the named regions dial, for NAT or a proxy.
	PeerAddressFrom map[string]string `json:"peer_address_from,omitempty"`
	HTTPAddress     string            `json:"http_address,omitempty"`
	GRPCAddress     string            `json:"grpc_address,omitempty"`
	// APITLS makes the API use TLS also on loopback addresses.
	APITLS bool `json:"api_tls,omitempty"`
	// Stamp covers the addresses and APITLS.
	Stamp Stamp `json:"stamp,omitzero"`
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

// GetNodeOrTombstone is GetNode for an ID from an earlier configuration. A restore discards the nodes that its region
// added unknown to the others.
func (c *Cluster) GetNodeOrTombstone(id NodeID) *Node {
	if node := c.GetNode(id); node != nil {
		return node
	}
	return &Node{Name: "discarded", State: NodeRemoved}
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

// CountNodesNamed includes removed nodes. It exceeds 1 only if two regions have concurrently added the name.
func (c *Cluster) CountNodesNamed(name string) (count int) {
	for _, region := range c.Regions {
		for _, node := range region.Nodes {
			if node.Name == name {
				count++
			}
		}
	}
	return count
}

// FindNode returns the ID of the node with the given name.
func (c *Cluster) FindNode(name string) (NodeID, bool) {
	for id, node := range c.IterateNodes() {
		if node.Name == name {
			return id, true
		}
	}
	return 0, false
}

// IterateNodes yields every node of every region, witnesses included and removed nodes excluded, in ID order.
func (c *Cluster) IterateNodes() iter.Seq2[NodeID, *Node] {
	return func(yield func(NodeID, *Node) bool) {
		for region := range c.Regions {
			for index := range c.Regions[region].Nodes {
				node := &c.Regions[region].Nodes[index]
				if node.State != NodeRemoved && !yield(NewNodeID(region, index), node) {
					return
				}
			}
		}
	}
}

// GetDialAddress returns the address at which nodes of fromRegion reach this node.
func (n *Node) GetDialAddress(fromRegion string) string {
	if address, found := n.PeerAddressFrom[fromRegion]; found {
		return address
	}
	return n.PeerAddress
}

// UsesAPITLS reports whether the node's HTTP and gRPC listeners use TLS. By default, they do unless both are on loopback.
func (n *Node) UsesAPITLS() bool {
	return n.APITLS || !IsLoopback(n.HTTPAddress) || !IsLoopback(n.GRPCAddress)
}

// IsLoopback reports whether the host of a host:port address is "localhost" or a loopback IP address.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// GetIdleScale returns the factor by which the region's nodes lengthen the intervals of the messages that they send to
// every other node of it, so that their rate does not grow with the region. Gateways do not count, so they delay no detection of a failure.
func (r *Region) GetIdleScale() int {
	nodeCount := len(r.Nodes)
	for index := range r.Nodes {
		if r.Nodes[index].Gateway {
			nodeCount--
		}
	}
	return 1 + 2*(nodeCount/32)
}
