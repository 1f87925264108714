package config

import (
	"fmt"
	"strings"
)

// CheckNewNodeName returns an error unless region may add a node of that name. Regions add nodes without asking each
// other, so each name belongs to at most one: the region with the longest name that, with a hyphen, is its prefix.
func (c *Cluster) CheckNewNodeName(name string, region int) error {
	prefix := c.Regions[region].Name + "-"
	if len(c.Regions) > 1 && !strings.HasPrefix(name, prefix) {
		return fmt.Errorf("the new node's name is %q, expected the prefix %q, so that no other region can add the same name", name, prefix)
	}
	for _, other := range c.Regions {
		if otherPrefix := other.Name + "-"; len(otherPrefix) > len(prefix) && strings.HasPrefix(name, otherPrefix) {
			return fmt.Errorf("the new node's name is %q, but the prefix %q belongs to region %s", name, otherPrefix, other.Name)
		}
	}
	return nil
}

func (c *Cluster) checkAddedNames(next *Cluster, region int) error {
	nodes := next.Regions[region].Nodes
	for _, node := range nodes[min(len(nodes), len(c.Regions[region].Nodes)):] {
		if err := c.CheckNewNodeName(node.Name, region); err != nil {
			return err
		}
	}
	return nil
}
