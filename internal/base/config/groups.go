package config

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// NodeState is a node's stage in a membership change. The zero value is an active node.
type NodeState string

const (
	// NodeDraining marks a node whose replicas move to other nodes.
	NodeDraining NodeState = "draining"
	// NodeRemoved marks a tombstone, which keeps the node's index and name from being reused.
	NodeRemoved NodeState = "removed"
)

// IsServing reports whether the node serves the API.
func (n *Node) IsServing() bool { return !n.Witness && n.State != NodeRemoved }

// CanHostReplicas reports whether the node is neither a witness nor a gateway, and has not been removed.
func (n *Node) CanHostReplicas() bool { return n.IsServing() && !n.Gateway }

func (n *Node) acceptsReplicas() bool { return n.CanHostReplicas() && n.State == "" }

// Replica is one placement of a group on a node. Its text form is NODE or NODE@JOIN_VERSION.
type Replica struct {
	Node string
	// JoinVersion is the Region.Version that placed the replica, or 0 in a new cluster. It is part of the Raft ID, so
	// a group that returns to a node does not reuse the ID of the deleted replica.
	JoinVersion uint64
}

// MarshalText implements encoding.TextMarshaler.
func (r Replica) MarshalText() ([]byte, error) {
	if r.JoinVersion == 0 {
		return []byte(r.Node), nil
	}
	return fmt.Appendf(nil, "%s@%d", r.Node, r.JoinVersion), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Replica) UnmarshalText(text []byte) (err error) {
	name, version, hasVersion := strings.Cut(string(text), "@")
	if *r = (Replica{Node: name}); hasVersion {
		if r.JoinVersion, err = strconv.ParseUint(version, 10, 64); err != nil {
			return fmt.Errorf("replica is %q, expected NODE or NODE@VERSION", text)
		}
	}
	return nil
}

// Group is the placement of one Raft group.
type Group struct {
	// Replicas is the target membership, the preferred leader first.
	Replicas []Replica `json:"replicas"`
	// Departing replicas keep running until the group has replaced them. A node deletes a replica that is in neither list.
	Departing []Replica `json:"departing,omitempty"`
	// IsRecreating marks a move that the coordinator has started, and will finish. It needs cluster version 4.
	IsRecreating bool `json:"recreating,omitempty"`
}

// ListMembers returns Replicas followed by Departing.
func (g *Group) ListMembers() []Replica { return slices.Concat(g.Replicas, g.Departing) }

// FindMember returns the target or departing replica on the named node.
func (g *Group) FindMember(node string) (Replica, bool) {
	members := g.ListMembers()
	if index := indexReplica(members, node); index >= 0 {
		return members[index], true
	}
	return Replica{}, false
}

func indexReplica(replicas []Replica, node string) int {
	return slices.IndexFunc(replicas, func(replica Replica) bool { return replica.Node == node })
}

// GetGroups returns the placement of a region: the shards, then the coordinator. The caller must not modify it.
func (c *Cluster) GetGroups(region int) []Group {
	if stored := c.Regions[region].Groups; len(stored) > 0 {
		return stored
	}
	groups := make([]Group, c.GetGroupTable(region).CountGroups())
	for index, nodes := range c.placeInitialGroups(region) {
		for _, id := range nodes {
			groups[index].Replicas = append(groups[index].Replicas, Replica{Node: c.GetNode(id).Name})
		}
	}
	return groups
}

// PlaceGroups returns the nodes of each group of GetGroups: ReplicaCount target replicas in different zones, the
// preferred leader first, and then the departing ones.
func (c *Cluster) PlaceGroups(region int) [][]NodeID {
	indexes := c.Regions[region].IndexNodesByName()
	placement := make([][]NodeID, c.GetGroupTable(region).CountGroups())
	for index, group := range c.GetGroups(region) {
		for _, replica := range group.ListMembers() {
			placement[index] = append(placement[index], NewNodeID(region, indexes[replica.Node]))
		}
	}
	return placement
}

// IndexNodesByName maps the name of each node to its index.
func (r *Region) IndexNodesByName() map[string]int {
	indexes := make(map[string]int, len(r.Nodes))
	for index, node := range r.Nodes {
		indexes[node.Name] = index
	}
	return indexes
}

func (c *Cluster) validateGroups(region *Region) error {
	for _, node := range region.Nodes {
		if node.State != "" && node.State != NodeDraining && node.State != NodeRemoved {
			return fmt.Errorf("node %q: state is %q, expected none, %s or %s", node.Name, node.State, NodeDraining, NodeRemoved)
		}
	}
	if err := c.validateShardGroups(region); err != nil {
		return err
	}
	indexes := region.IndexNodesByName()
	for groupIndex, group := range region.Groups {
		if len(group.Replicas) != ReplicaCount {
			return fmt.Errorf("groups[%d].replicas has %d entries, expected %d", groupIndex, len(group.Replicas), ReplicaCount)
		}
		var zones []string
		members := group.ListMembers()
		for position, replica := range members {
			index, found := indexes[replica.Node]
			switch {
			case !found || !region.Nodes[index].CanHostReplicas() || indexReplica(members, replica.Node) != position:
				return fmt.Errorf("groups[%d] has node %q, expected distinct nodes of the region that are neither witnesses, gateways nor removed",
					groupIndex, replica.Node)
			case replica.JoinVersion > region.Version:
				return fmt.Errorf("groups[%d] has join version %d, expected at most version %d", groupIndex, replica.JoinVersion, region.Version)
			case position < ReplicaCount && slices.Contains(zones, region.Nodes[index].Zone):
				return fmt.Errorf("groups[%d] has two replicas in zone %q", groupIndex, region.Nodes[index].Zone)
			}
			zones = append(zones, region.Nodes[index].Zone)
		}
	}
	return nil
}

// checkGroupSuccessors rejects a placement that revives a deleted replica, or deletes one that was not departing.
func (c *Cluster) checkGroupSuccessors(next *Cluster, region int) error {
	version, nextGroups := c.Regions[region].Version, next.GetGroups(region)
	table, nextTable := c.GetGroupTable(region), next.GetGroupTable(region)
	if count, nextCount := c.CountRegionShards(region), next.CountRegionShards(region); nextCount < count {
		return fmt.Errorf("shard_count is %d, expected at least %d", nextCount, count)
	}
	for index, group := range c.GetGroups(region) {
		nextIndex := nextTable.GetGroupIndex(table.GetGroupNumber(index))
		if nextIndex == nextTable.CountGroups() {
			continue // An aborted split has removed the child.
		}
		members, nextMembers := group.ListMembers(), nextGroups[nextIndex].ListMembers()
		for _, replica := range nextMembers {
			if replica.JoinVersion <= version && !slices.Contains(members, replica) {
				return fmt.Errorf("%s would move to %s; change nodes only with `escrowdb cluster`", table.GetGroupName(index), replica.Node)
			}
		}
		for _, replica := range group.Replicas {
			if next.Regions[region].Version == version+1 && !slices.Contains(nextMembers, replica) {
				return fmt.Errorf("%s would lose its replica on %s; change nodes only with `escrowdb cluster`", table.GetGroupName(index),
					replica.Node)
			}
		}
	}
	return nil
}
