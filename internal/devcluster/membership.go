package devcluster

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/credentials"
	"woodhaven.example/escrowdb/internal/provision"
)

// The control actions with which `escrowdb cluster` manages the processes of a dev cluster.
const (
	// ActionAddNode takes a name, a region and a zone. It assigns addresses, changes the configuration and starts the node.
	ActionAddNode = "add-node"
	// ActionReload stops the nodes that the configuration file has removed, and rewrites the endpoints file.
	ActionReload = "reload"
)

func (c *Cluster) addNode(arguments []string) error {
	regions, err := c.findRegions(arguments[1:2])
	if err != nil {
		return err
	}
	if getPortOffset(c.peerPortCount) >= c.ports.stride {
		return fmt.Errorf("the cluster has used all %d ports of its range; restart it to reserve more", c.peerPortCount)
	}
	configPath := provision.GetConfigPath(c.directory)
	stored, err := config.Load(configPath)
	if err != nil {
		return err
	}
	next, node := stored.NewSuccessor(), config.Node{Name: arguments[0], Zone: arguments[2]}
	if err := c.assignNodeAddresses(regions[0], &node); err != nil {
		return err
	}
	next.Regions[regions[0]].Nodes = append(next.Regions[regions[0]].Nodes, node)
	if err := next.Validate(); err != nil {
		return err
	}
	if _, err := credentials.Issue(credentials.GetDirectory(configPath), &node); err != nil {
		return err
	}
	if err := next.Save(configPath); err != nil {
		return err
	}
	c.createProcess(node.Name)
	if err := c.processes[node.Name].start(); err != nil {
		return err
	}
	return c.reloadConfiguration(nil)
}

func (c *Cluster) reloadConfiguration([]string) error {
	stored, err := config.Load(provision.GetConfigPath(c.directory))
	if err != nil {
		return err
	}
	c.configuration = stored
	for name, process := range c.processes {
		if _, found := stored.FindNode(name); !found {
			process.terminate()
			delete(c.processes, name)
		}
	}
	endpoints, err := c.buildEndpoints()
	if err != nil {
		return err
	}
	return endpoints.Save(GetEndpointsPath(c.directory))
}
