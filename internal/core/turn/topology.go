package turn

import (
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
)

// Topology is the node's current view of the cluster.
type Topology struct {
	Cluster                         *config.Cluster
	Node                            config.NodeID
	Region, RegionCount, ShardCount int
	// Placement lists, by region and group, the nodes that hold the replicas. The coordinator is the last group.
	Placement [][][]config.NodeID
	// HostedShardCount is the number of shards with an open replica on this node.
	HostedShardCount int
	// Leaders is indexed by the groups of this region.
	Leaders []Leader
	// LeaderVersion counts the changes of the shards' leaders in Leaders.
	LeaderVersion uint32
	// ClusterVersion is the newest version whose commands the node may propose.
	ClusterVersion version.Number
}

// Leader is the newest known leader of a group. Its Term is 0 if none is known.
type Leader struct {
	Node       config.NodeID
	Term       uint64
	NoticeTime time.Duration
}

// AdoptCluster sets Cluster and Placement.
func (t *Topology) AdoptCluster(cluster *config.Cluster) {
	t.Cluster, t.Placement = cluster, cluster.PlaceAllGroups()
}

// GetCoordinatorGroup returns the index of the coordinator's Raft group.
func (t *Topology) GetCoordinatorGroup() int { return t.Cluster.GetCoordinatorGroup() }

// IsShardGroup reports whether group is the index of a shard's Raft group.
func (t *Topology) IsShardGroup(group int) bool { return t.Cluster.IsShardGroup(group) }

// IsGateway reports whether a node is a gateway in the current configuration.
func (t *Topology) IsGateway(node config.NodeID) bool { return t.Cluster.IsGateway(node) }

// FindRegionNode converts a node's ID in a message, and reports whether that is a known node of this region.
func (t *Topology) FindRegionNode(encoded uint32) (node config.NodeID, found bool) {
	node = config.NodeID(encoded)
	return node, uint32(node) == encoded && node.Region() == t.Region && t.Cluster.GetNode(node) != nil
}

// GetShard returns the shard of an account.
func (t *Topology) GetShard(accountID string) int { return ids.GetShard(accountID, t.ShardCount) }

// GetOwner returns the index of the region in the prefix of a validated ID.
func (t *Topology) GetOwner(id string) int {
	prefix, _ := ids.Split(id)
	owner, _ := t.Cluster.FindRegion(prefix)
	return owner
}

// GetNoticeInterval returns how often a leader repeats its notice to each node of the region.
func (t *Topology) GetNoticeInterval() time.Duration {
	return 500 * time.Millisecond * time.Duration(t.Cluster.Regions[t.Region].GetIdleScale())
}
