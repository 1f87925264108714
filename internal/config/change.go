package config

import (
	"encoding/json"
	"fmt"
)

// Clone returns a deep copy. A Cluster that a node uses is never modified, so a change starts from a copy.
func (c *Cluster) Clone() *Cluster {
	clone := new(Cluster)
	if err := json.Unmarshal(c.Encode(), clone); err != nil {
		panic(fmt.Sprintf("decode an encoded cluster configuration: %v", err))
	}
	return clone
}

// CheckSuccessor returns an error unless a node that runs with c may switch to next. Versions may be skipped.
func (c *Cluster) CheckSuccessor(next *Cluster) error {
	switch {
	case next.ID != c.ID:
		return fmt.Errorf("id is %q, expected %q", next.ID, c.ID)
	case next.Version <= c.Version:
		return fmt.Errorf("version is %d, expected more than the running version %d", next.Version, c.Version)
	case next.GetClusterVersion() < c.GetClusterVersion():
		return fmt.Errorf("cluster_version is %d, expected at least %d", next.GetClusterVersion(), c.GetClusterVersion())
	case next.ShardCount != c.ShardCount:
		return fmt.Errorf("shard_count is %d, expected %d: it cannot change", next.ShardCount, c.ShardCount)
	case len(next.Regions) != len(c.Regions):
		return fmt.Errorf("regions has %d entries, expected %d: it cannot change", len(next.Regions), len(c.Regions))
	}
	for index := range c.Regions {
		err := c.Regions[index].checkSuccessor(&next.Regions[index])
		if err == nil {
			err = c.checkGroupSuccessors(next, index)
		}
		if err != nil {
			return fmt.Errorf("regions[%d]: %w", index, err)
		}
	}
	return nil
}

func (r *Region) checkSuccessor(next *Region) error {
	switch {
	case next.Name != r.Name:
		return fmt.Errorf("name is %q, expected %q", next.Name, r.Name)
	case next.Restore != r.Restore && (next.Restore.Count <= r.Restore.Count || next.Restore.Version <= r.Restore.Version):
		return fmt.Errorf("restore is %+v, expected %+v or a later one", next.Restore, r.Restore)
	case len(next.Nodes) < len(r.Nodes):
		return fmt.Errorf("nodes has %d entries, expected at least %d: a removed node keeps its entry", len(next.Nodes), len(r.Nodes))
	}
	for index, node := range r.Nodes {
		if changed := next.Nodes[index]; changed.Name != node.Name || changed.Zone != node.Zone || changed.Witness != node.Witness {
			return fmt.Errorf("nodes[%d] must keep name %q, zone %q and witness %t", index, node.Name, node.Zone, node.Witness)
		}
		if node.State == NodeRemoved && next.Nodes[index].State != NodeRemoved {
			return fmt.Errorf("node %q was removed, and cannot return under that name", node.Name)
		}
	}
	return nil
}
