package turn

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
)

// Topology is the node's current view of the cluster.
type Topology struct {
	Cluster *config.Cluster
	Node    config.NodeID
	// RegionCount is the number of regions for which the node has room, that of its configuration when it opened.
	Region, RegionCount int
	// Lifecycles is that of Cluster. A shard's leader commits it to the layout, and decides by history.Store.GetLifecycles.
	Lifecycles config.Lifecycles
	// OtherMembers is Lifecycles.ListOtherMembers of Region.
	OtherMembers []int
	// ShardCount is the number of shards that serve this region's accounts, as far as the node knows. It rises by a split.
	ShardCount int
	// GroupTable is that of this region. During a split, it has twice ShardCount shard groups.
	config.GroupTable
	// MinShardGroupCount keeps the children of which the node has a replica in GroupTable, although its configuration lacks them. They get
	// the placement of their parents.
	MinShardGroupCount int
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

// ReportsSeededHistory reports whether this region was added, and its shards tell its coordinator when they have the history before their seeds.
func (t *Topology) ReportsSeededHistory() bool {
	return t.Region >= t.Cluster.GetInitialRegionCount() && t.ClusterVersion >= version.V7
}

// AdoptCluster sets Cluster, Placement and GroupTable, and moves the elements of Leaders to the new indexes of their groups.
func (t *Topology) AdoptCluster(cluster *config.Cluster) {
	previous, leaders := t.GroupTable, t.Leaders
	t.Cluster, t.Placement, t.GroupTable = cluster, cluster.PlaceAllGroups(), cluster.GetGroupTable(t.Region)
	t.Lifecycles = cluster.GetLifecycles()
	t.OtherMembers = t.Lifecycles.ListOtherMembers(t.Region)
	for ; t.ShardGroupCount < t.MinShardGroupCount; t.ShardGroupCount *= 2 {
		groups := t.Placement[t.Region]
		t.Placement[t.Region] = slices.Concat(groups[:t.ShardGroupCount], groups)
	}
	if t.GroupTable == previous {
		return
	}
	t.Leaders = make([]Leader, t.CountGroups())
	for group, leader := range leaders {
		if index := t.GetGroupIndex(previous.GetGroupNumber(group)); index < len(t.Leaders) {
			t.Leaders[index] = leader
		}
	}
}

// IsPendingChild reports whether group is the index of a child that has no accounts yet, and so no leader.
func (t *Topology) IsPendingChild(group int) bool {
	return group >= t.ShardCount && t.IsShardGroup(group)
}

// GetShardNodes returns the placement of a shard in any region, or that of its ancestor if the configuration lacks the shard there.
func (t *Topology) GetShardNodes(region, shard int) []config.NodeID {
	groups := t.Placement[region]
	return groups[shard%(len(groups)-1)]
}

// GetShardMap returns the map of ShardCount.
func (t *Topology) GetShardMap() ids.ShardMap {
	return ids.ShardMap{InitialCount: t.InitialShardCount, Count: t.ShardCount}
}

// IsGateway reports whether a node is a gateway in the current configuration.
func (t *Topology) IsGateway(node config.NodeID) bool { return t.Cluster.IsGateway(node) }

// FindRegionNode converts a node's ID in a message, and reports whether that is a known node of this region.
func (t *Topology) FindRegionNode(encoded uint32) (node config.NodeID, found bool) {
	node = config.NodeID(encoded)
	return node, uint32(node) == encoded && node.Region() == t.Region && t.Cluster.GetNode(node) != nil
}

// GetShard returns the shard of an account.
func (t *Topology) GetShard(accountID string) int { return t.GetShardMap().GetShard(accountID) }

// GetOwner returns the index of the region that decides a validated ID: that in its prefix, or the successor of a retired one.
func (t *Topology) GetOwner(id string) int { return t.Lifecycles.GetDecider(t.GetPrefixRegion(id)) }

// GetNoticeInterval returns how often a leader repeats its notice to each node of the region.
func (t *Topology) GetNoticeInterval() time.Duration {
	return 500 * time.Millisecond * time.Duration(t.Cluster.Regions[t.Region].GetIdleScale())
}
